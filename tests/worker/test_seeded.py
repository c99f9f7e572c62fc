"""A job whose rollouts turn out not to repeat, on real workers and nodes."""

from contextlib import closing

from tests.worker.crew import TIMEOUT_S, Crew, wait_for

# The first run of shard 0 raises. The reruns that check `seeded` differ, and shard 1 ends after those.
SOURCE = """
import asyncio, os
import clippool

@clippool.rollout
async def run(rollout):
    is_check = rollout.attempt > (rollout.shard == 0)
    if (rollout.shard, rollout.attempt) == (0, 0):
        raise RuntimeError("boom")
    while (is_check or rollout.shard == 1) and not os.path.exists("check" if is_check else "end"):
        await asyncio.sleep(0.01)
    return float(is_check)
"""


def lost_draws(job):
    return [draw for one in job.rollouts() for draw in one.lost or ()]


def test_a_saved_report_gets_its_lost_draw_back_once_seeded_is_withdrawn(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        (tmp_path / f"{crew.module}.py").write_text(SOURCE)
        crew.hire("a", options=["--concurrency", "32"])
        job = crew.submit(16, rollouts_per_shard=1, seeded=True, value_range=(0, 1))
        wait_for(lambda: len(job.status().progress.counted) == 15)
        assert not lost_draws(job)
        (tmp_path / "check").touch()
        wait_for(lambda: lost_draws(job))
        (tmp_path / "end").touch()
        result = job.result(TIMEOUT_S)
        assert (result.redrawn, result.unknown_draws, result.coverage) == ({"error": 1}, 1, 1)
