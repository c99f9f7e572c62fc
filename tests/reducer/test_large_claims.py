"""A leader reads a large job, and its replicas copy what they differ in, a slice at a time."""

import numpy as np
import pytest

from clippool.dispatch.claiming import Claims
from clippool.model.errors import Unavailable
from clippool.protocol.messages import Claim
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.batches import Outcome
from tests.protocol.written import GRANTED, LOST, Row, V, stages_of
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import KEY, ROLLOUTS, Leader, no_other_leader  # noqa: F401
from tests.seeded import fakes

pytestmark = pytest.mark.slow

URI = b"u" * 100


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 1000)  # so a page has 120 rollouts


async def claim(leader):
    entry = leader.holders()["n0/0"].entry
    found = await leader.world.call(lambda reducer: Claims(reducer).claim(entry), "n0/0")
    return found if isinstance(found, Unavailable) else found[1].loaded()


@scenario
async def test_it_gets_every_row_and_age_in_small_frames_and_leaves_them_on_a_quorum(world):
    leader, reruns = await Leader(world).submit(), range(0, 900, 5)
    rows = [Row(at, LOST, uri=URI) if at in reruns else Row(at, uri=URI) for at in range(900)]
    await leader.write(
        [*rows[:600], Row(990, GRANTED, runner=V), Row(999, GRANTED)], ages=[(990, 0, 7), (999, 0, 8)]
    )
    await leader.write(rows[600:], ["n0/0"])
    await leader.write([Row(at, draw=1, uri=URI) for at in reruns[:100]], ["n1/0"])
    world.shut_down(world.machines["n2"])
    sizes, send = [], fakes.Network.send
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(fakes.Network, "send", lambda *sent: sizes.append(len(sent[-1])) or send(*sent))
        loaded = await claim(leader)
    assert max(sizes) < 15_000 < 900 * len(URI)
    assert loaded.is_done.nonzero()[0].tolist() == [at for at in range(900) if at not in reruns]
    expected = {(at, 0) for at in (*reruns, 990, 999)} | {(at, 1) for at in reruns[:100]}
    assert stages_of(loaded.draws).keys() == expected and len(loaded.draws.runners) == 2
    assert loaded.ages_s[-2] == 7 and np.isnan(loaded.ages_s[-1])  # each replica lacked scores of that runner
    assert loaded.sample.array["rollout"].max() > 800
    first, second = (leader.holders()[name].table.draws for name in ("n0/0", "n1/0"))
    assert first.checksum == second.checksum and first.count == 1002


@scenario
async def test_a_replica_gives_further_pages_only_to_the_leader_that_it_has_promised(world):
    async def outcomes(epoch):
        pages = await leader._send(lambda version: Claim(version, {KEY: epoch}, 120), ())
        return {one.jobs[KEY].outcome for one in pages}

    leader = await Leader(world).submit()
    await leader.write([Row(ROLLOUTS - 1)])
    await leader.claim(5)
    assert [await outcomes(epoch) for epoch in (4, 5, 6)] == [
        {Outcome.FENCED},
        {Outcome.TAKEN},
        {Outcome.FENCED},
    ]
