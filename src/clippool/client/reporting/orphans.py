"""Ends the reporters that a program lets go of unclosed, as a pool's tasks do. Runs on the event loop."""

import asyncio

from clippool.client.reporting.sender import Sender
from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel

MAX_CONNECTED = 16  # orphans that keep their own clients' connections. In an outage there may be thousands


class OpenSenders:
    """Those of a process's blocking reporters, each with the client that must stay connected for it."""

    def __init__(self) -> None:
        self.clients: dict[Sender, object] = {}
        self._orphans: set[Sender] = set()
        self._shared: dict[Access, Channel] = {}

    def adopt(self, sender: Sender, access: Access) -> None:
        """Keep it only until all that it has taken is answered."""
        if sender.outbox.closed:
            self.clients.pop(sender, None)
            return
        self._orphans.add(sender)
        if len(self._orphans) > MAX_CONNECTED and sender.has_unsettled:
            if access not in self._shared:
                self._shared[access] = Channel(access.addresses())
            sender.move_to(self._shared[access])
            self.clients[sender] = None
            if sender.outbox.spool:
                sender.outbox.spool.end_segment()
        self._end_once_answered(sender)

    def _end_once_answered(self, sender: Sender) -> None:
        if sender.has_unsettled and not sender.outbox.closed:
            call_soon = asyncio.get_running_loop().call_soon
            sender.call_when_answered(lambda: call_soon(self._end_once_answered, sender))
            return
        sender.retire()
        self._orphans.remove(sender)
        self.clients.pop(sender, None)
        while self._shared and not self._orphans:
            self._shared.popitem()[1].close()
