"""Known issues of `from_job`."""

import pytest

from clippool.model.provenance import LostDraw
from clippool.protocol.job.outcome import conclude
from tests.known_issues.test_bounds import known
from tests.protocol.drawn import sealed_of, table
from tests.protocol.test_drawn import SPEC, scored
from tests.reducer.staging import run
from tests.reducer.test_ended_rows import workers_at_close
from tests.reducer.test_single_rollouts import Team

pytestmark = pytest.mark.slow


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a from_job has no redos, so no report that it takes comes last",
)
def test_a_redone_workers_old_report_still_comes_last_in_a_from_job():
    async def story(world):
        team = await Team(world).submit()
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        await team.report([1], worker="liar")
        await team.call("cancel")
        team = await Team(world, "next").submit(from_job="job")
        await team.report([1], worker="sound")
        counted.extend(await workers_at_close(team))

    counted = []
    run(story)
    assert counted == ["sound"]


@known("a cell cannot read the lost draws of a void inherited score, so its whole shard is unknown")
def test_a_ban_in_a_from_job_leaves_an_inherited_preemption_as_it_was():
    left = {1: [LostDraw(0, "preempted", 2.0)]}
    result = conclude(sealed_of(SPEC, table([*map(scored, range(4))]), losses=left), 3).job.result
    assert (result.redrawn, result.unknown_draws) == ({"preempted": 1}, 0)
