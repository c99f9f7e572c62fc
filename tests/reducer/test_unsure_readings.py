"""A new leader has replicas copy the readings of meters that only some have, as it does rows."""

import pytest
from msgspec.structs import replace

from clippool.model.note import Note
from tests.protocol.written import GRANTED, Part, write_of
from tests.reducer.staging import run
from tests.reducer.test_held_draws import KEY, Leader, no_other_leader, scores  # noqa: F401
from tests.reducer.test_large_claims import claim

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_score", [True, False])
def test_what_a_new_leader_has_read_of_a_meter_outlasts_the_replica_that_had_it(has_score):
    """The leader would not save that reading again, even if its worker told of it."""

    async def story(world):
        leader = await Leader(world).submit()
        await leader.write(scores([0], stage=GRANTED))
        world.shut_down(world.machines["n2"])
        part, notes = Part(KEY, leader.nonce, scores([0] * has_score)), [Note(spent={7: {"dollars": 3.0}})]
        await leader._send(lambda version: replace(write_of(version, part), notes={KEY: notes}), ["n1/0"])
        assert (await claim(leader)).note.spent == {7: {"dollars": 3}}
        world.shut_down(world.machines["n1"])
        assert leader.holders()["n0/0"].notes.total([]).spent == {7: {"dollars": 3}}

    run(story)
