"""TCP between reducers: one connection for each pair, which the one with the lesser name dials.

So TCP's acknowledgements ride on the answers. With a connection each way, they were packets of their own.
"""

import asyncio
import hmac
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from clippool.model.cluster import Node, Tls
from clippool.protocol.placement.layout import reducers_of
from clippool.server.descriptors import PEER_SHARE, is_past
from clippool.wire import hosts
from clippool.wire.frames import LENGTH, Framed
from clippool.wire.peer_names import PeerNames
from clippool.wire.sockets import end_if_unacknowledged, is_network_error, probe_when_idle
from clippool.wire.tls import tls_context

MAX_FRAME_BYTES = 512 * 2**20
MAX_HELLO_BYTES = 512
MAX_UNSENT_BYTES = 32 * 2**20  # past this, frames to a slow peer are dropped; it pulls what it lacks later
MAX_GATHERED_FRAME_BYTES = 16 * 2**10
DIAL_TIMEOUT_S = 1.0
HELLO_TIMEOUT_S = 10.0
# A peer that restarts is found at once. One that stays away costs little: the wait is a share of its absence.
REDIAL_S, REDIAL_SHARE, MAX_REDIAL_S = 0.05, 1 / 30, 0.5
PEER_PROTOCOL = 3  # in the proof, so a release that could not read our frames hangs up instead of crashing
_PROOF_BYTES = 32


class TcpNetwork:
    def __init__(self, name: str, secret: str, tls: Tls | None) -> None:
        self.name, self._secret = name, secret.encode()
        self._accept_tls = tls_context(tls, ssl.PROTOCOL_TLS_SERVER) if tls else None
        self._dial_tls = tls_context(tls, ssl.PROTOCOL_TLS_CLIENT) if tls else None
        self._nodes: Sequence[Node] = ()
        self.names = PeerNames(tls, lambda: self._nodes) if tls else None
        self._dialers: dict[tuple[str, str, int], asyncio.Task[None]] = {}
        self._links: dict[str, asyncio.Transport] = {}
        self._framed: dict[str, Framed] = {}  # of the same links
        self._gathered: dict[asyncio.Transport, list[bytes]] = {}
        self._loop = asyncio.get_running_loop()

    def listen(self, on_frame: Callable[[str, memoryview], None], on_lost: Callable[[str], None]) -> None:
        self.on_frame, self._on_lost = on_frame, on_lost

    async def serve(self, host: str, port: int) -> None:
        loop = asyncio.get_running_loop()
        self._server = await loop.create_server(lambda: _Link(self), host, port, ssl=self._accept_tls)
        for listener in self._server.sockets:  # a node that was removed gets no heartbeats
            probe_when_idle(listener)

    def proof(self, sender: str, receiver: str) -> bytes:
        return hmac.digest(self._secret, f"peer {PEER_PROTOCOL}\0{sender}\0{receiver}".encode(), "sha256")

    def set_nodes(self, nodes: Sequence[Node]) -> None:
        callers = (link for peer, link in self._links.items() if peer < self.name and not link.is_closing())
        named = [link for link in callers if self.names and self.names.is_named(link)]
        self._nodes = nodes
        for link in named:
            if self.names and not self.names.admits(link):  # its node was removed
                link.abort()
        wanted = {
            (name, node.host, node.reducer_port(index))
            for name, (node, index) in reducers_of(nodes).items()
            if name > self.name
        }
        for gone in self._dialers.keys() - wanted:
            self._dialers.pop(gone).cancel()
        for new in wanted - self._dialers.keys():
            self._dialers[new] = asyncio.create_task(self._keep_dialling(*new))

    def send(self, reducer: str, frame: bytes) -> bool:
        transport = self._links.get(reducer)
        if not transport or transport.is_closing() or transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            return False
        if not self._gathered:
            self._loop.call_soon(self.flush)
        parts = self._gathered.setdefault(transport, [])
        parts += LENGTH.pack(len(frame)), frame
        if len(frame) > MAX_GATHERED_FRAME_BYTES:
            transport.writelines(self._gathered.pop(transport))
        return True

    def arriving_bytes(self, reducer: str) -> int:
        link = self._framed.get(reducer)
        return link.partial_bytes if link else 0

    def flush(self) -> None:
        """A write costs more than most frames do, so those of one turn of the loop go together."""
        gathered, self._gathered = self._gathered, {}
        for transport, parts in gathered.items():
            if not transport.is_closing():
                with suppress(RuntimeError):  # TLS says so late that its socket has closed
                    transport.write(b"".join(parts))

    async def _keep_dialling(self, reducer: str, host: str, port: int) -> None:
        opener = partial(self._loop.create_connection, lambda: _Link(self, reducer))
        reached_at = self._loop.time()
        while True:
            with suppress(OSError):
                async with asyncio.timeout(DIAL_TIMEOUT_S):
                    transport, link = await hosts.connect(opener, host, port, self._dial_tls)
                try:
                    await link.lost.wait()
                finally:
                    transport.abort()
                    reached_at = self._loop.time()
            away_s = self._loop.time() - reached_at
            await asyncio.sleep(min(max(REDIAL_SHARE * away_s, REDIAL_S), MAX_REDIAL_S))

    def add_link(self, reducer: str, link: Framed) -> None:
        if earlier := self._links.get(reducer):
            earlier.abort()
            self.drop_link(reducer, earlier)
        self._links[reducer], self._framed[reducer] = link.transport, link

    def drop_link(self, reducer: str, transport: asyncio.Transport) -> None:
        if self._links.get(reducer) is transport:
            del self._links[reducer], self._framed[reducer]
            self._on_lost(reducer)


class _Link(Framed):
    """Each end's first frame must prove that it has the cluster's secret. The one that dialled goes first."""

    max_frame_bytes = MAX_HELLO_BYTES

    def __init__(self, network: TcpNetwork, dialled: str = "") -> None:
        super().__init__()
        self._network, self._dialled, self._peer = network, dialled, ""
        self.lost = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        end_if_unacknowledged(transport)
        self._timer = asyncio.get_running_loop().call_later(HELLO_TIMEOUT_S, self.transport.abort)
        if self._dialled:
            self._say_hello(self._dialled)
        elif is_past(PEER_SHARE, transport) or (
            (names := self._network.names) and not names.admits(transport)
        ):
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self.lost.set()
        self._network.drop_link(self._peer, self.transport)

    def _say_hello(self, peer: str) -> None:
        self.send_frame(self._network.proof(self._network.name, peer) + self._network.name.encode())

    def frame_received(self, frame: memoryview) -> None:
        if self._peer:
            try:
                self._network.on_frame(self._peer, frame)
            except OSError as error:  # the event loop would only close the connection
                if is_network_error(error):
                    raise
                raise RuntimeError(f"a frame from {self._peer} could not be handled") from error
            return
        if self.transport.is_closing():
            return
        network, peer = self._network, str(frame[_PROOF_BYTES:], errors="replace")
        is_expected = peer == self._dialled if self._dialled else peer < network.name
        if not is_expected or not hmac.compare_digest(
            frame[:_PROOF_BYTES], network.proof(peer, network.name)
        ):
            self.transport.abort()
            return
        self._timer.cancel()
        self._peer, self.max_frame_bytes = peer, MAX_FRAME_BYTES
        if not self._dialled:
            self._say_hello(peer)
        network.add_link(peer, self)
