"""An open bug of a chain of `from_job`s."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.draws import WITHDRAWN, Stage
from clippool.protocol.consensus.inheriting import as_proved
from tests.known_issues.test_bounds import known
from tests.reducer.test_held_draws import KEY, no_other_leader, small_slices  # noqa: F401
from tests.scheduler.test_carried_on import RUNNERS, Cancelled
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_shard_functions import shard


@pytest.mark.slow
@known("the proof is a row, which the first from_job does not inherit")
def test_a_job_that_proved_not_to_be_seeded_is_still_not_after_two_from_jobs():
    old = Cancelled(Random(3), seeded=True)
    old._add(RUNNERS[0], old._rows[-1][0][1], 1000, Stage.DENIED, cause=WITHDRAWN)
    second, taken = old.carried_on()
    if second.seeded:
        pytest.fail("the first from_job should not be seeded")
    assert not as_proved(replace(second, seeded=True), taken.draws).seeded


@known("a worker cannot tell a list in the order of its seeds from one in the order of finishing")
@pytest.mark.integration
def test_a_seeded_lists_top_up_keeps_each_score_with_its_rollout(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    async def added():
        async with rig_of("def run(shard): return list(range(8))", 1) as rig:
            await rig.ended(rows := shard(rig, 8, first=4, is_seeded=True, from_job="first"))
            return [row.scores[0] for row in rows]

    assert asyncio.run(added()) == [4, 5, 6, 7]
