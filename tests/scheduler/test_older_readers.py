"""While an upgrade is held, a host of release 0.12 may read the checkpoints that this release wrote."""

import msgspec
import pytest

from clippool.model.provenance import EVERY_ROLLOUT
from tests.scheduler.agents import AgentFleet

pytestmark = pytest.mark.slow

# The fields that 0.12 knows.
Loss = msgspec.defstruct("Loss", [("rollout", int), ("cause", str), ("age_s", float)])
LISTED = "number generation worker run_id first end may_be_batch has_started lost began_s is_live window"
Listed = msgspec.defstruct(
    "Listed", [(name, list[Loss]) if name == "lost" else name for name in LISTED.split()], array_like=True
)
Checkpoint = msgspec.defstruct(
    "Checkpoint",
    ["job_key", "next_attempt", ("attempts", list[Listed]), ("losses", list[Loss])],
    array_like=True,
)


def listed_by_0_12(encoded, saved):
    """It takes an attempt to run the rollout after its saved ones, and at most two windows more."""
    found = set()
    for each in msgspec.msgpack.decode(encoded, type=Checkpoint).attempts:
        running = [at for at in range(each.first, each.end) if at == each.first or at - 1 in saved]
        end = each.end if each.may_be_batch else max(running, default=0) + 2 * each.window - 1
        found |= {*range(each.first, min(end, each.end)), *(loss.rollout for loss in each.lost)}
    return found


def test_it_would_list_the_draws_that_began_past_held_ones():
    """Scores that are out of range are held, and not saved."""
    begun = []

    def draw(_worker, given, rollout):
        listed = listed_by_0_12(job.checkpoints[given.shard][1], job.rollouts.get(given.shard, {}))
        begun.append(bool({rollout, EVERY_ROLLOUT} & listed))
        return 1.0 if given.attempt else 7.0, 1

    fleet = AgentFleet([1], "rollout", draw)
    job = fleet.submit(shards=1, rollouts_per_shard=6, value_range=(0, 1))
    job.format = 10
    assert fleet.run() and job.closed_at and begun == [True] * 12
