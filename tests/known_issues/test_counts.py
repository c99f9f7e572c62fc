"""Open bugs of what a job is said to have run or spent."""

import asyncio

import pytest

from clippool.model.note import Note
from tests.known_issues.test_bounds import known
from tests.reducer.staging import links_of
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import KEY, Leader, no_other_leader  # noqa: F401
from tests.scheduler.scripts import Script, result_of


@known("a read confirms a job's rows with a quorum, but not its meters")
@pytest.mark.slow
@scenario
async def test_what_an_open_job_has_spent_never_reads_lower_than_before(world):
    team, shown = await Leader(world).submit(), []
    await asyncio.sleep(0.3)
    team.holders()["n0/0"].take_note(Note(spent={7: {"dollars": 3.0}}), 0)
    for team.via, lost in ("n0/0", "n2"), ("n1/0", "n0"):
        world.cuts.clear()
        world.cuts.update(links_of(world, lost))
        shown.append(((await team.read()).progress.spent or {}).get("dollars", 0))
    assert shown[0] <= shown[1]


@known("a trial has no row, and its leader may be lost before it has saved its count")
def test_rollouts_run_has_the_trials_that_were_running_when_their_leader_was_lost():
    world = Script([1] * 3, lambda worker, _: 0.5 if worker else None, save_s=0.3)
    job = world.submit(30, redundancy="none")
    world.until(lambda: any(one.is_trial for one in world.starts))
    world.new_leader()
    world.end()
    assert result_of(job).rollouts_run == len(world.starts)
