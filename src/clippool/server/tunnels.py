"""Workers' connections over plain HTTP, for proxies that pass no upgrade. See `wire.gate.Piece`.

A tunnel stays at the reducer that opened it, its *home*. Any other passes its calls on to that one.
"""

import asyncio
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from clippool.model.errors import Malformed, Overloaded, Unavailable
from clippool.model.tokens import Caller
from clippool.reducer.process import Reducer
from clippool.server.fleet import FleetConnection, FleetPort
from clippool.server.routing import Request, Response, Route
from clippool.wire.gate import MAX_PIECE_BYTES, PATH, READ_WAIT_S, Piece

MAX_TUNNELS = 20_000  # of one reducer
ABANDONED_S = 5 * READ_WAIT_S

_encode = msgspec.msgpack.encode


class _Tunnel(asyncio.Transport):
    """What a `FleetConnection` has in place of a socket."""

    def __init__(self, port: FleetPort, caller: Caller, on_end: Callable[[], object]) -> None:
        super().__init__()
        self.credential, self.used_at, self._on_end = caller.sha256, time.monotonic(), on_end
        self._unread, self._received, self._read = bytearray(), 0, 0
        self._has_news, self._may_receive = asyncio.Event(), asyncio.Event()
        self._may_receive.set()
        self._is_closed = self._is_full = False
        self._connection = FleetConnection(port, caller.sha256, caller, self, is_polled=False)
        self._connection.connection_made(self)

    def is_closing(self) -> bool:
        return self._is_closed

    def pause_reading(self) -> None:
        self._may_receive.clear()

    def resume_reading(self) -> None:
        self._may_receive.set()

    def write(self, data: Any) -> None:
        self._unread += data
        self._has_news.set()
        if len(self._unread) > MAX_PIECE_BYTES and not self._is_full:
            self._is_full = True
            self._connection.pause_writing()

    def abort(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._has_news.set()
            self._may_receive.set()
            self._on_end()
            self._connection.connection_lost(None)

    async def exchange(self, piece: Piece) -> bytes | None:
        """What the worker is to read. None if a piece was lost or repeated, or the tunnel has ended."""
        self.used_at = time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(READ_WAIT_S):
                await (self._may_receive if piece.data else self._has_news).wait()
        if self._is_closed or piece.offset != (self._received if piece.data else self._read):
            self.abort()
            return None
        if piece.data:
            self._received += len(piece.data)
            self._connection.data_received(piece.data)
            return b""
        data = bytes(self._unread[:MAX_PIECE_BYTES])
        del self._unread[:MAX_PIECE_BYTES]
        self._read += len(data)
        if not self._unread:
            self._has_news.clear()
            self._is_full = False
            self._connection.resume_writing()
        return data


class Tunnels:
    def __init__(self, reducer: Reducer, port: FleetPort) -> None:
        self._reducer, self._port = reducer, port
        self._tunnels: dict[bytes, _Tunnel] = {}
        reducer.peers.handle_extension("tunnel", self._on_passed)

    async def serve(self, request: Request) -> Response:
        try:
            piece = msgspec.msgpack.decode(request.body, type=Piece)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Malformed(f"the body is not a piece of a worker's connection: {error}") from None
        credential, peers = request.caller.sha256, self._reducer.peers
        if not piece.id:
            return _answer(self._open(credential))
        if piece.home == peers.name:
            data = await self._exchange(credential, piece)
        else:
            passed = await peers.call_extension(
                piece.home, "tunnel", _encode((credential, piece)), 2 * READ_WAIT_S
            )
            data = msgspec.msgpack.decode(passed, type=bytes | None)
        if data is None:
            raise Unavailable("this worker's connection has ended")
        return _answer(replace(piece, data=data))

    def _open(self, credential: bytes) -> Piece:
        caller = self._port.admit(credential)
        self._port.check_fit()
        if len(self._tunnels) >= MAX_TUNNELS:
            raise Overloaded(f"this reducer has its limit of {MAX_TUNNELS:,} workers over plain HTTP")
        tunnel_id = secrets.token_bytes(16)
        self._tunnels[tunnel_id] = _Tunnel(self._port, caller, lambda: self._tunnels.pop(tunnel_id))
        self._reducer.tasks.once("tunnels", self._end_abandoned)
        return Piece(self._reducer.peers.name, tunnel_id)

    async def _exchange(self, credential: bytes, piece: Piece) -> bytes | None:
        tunnel = self._tunnels.get(piece.id)
        return await tunnel.exchange(piece) if tunnel and tunnel.credential == credential else None

    async def _on_passed(self, body: bytes) -> bytes:
        return _encode(await self._exchange(*msgspec.msgpack.decode(body, type=tuple[bytes, Piece])))

    async def _end_abandoned(self) -> None:
        while True:
            await asyncio.sleep(ABANDONED_S)
            for tunnel in list(self._tunnels.values()):
                if time.monotonic() > tunnel.used_at + ABANDONED_S:
                    tunnel.abort()


def _answer(piece: Piece) -> Response:
    return Response(_encode(piece), content_type="application/msgpack")


def routes(reducer: Reducer, port: FleetPort) -> list[Route]:
    return [Route("POST", PATH, "report", Tunnels(reducer, port).serve)]
