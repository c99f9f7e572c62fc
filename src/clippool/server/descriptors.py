"""Connections may not take the last of a process's files, which its log and archive need."""

import asyncio
import resource

# Of the limit on open files. Peers get further, so clients cannot keep them from connecting.
CLIENT_SHARE, PEER_SHARE = 0.75, 0.85


def is_past(share: float, transport: asyncio.BaseTransport) -> bool:
    """A new file gets the lowest free number, so a connection's number says how many are open."""
    connection, most = transport.get_extra_info("socket"), resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return bool(connection) and 0 <= share * most <= connection.fileno()
