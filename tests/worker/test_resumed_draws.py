"""Draws that were running when their job closed are lost, so a job that resumes it has stand-ins for them."""

from contextlib import closing

from tests.worker.crew import TIMEOUT_S, Crew


def test_only_a_shard_that_was_running_at_the_deadline_is_a_rerun_in_the_next_job(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("a")
        crew.wait_until_all_work()
        params = {"gate": str(gate := tmp_path / "gate")}
        old = crew.submit(4, params, deadline_s=6, redundancy="none")
        assert old.wait(TIMEOUT_S).status == "incomplete"
        first = min(crew.trail.iterdir(), key=lambda mark: mark.stat().st_mtime_ns)
        begun = {shard for shard, *_ in crew.attempts()}
        gate.touch()
        result = crew.submit(4, params, from_job=old.id).result(TIMEOUT_S)
        assert {int(first.name.split(".")[0])} <= set(result.flags["redrawn"]) <= begun < {0, 1, 2, 3}
        assert list(result.redrawn) == ["retried"]
