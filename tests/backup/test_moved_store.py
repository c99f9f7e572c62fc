"""While the backup's `to` is changed node by node, an age is shown only with the store that it is of."""

import asyncio
import os
from contextlib import asynccontextmanager
from types import SimpleNamespace

from clippool.model.cluster import BackupView
from clippool.node.backup import keeper
from clippool.node.config import BackupSettings


def test_a_node_shows_the_writers_store_and_no_age_for_its_own_until_that_is_whole(monkeypatch):
    async def call(*_):
        return keeper.Standing(
            0, True, "one", BackupView(location="/old/one", node="n1", age_s=3, problem=None), 1
        )

    @asynccontextmanager
    async def shipper(*_, stdout, **__):
        os.read(stdout, 4096)  # its order
        os.write(stdout, b'{"series": "one"}\n{"failure": "it ends"}\n')
        yield

    monkeypatch.setattr(keeper, "running", shipper)
    monkeypatch.setattr(keeper.link, "Link", lambda *_, **__: SimpleNamespace(call=call))
    own = keeper.Keeper(
        SimpleNamespace(tls=str, folder=""), BackupSettings("/new"), SimpleNamespace(name="n2"), None, None
    )
    own._nodes = lambda: [SimpleNamespace(name="n1")]
    asyncio.run(own._choose_holder())
    assert own.standing().view.location == "/old/one" and own.standing().view.age_s >= 3
    own._nodes = list
    asyncio.run(own._run_shipper())
    assert (own.standing().view.location, own.standing().view.age_s) == ("/new/one", None)
