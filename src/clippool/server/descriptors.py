"""Shares out a process's limit on open files, so that connections leave enough for its log and archive."""

import asyncio
import resource
from collections import OrderedDict
from collections.abc import Callable

# Of the limit. Past the clients' share only health checks are served, and peers get further still.
STREAM_SHARE, CLIENT_SHARE, HEALTH_SHARE, PEER_SHARE = 0.5, 0.75, 0.8, 0.85
MAX_LOOKS = 32  # for an idle stream, each time that room is made

Abort = Callable[[], None]


def limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def is_past(share: float, transport: asyncio.BaseTransport) -> bool:
    """A new file gets the lowest free number, so a connection's number says how many are open."""
    connection = transport.get_extra_info("socket")
    return bool(connection) and 0 <= share * limit() <= connection.fileno()


class Room:
    """Makes room for new connections. Each is identified by the function that aborts it."""

    def __init__(self) -> None:
        self.streams: OrderedDict[Abort, Callable[[], bool]] = OrderedDict()  # with whether each is idle
        self.extras: OrderedDict[Abort, None] = OrderedDict()  # past the clients' share, oldest first

    def close_idle_streams(self) -> None:
        """Bring the SDK's streams back toward their share. An idle client connects again at its next call."""
        for _ in range(MAX_LOOKS):
            if not 0 <= STREAM_SHARE * limit() < len(self.streams):
                return
            abort, is_idle = self.streams.popitem(last=False)
            if is_idle():
                abort()
            else:
                self.streams[abort] = is_idle

    def add_extra(self, abort: Abort) -> None:
        """The oldest gives way, so that silent connections cannot fill the health checks' share too."""
        self.extras[abort] = None
        if len(self.extras) > max((HEALTH_SHARE - CLIENT_SHARE) * limit() / 2, 1):
            self.extras.popitem(last=False)[0]()
