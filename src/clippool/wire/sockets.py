"""How the cluster's processes set their connections up."""

import asyncio
import errno
import socket
import ssl
import struct
from asyncio.trsock import TransportSocket
from contextlib import suppress

UNACKNOWLEDGED_TIMEOUT_MS = 3_000
# A client's machine is probed after this much silence and then this often, and is given up after this long.
IDLE_S, PROBE_EVERY_S, VANISHED_S = 30, 10, 60
_OF_NETWORKS = {errno.ENOTCONN, errno.ETIMEDOUT, errno.EHOSTUNREACH, errno.ENETUNREACH, errno.ENETDOWN}


def is_network_error(error: BaseException | None) -> bool:
    """Another `OSError`, as from a disk or a mapping, may have left a change half made."""
    return isinstance(error, ConnectionError | ssl.SSLError) or getattr(error, "errno", None) in _OF_NETWORKS


def reset_at_close(transport: asyncio.BaseTransport, is_reset: bool = True) -> None:
    """Whether its close, or this process's end, drops what is unsent and is an error to the other side."""
    if not transport.is_closing() and (connection := transport.get_extra_info("socket")):
        with suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0))


def end_if_unacknowledged(transport: asyncio.BaseTransport) -> None:
    """Drop a connection whose data goes unacknowledged. Once a cut link heals, reconnecting is quicker
    than TCP's back-off."""
    if connection := transport.get_extra_info("socket"):  # uvloop has none for a transport that has closed
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS)


def probe_when_idle(listener: socket.socket | TransportSocket) -> None:
    """Have the kernel drop each accepted connection whose other machine has vanished without a FIN.

    Keepalive finds that out for an idle connection, and the time-out for one with an answer on its way.
    """
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, IDLE_S)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, PROBE_EVERY_S)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * VANISHED_S)


def address_of(transport: asyncio.BaseTransport) -> str:
    """The other end's IP address, or "" if it has gone."""
    return str(peer[0]) if (peer := transport.get_extra_info("peername")) else ""
