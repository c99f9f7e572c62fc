"""A rollout function in a job that has too many rollouts for a row each."""

import json
import math

import pytest
from msgspec.structs import replace

from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

RAISE = "1 / 0"
BLOCK = """
    @clippool.rollout
    async def run(one):
        exec(one.params.get(str(one.index), ""))
        await asyncio.sleep(1000 * (one.index == one.params.get("hangs")))
        return one.index
"""


async def block(rig, params, **options):
    """The second of a shard's two, which has its rollouts 4 to 7."""
    [_, row] = rig.add(2, params, per_shard=2, **options)
    rig.leader.queue.popleft()
    rig.leader.briefs[row.job] = replace(rig.leader.briefs[row.job], rollouts=8)
    await rig.ended([row])
    return row.outcome, row.scores, json.loads(row.trace) if row.scores else None


async def test_a_block_gives_its_rollouts_their_declared_scores_and_retries():
    async with rig_of(BLOCK) as rig:
        assert await block(rig, {}) == ("SCORED", (5.5,), [4, [4], [5]])
        assert await block(rig, {"5": RAISE}, on_error={"": 1}) == ("SCORED", (4.5,), [4, [4], [21]])
        timed_out = await block(rig, {"hangs": 5}, timeout_s=0.2, on_timeout={"": 1})
        assert timed_out == ("SCORED", (4.5,), [4, [4], [21]])
        assert await block(rig, {"5": "1 / one.attempt"}) == ("SCORED", (5.5,), [4, [4], [5], {"4": 1}])
        outcome, scores, summary = await block(rig, {"5": RAISE})
        assert outcome == "SCORED UNACCOUNTED" and math.isclose(scores[0], 17 / 3) and summary[:2] == [4, [3]]
        assert (await block(rig, {"5": RAISE, "6": RAISE}))[0] == "LOST ERROR"
        assert (await block(rig, {"4": "raise clippool.RetryLater(1)"}))[0] == "HANDED_BACK"


async def test_a_refusal_costs_a_block_only_the_rollout_that_was_refused():
    refused_once = "import os\nif not os.path.exists('no'):\n os.mkdir('no')\n raise clippool.RetryLater(0.2)"
    async with rig_of(BLOCK) as rig:
        assert await block(rig, {"6": refused_once}) == ("SCORED", (5.5,), [4, [4], [5]])
        assert (await block(rig, {"6": "raise clippool.RetryLater(60)"}))[0] == "LOST PREEMPTED"
