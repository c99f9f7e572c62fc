"""A harness's function tells its worker which part of a call is the rollout itself."""

import pytest

from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

HARNESS = """
from functools import partial
from clippool.model.stages import TellsStages

@clippool.rollout
async def steps(rollout, stages):
    for step in rollout.params:
        if isinstance(step, str):
            exec(step)
        else:
            await asyncio.sleep(step)
    return stages.on_error["pass"] if stages.on_error else 1

class Function(partial, TellsStages):
    pass

run = Function(steps)
"""
SET_UP, START, SCORES = "stages.note_set_up()", "stages.note_start()", "stages.note_scores(0.5)"
CASES = [
    ([SET_UP, 1.5, START, 0.1], "SCORED", (1,)),
    ([0.6, SET_UP, 0.1, START, 0.6], "FAILED TIMEOUT", ()),
    ([SET_UP, 1000], "LOST TIMEOUT", ()),
    ([SET_UP, "1 / 0"], "LOST ERROR", ()),
    ([SET_UP, START, "[][0]"], "FAILED ERROR", ()),
    ([SCORES, "1 / 0"], "SCORED", (0.5,)),
    ([SCORES, 1000], "SCORED", (0.5,)),
    (["stages.note_scores_so_far(0.75)", 1000], "SCORED TIMEOUT", (0.75,)),
    (["stages.note_scores_so_far(0.75)", "stages.note_scores_so_far({})", 1000], "FAILED TIMEOUT", ()),
]


async def test_only_the_rollout_itself_earns_a_declared_score_and_scores_that_were_told_stand():
    async with rig_of(HARNESS) as rig:
        rows = [rig.add(params=steps, timeout_s=1, cleanup_s=2)[0] for steps, _, _ in CASES]
        await rig.ended(rows)
        assert [(row.outcome, row.scores) for row in rows] == [case[1:] for case in CASES]
        rows = rig.add(params=[SCORES, "os.abort()"])
        assert await rig.ended(rows) == ["SCORED"]
        rows = rig.add(params=[], on_error={"pass": 0.25})
        assert await rig.ended(rows) == ["SCORED"] and rows[0].scores == (0.25,)
