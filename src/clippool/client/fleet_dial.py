"""Opens a worker's connection: by an upgrade, or as a tunnel of plain calls if a proxy passes none on."""

import asyncio
from contextlib import suppress
from typing import Any

import h11
import msgspec

from clippool.client.errors import error_of, is_proxys_refusal
from clippool.client.transport.address import Address
from clippool.client.transport.dial import Headers, Http, dial
from clippool.model.errors import ClippoolError, Forbidden, NotFound, Unauthorized, Unavailable
from clippool.wire import gate
from clippool.wire.gate import MAX_PIECE_BYTES, Piece
from clippool.wire.stream import Answer

CALL_TIMEOUT_S = 30


async def connect(address: Address) -> asyncio.Transport:
    """Raises `Unavailable`, or the cause of a refusal."""
    upgrading = _Caller(address)
    try:
        answer = await upgrading.call("GET", gate.UPGRADE)
        if answer.status == 101:
            return upgrading.take_transport()
    finally:
        upgrading.close()
    if isinstance(error := error_of(answer), Unauthorized | Unavailable) and not is_proxys_refusal(answer):
        raise refusal(address.url, error)
    sender = _Caller(address)
    try:
        return _Tunnel(address, sender, await sender.post(Piece()))
    except BaseException:
        sender.close()
        raise


def refusal(url: str, error: ClippoolError) -> ClippoolError:
    if isinstance(error, Unavailable):
        return Unavailable(f"{url} cannot serve: {error}")
    if isinstance(error, NotFound):
        return Forbidden(f"{url} runs an earlier release than this worker: upgrade the cluster")
    refused = "the token" if type(error) is Unauthorized else "this worker"
    return type(error)(f"{url} refused {refused}: {error}")


class _Caller:
    """Makes one call at a time, on a connection that it keeps."""

    def __init__(self, address: Address) -> None:
        self._address = address
        self._http: Http | None = None

    async def call(self, method: str, headers: Headers, body: bytes = b"") -> Answer:
        address, url = self._address, self._address.url
        if not (self._http and self._http.is_reusable):
            self.close()
            self._http = await dial(address)
        try:
            status, _, answer = await self._http.exchange(
                method, address.prefix + gate.PATH, [*address.headers, *headers], body, 2 * MAX_PIECE_BYTES
            )
        except OSError:
            hint = "" if address.tls else " (does it need https?)"
            raise Unavailable(f"{url} closed the connection before it answered{hint}") from None
        except h11.ProtocolError:
            raise Unavailable(f"{url} is not a clippool node") from None
        return Answer(0, status, answer)

    async def post(self, piece: Piece) -> Piece:
        headers, url = [("Content-Type", "application/msgpack")], self._address.url
        answer = await self.call("POST", headers, msgspec.msgpack.encode(piece))
        if answer.status == 200:
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                return msgspec.msgpack.decode(answer.body, type=Piece)
        if answer.status < 300 or is_proxys_refusal(answer):
            raise Unavailable(f"{url} is not a clippool node: {error_of(answer)}")
        raise refusal(url, error_of(answer))

    def take_transport(self) -> asyncio.Transport:
        http, self._http = self._http, None
        if not http or http.transport.is_closing():
            raise Unavailable(f"{self._address.url} closed the connection")
        return http.transport

    def close(self) -> None:
        if self._http:
            self._http.transport.abort()


class _Tunnel(asyncio.Transport):
    """It ends when any call fails. If that was a refusal, the next connection is refused too."""

    def __init__(self, address: Address, sender: _Caller, opened: Piece) -> None:
        super().__init__()
        self._sender, self._reader, self._opened = sender, _Caller(address), opened
        self._unsent, self._has_news = bytearray(), asyncio.Event()
        self._is_closing = False
        self._protocol = asyncio.Protocol()
        self._tasks = [asyncio.create_task(work) for work in (self._send(), self._read())]
        for task in self._tasks:
            task.add_done_callback(self._on_ended)

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol

    def is_closing(self) -> bool:
        return self._is_closing

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def write(self, data: Any) -> None:
        self._unsent += data
        self._has_news.set()

    def close(self) -> None:
        self._is_closing = True
        self._has_news.set()

    def abort(self) -> None:
        self._is_closing = True
        for task in self._tasks:
            task.cancel()
        self._sender.close()
        self._reader.close()

    def _on_ended(self, task: "asyncio.Task[None]") -> None:
        error = None if task.cancelled() else task.exception()
        self.abort()
        self._protocol.connection_lost(None)
        if error and not isinstance(error, ClippoolError | TimeoutError):
            raise error

    async def _post(self, caller: _Caller, offset: int, data: bytes = b"") -> bytes:
        async with asyncio.timeout(CALL_TIMEOUT_S):
            return (await caller.post(Piece(self._opened.home, self._opened.id, offset, data))).data

    async def _send(self) -> None:
        offset = 0
        while self._unsent or not self._is_closing:
            if data := bytes(self._unsent[:MAX_PIECE_BYTES]):
                del self._unsent[:MAX_PIECE_BYTES]
                await self._post(self._sender, offset, data)
                offset += len(data)
            else:
                self._has_news.clear()
                await self._has_news.wait()

    async def _read(self) -> None:
        offset = 0
        while True:
            if data := await self._post(self._reader, offset):
                offset += len(data)
                self._protocol.data_received(data)
