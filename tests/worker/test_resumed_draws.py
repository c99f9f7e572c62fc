"""Draws that were running when their job closed are lost, so a job that resumes it has stand-ins for them."""

from contextlib import closing

from tests.worker.crew import TIMEOUT_S, Crew, wait_for
from tests.worker.test_rollouts_on_cluster import SOURCE, scores_of


def has_run_a_while(job, shard):
    """So that the draw's start has been heard, and its age saved."""
    return any(one.seconds > 1 for one in job.explain(shard).running)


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


def test_a_job_that_resumes_a_killed_run_and_adds_rollouts_runs_no_saved_one_again(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        source = SOURCE.replace(
            "    return score", "    rollout.set_uri(f'log/{rollout.index}')\n    return score"
        )
        # Rollouts start in a random order. The fourth to start waits.
        source = source.replace('rollout.index == params.get("at")', 'len(os.listdir(params["trail"])) == 4')
        (tmp_path / f"{crew.module}.py").write_text(source)
        crew.hire("a")
        old = crew.submit(1, {"gate": str(gate := tmp_path / "gate")}, value_range=(0, 1))
        wait_for(lambda: len(old.rollouts()) == 3 and len(crew.attempts()) == 4 and has_run_a_while(old, 0))
        saved = {one.rollout for one in old.rollouts()}
        crew.workers["a"].kill()
        old.cancel()
        wait_for((tmp_path / "tidied").exists)
        gate.touch()
        crew.hire("b")
        job = crew.client.submit(f"{old.id}-more", from_job=old.id, rollouts_per_shard=7)
        # If the first three were brief, the killed slot had been cleared for its last rollout too.
        assert job.result(TIMEOUT_S).redrawn in ({"retried": 1}, {"retried": 1, "preempted": 1})
        assert [at for _, at, who in crew.attempts() if who == "b"] == sorted(set(range(7)) - saved)
        rollouts = list(job.rollouts())
        assert [one.scores for one in rollouts] == scores_of(crew, ["ba"[at in saved] for at in range(7)])
        assert all(one.uri == f"log/{one.rollout}" and one.seconds is not None for one in rollouts)


def test_a_function_that_returns_a_list_adds_to_the_saved_rollouts(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        source = "def run(shard): return [len(shard.rollout_seeds) == 5 for _ in shard.rollout_seeds]"
        (tmp_path / f"{crew.module}.py").write_text(source)
        crew.hire("lister")
        old = crew.submit(3, value_range=(0, 1))
        assert old.result(TIMEOUT_S).estimate == 1
        result = crew.client.submit(f"{old.id}-more", from_job=old.id, rollouts_per_shard=8).result(TIMEOUT_S)
        assert (result.estimate, result.rollouts) == (5 / 8, 24) and not result.redrawn
