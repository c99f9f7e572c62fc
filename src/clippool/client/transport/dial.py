"""Opens a connection to a node, through the proxy of HTTPS_PROXY if there is one, and reads HTTP on it."""

import asyncio
import base64
import ctypes
import socket
import ssl
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast
from urllib.parse import SplitResult, unquote

import h11

from clippool.client.transport.address import Address, system_tls_context
from clippool.model.cluster import host_and_port
from clippool.model.errors import Unavailable
from clippool.wire import hosts
from clippool.wire.sockets import reset_at_close

Headers = list[tuple[str, str]]

MIN_PROGRESS_BYTES = 1000  # of an upload. A paused node's machine still acknowledges pings
_WRONG_NAME = 62, 64  # OpenSSL's codes for a certificate that lacks the host's name, or its address


class Http(asyncio.Protocol):
    """An HTTP/1.1 connection, with one exchange at a time."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.on_data: Callable[[], None] | None = None
        self.received_bytes = 0
        self._parser = h11.Connection(h11.CLIENT)
        self._arrived = asyncio.Event()
        self._lost = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self.received_bytes += len(data)
        self._parser.receive_data(data)
        self._arrived.set()
        if self.on_data:
            self.on_data()

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost = True
        self.data_received(b"")

    @property
    def is_reusable(self) -> bool:
        return not self._lost and self._parser.our_state is self._parser.their_state is h11.DONE

    async def exchange(
        self, method: str, target: str, headers: Headers, body: bytes = b"", max_bytes: int = 2**30
    ) -> tuple[int, dict[bytes, bytes], bytes]:
        """The answer's status, headers and body. Raises `h11.ProtocolError` or `OSError`."""
        if self.is_reusable:
            self._parser.start_next_cycle()
        if body or method in ("POST", "PUT"):
            headers = [*headers, ("Content-Length", str(len(body)))]
        events = (
            h11.Request(method=method, target=target, headers=headers),
            h11.Data(body),
            h11.EndOfMessage(),
        )
        self.transport.write(b"".join(self._parser.send(event) or b"" for event in events))
        status, fields, parts, self.received_bytes = 0, {}, [], 0
        while self.received_bytes <= max_bytes:
            if self._lost and not self.received_bytes:
                raise ConnectionResetError("the connection was closed")
            event = self._parser.next_event()
            if event is h11.NEED_DATA:
                self._arrived.clear()
                await self._arrived.wait()
            elif isinstance(event, h11.Response | h11.InformationalResponse):
                status, fields = event.status_code, dict(event.headers)
            elif isinstance(event, h11.Data):
                parts.append(event.data)
            else:  # the end of the answer, or of HTTP on this connection
                return status, fields, b"".join(parts)
        raise h11.RemoteProtocolError(f"the answer has more than {max_bytes:,} bytes")


def unsent_bytes(transport: asyncio.Transport) -> int:
    """How much the other machine has yet to acknowledge, as far as this system tells."""
    size = transport.get_write_buffer_size()
    with suppress(ImportError, OSError, ValueError, AttributeError):
        import fcntl
        import termios

        fd = transport.get_extra_info("socket").fileno()
        size += int.from_bytes(fcntl.ioctl(fd, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    return size


def _reset_now(descriptor: int) -> None:
    """Linux resets a socket that is connected to no address, however many processes have it open."""
    if sys.platform == "linux":
        no_address = bytes(16)  # of the family AF_UNSPEC, which Python's `connect` cannot pass
        ctypes.CDLL(None).connect(descriptor, no_address, len(no_address))


def hang_up(transport: asyncio.Transport) -> None:
    """End the connection, though a forked child may have a copy of its socket, or its event loop has ended.

    Unless it is reset, the system goes on sending what is undelivered, and a node may yet act on that.
    """
    connection = None if transport.is_closing() else transport.get_extra_info("socket")
    if connection:
        with suppress(OSError):
            if unsent_bytes(transport):
                reset_at_close(transport)
                _reset_now(connection.fileno())
            with connection.dup() as copy:  # uvloop's own stand-in has no `shutdown`
                copy.shutdown(socket.SHUT_RDWR)
    try:
        transport.abort()
    except RuntimeError:  # the loop would have closed it in its next turn
        if own := getattr(connection, "_sock", None):
            own.close()


async def dial(address: Address) -> Http:
    """Raises `Unavailable` with the cause."""
    try:
        if address.proxy and address.tls:
            return await _through(address.proxy, address, address.tls)
        return await _connect(address.host, address.port, address.tls)
    except ssl.SSLCertVerificationError as error:
        hint = "set CLIPPOOL_CA to the cluster's CA certificate"
        if error.verify_code in _WRONG_NAME:
            hint = (
                "use a name that it has, or have the operator add this one with `clippool cluster tls renew`"
            )
        reason = f"has a certificate that is not trusted ({error.verify_message}): {hint}"
    except (OSError, UnicodeError, h11.ProtocolError) as error:
        if isinstance(error, ConnectionRefusedError) and not address.proxy:
            raise Unavailable(f"nothing is listening at {address.url}") from None
        way = f" through {address.proxy.hostname}, the proxy of HTTPS_PROXY" if address.proxy else ""
        reason = f"cannot be reached{way}: {str(error) or type(error).__name__}"
    raise Unavailable(f"{address.url} {reason}")


async def _connect(host: str, port: int, tls: ssl.SSLContext | None) -> Http:
    opener = partial(asyncio.get_running_loop().create_connection, Http)
    http: Http = (await hosts.connect(opener, host, port, tls))[1]
    return http


async def _through(proxy: SplitResult, address: Address, tls: ssl.SSLContext) -> Http:
    target = host_and_port(address.host, address.port)
    headers = [("Host", target)]
    if proxy.username:
        pair = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}"
        headers.append(("Proxy-Authorization", f"Basic {base64.b64encode(pair.encode()).decode()}"))
    port, proxy_tls = (443, system_tls_context()) if proxy.scheme == "https" else (80, None)
    tunnel = await _connect(proxy.hostname or "", proxy.port or port, proxy_tls)
    try:
        status, _, _ = await tunnel.exchange("CONNECT", target, headers, max_bytes=2**16)
        if not 200 <= status < 300:
            raise OSError(f"the proxy answered HTTP {status}")
        loop, http = asyncio.get_running_loop(), Http()
        transport = await loop.start_tls(tunnel.transport, http, tls, server_hostname=address.host)
        if transport is None:
            raise ConnectionResetError("the proxy closed the connection")
    except BaseException:
        tunnel.transport.abort()
        raise
    http.connection_made(transport)
    return http
