"""A reducer keeps the files that its disk needs, and the memory that killed its helper."""

import asyncio
import resource
import signal
from unittest.mock import Mock

import pytest

from clippool.model.errors import Unavailable
from clippool.protocol.job import costs
from clippool.server.network import TcpNetwork, _Link
from clippool.server.opening import ClientPort
from tests.reducer.test_offload import offloaded


@pytest.mark.parametrize(("number", "are_closed"), [(700, (0, 0)), (800, (1, 0)), (900, (1, 1))])
def test_clients_and_then_peers_are_kept_from_the_last_files(number, are_closed, monkeypatch):
    def is_closed(protocol):
        transport = Mock(**{"get_extra_info.return_value.fileno.return_value": number})
        protocol.connection_made(transport)
        return transport.abort.called

    async def run():
        client = ClientPort(Mock(), Mock(**{"arriving.dropped": 0}), Mock(), Mock(), None)()
        return is_closed(client), is_closed(_Link(TcpNetwork("n1/0", "secret", None)))

    monkeypatch.setattr(resource, "getrlimit", lambda _: (1000, 1000))
    assert asyncio.run(run()) == are_closed


@pytest.mark.integration
@pytest.mark.parametrize(
    "work",
    [costs.Heavy(signal.raise_signal, signal.SIGUSR1), costs.Heavy(bytearray, 2**60)],
    ids=["killed", "no memory"],
)
def test_the_reducer_does_not_take_on_work_that_killed_its_helper(work):
    before = signal.signal(signal.SIGUSR1, lambda *_: None)
    try:
        with pytest.raises(Unavailable, match="killed"):
            offloaded(work)
    finally:
        signal.signal(signal.SIGUSR1, before)
