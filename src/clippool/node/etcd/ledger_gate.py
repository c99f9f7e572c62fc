"""The ledger member's two ports. The supervisor listens on them, and passes on only other nodes' connections.

etcd lets in any certificate that the authority has signed, or else those with one fixed name. So it listens
on Unix sockets that only this process can reach, and the names are checked here.
"""

import asyncio
import contextlib
import logging
import os
import shutil
import ssl
import tempfile
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from clippool.model.cluster import Node, Tls
from clippool.model.errors import Unavailable
from clippool.node.etcd.direct_posts import DirectPosts
from clippool.node.link import HANDSHAKE_TIMEOUT_S
from clippool.wire.peer_names import PeerNames
from clippool.wire.sockets import probe_when_idle
from clippool.wire.tls import tls_context

CLIENT_SOCKET, PEER_SOCKET = "client:0", "peer:0"  # in etcd's working folder. It insists on a port
POLL_S = 0.01
RETRY_LISTEN_S = 0.5
CHECK_CALLERS_EVERY_S = 0.5
READ_BYTES = 2**18
LISTEN_BACKLOG = 1024

Hold = Callable[[bytes], Awaitable[None]]

log = logging.getLogger(__name__)


class LedgerGate:
    """For one run of etcd, which must start in `folder`. `close` shuts the ports again.

    `before_telling` is called before anything that etcd says is passed on. `new_posts` is called for each
    connection to the peer port.
    """

    def __init__(
        self,
        node: Node,
        tls: Tls,
        names: PeerNames,
        data_dir: Path,
        before_telling: Callable[[], None],
        new_posts: Callable[[], DirectPosts],
    ) -> None:
        self._node, self._tls, self._names, self._before_telling = node, tls, names, before_telling
        self._new_posts = new_posts
        try:
            self.folder = Path(tempfile.mkdtemp(prefix="clippool-ledger-"))
        except OSError:  # as in a container whose only writable folder is the node's
            self.folder = Path(tempfile.mkdtemp(prefix="sockets-", dir=data_dir))
        self._handles: dict[str, int] = {}
        self._servers: list[asyncio.Server] = []
        self._transports: set[asyncio.WriteTransport] = set()
        # The callers that were let in by name. One with a shared certificate outlasts that one's renewal.
        self._named: set[asyncio.WriteTransport] = set()

    async def serve(self) -> None:
        """Opens the ports once etcd has made its sockets. Then hangs up on each node that is removed."""
        for name in CLIENT_SOCKET, PEER_SOCKET:
            while not (self.folder / name).exists():
                await asyncio.sleep(POLL_S)
            self._handles[name] = os.open(self.folder / name, os.O_PATH)
        # The handles outlive the names. So no cleaner of /tmp can cut etcd off, and a kill leaves nothing.
        shutil.rmtree(self.folder, ignore_errors=True)
        await self._listen(self._node.ledger_peer_port, PEER_SOCKET, "http/1.1")
        await self._listen(self._node.ledger_client_port, CLIENT_SOCKET, "h2")
        while True:
            await asyncio.sleep(CHECK_CALLERS_EVERY_S)
            for transport in self._named:
                if not transport.is_closing() and not self._names.admits(transport):
                    transport.abort()

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for transport in self._transports:
            transport.abort()
        while self._handles:
            os.close(self._handles.popitem()[1])
        shutil.rmtree(self.folder, ignore_errors=True)

    async def _listen(self, port: int, name: str, protocol: str) -> None:
        def accept() -> asyncio.Protocol:
            hold = self._new_posts().hold if name == PEER_SOCKET else None
            return asyncio.StreamReaderProtocol(asyncio.StreamReader(), partial(self._pass_on, name, hold))

        while True:
            try:
                context = tls_context(self._tls, ssl.PROTOCOL_TLS_SERVER, alpn=protocol)
                server = await asyncio.get_running_loop().create_server(
                    accept,
                    self._node.listen_host,
                    port,
                    ssl=context,
                    ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
                    backlog=LISTEN_BACKLOG,
                    start_serving=False,
                )
                self._servers.append(server)
                for listener in server.sockets:
                    probe_when_idle(listener)
                await server.start_serving()
                return
            except OSError as error:
                log.warning("cannot open the ledger's port %s: %s", port, error)
                await asyncio.sleep(RETRY_LISTEN_S)

    async def _note(self, _said: bytes) -> None:
        self._before_telling()

    async def _pass_on(
        self, name: str, hold: Hold | None, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        writers = [writer]
        try:
            if name in self._handles and not writer.is_closing() and self._names.admits(writer.transport):
                if self._names.is_named(writer.transport):
                    self._named.add(writer.transport)
                from_etcd, to_etcd = await asyncio.open_unix_connection(
                    f"/proc/self/fd/{self._handles[name]}"
                )
                writers.append(to_etcd)
                self._transports.update(one.transport for one in writers)
                await asyncio.gather(_copy(reader, to_etcd, hold), _copy(from_etcd, writer, self._note))
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            self._named.discard(writer.transport)
            for one in writers:
                self._transports.discard(one.transport)
                if not one.is_closing():
                    one.transport.abort()


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, before: Hold | None) -> None:
    with contextlib.suppress(OSError, Unavailable), contextlib.closing(writer):
        while (data := await reader.read(READ_BYTES)) and not writer.is_closing():
            if before:
                await before(data)
            writer.write(data)
            await writer.drain()
