"""A worker is not judged by the draws that preemptions took from it."""

import numpy as np
import pytest

from clippool.model.provenance import LostDraw, Provenance, source_key
from clippool.record.fleet import FleetRecord
from clippool.record.jobs import tallies_of
from clippool.record.ran import Ran

pytestmark = pytest.mark.slow

SHARDS, SPOT = 400, 3


def doubted(rollouts, lengths_s, keeps=1.0):
    """After 40 jobs. `lengths_s` are of a failure and a pass, and the first worker `keeps` some passes."""
    rng, record, names = np.random.default_rng(0), FleetRecord(), {}
    for job in range(40):
        rows, sources = np.zeros(SHARDS, [("worker", "u8"), ("values", "f8", (1, 3))]), {}
        for shard, worker in enumerate(rng.integers(12, size=SHARDS)):
            first, again = rng.random((2, rollouts)) < [[0.5 if worker else 0.5 * keeps], [0.5]]
            preempted_at = rng.exponential(3, rollouts)
            is_lost = (worker < SPOT) & (preempted_at < np.take(lengths_s, first))
            passes = np.where(is_lost, again, first)
            source = Provenance(
                f"w{worker}",
                lost=tuple(LostDraw(int(at), "preempted", preempted_at[at]) for at in is_lost.nonzero()[0]),
                seconds=np.take(lengths_s, passes).astype("<f4").tobytes(),
                scores=passes.astype("<f8").tobytes(),
            )
            sources[key := source_key(source)] = source
            rows[shard] = key, [(passes.mean(), 1, rollouts)]
        for _, tally in tallies_of(
            rows["values"],
            Ran.of(rows["worker"], sources),
            0,
            np.zeros(SHARDS, int),
            str,
            lambda _: frozenset(),
            names,
        ):
            record.add(tally, names.get, job)
    return [one.name for one in record.doubted()]


@pytest.mark.parametrize("rollouts", [1, 5])
@pytest.mark.parametrize("lengths_s", [(2, 0.4), (0.4, 2)])
def test_of_the_workers_on_spot_machines_only_a_broken_one_is_doubted(rollouts, lengths_s):
    assert not doubted(rollouts, lengths_s)
    assert "w0" in doubted(rollouts, lengths_s, keeps=0.5)
