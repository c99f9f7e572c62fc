"""One ledger member's API, over etcd's gRPC client."""

import asyncio
import os
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import grpc
from aetcd import rpc

from clippool.model.cluster import Node, Tls
from clippool.model.errors import Unavailable
from clippool.wire.tls import Certificates

CALL_TIMEOUT_S = 2.0
STATUS_TIMEOUT_S = 0.5
_NO_ANSWER = grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED

_OPTIONS = {
    "grpc.enable_http_proxy": 0,
    "grpc.max_receive_message_length": -1,
    "grpc.http2.bdp_probe": 0,  # its pings would follow each small call, and wake both ends again
    "grpc.http2.lookahead_bytes": 2**22,  # the window that those would have found
    # Reconnect quickly to a member that comes back, and give up on one behind a cut link.
    "grpc.use_local_subchannel_pool": 1,
    "grpc.initial_reconnect_backoff_ms": 100,
    # Despite its name, the time allowed for connecting. A starved node needs seconds for a handshake.
    "grpc.min_reconnect_backoff_ms": 5_000,
    "grpc.max_reconnect_backoff_ms": 200,
    "grpc.dns_min_time_between_resolutions_ms": 1_000,
    "grpc.keepalive_time_ms": 10_000,
    "grpc.keepalive_timeout_ms": 3_000,
}
_SERVICES = {
    **dict.fromkeys(["Txn", "Range", "DeleteRange", "Compact"], "KV"),
    **dict.fromkeys(["MemberList", "MemberAdd", "MemberPromote", "MemberRemove"], "Cluster"),
    **dict.fromkeys(["Status", "MoveLeader", "Alarm", "Defragment"], "Maintenance"),
}

os.environ.setdefault("GRPC_VERBOSITY", "NONE")  # a node's log is all JSON, and has the errors anyway


class Member:
    """Build it inside a running loop."""

    def __init__(self, node: Node, tls: Tls) -> None:
        self.name = node.name
        self.address = node.address(node.ledger_client_port)
        self._certificates = Certificates.of(tls)
        self._open_channel()

    def _open_channel(self) -> None:
        self._pems = pems = self._certificates.latest()
        credentials = grpc.ssl_channel_credentials(pems.ca, pems.key, pems.cert)
        self._channel = grpc.aio.secure_channel(self.address, credentials, list(_OPTIONS.items()))

    async def _renew_channel(self) -> None:
        """A channel reconnects with its first certificates, so one that fails after a renewal is replaced."""
        if self._certificates.latest() is not self._pems:
            old = self._channel
            self._open_channel()
            await old.close()

    async def call(self, request: Any, timeout_s: float = CALL_TIMEOUT_S) -> Any:
        """Sends the request once, with no retry."""
        name = type(request).__name__.removesuffix("Request")
        method = name.replace("Compaction", "Compact")
        try:
            send = self._channel.unary_unary(f"/etcdserverpb.{_SERVICES[method]}/{method}")
            answer = await send(request.SerializeToString(), timeout=timeout_s)
        except grpc.aio.AioRpcError as error:
            # etcd's own errors are sentences. gRPC's are about its sockets and resolvers.
            if (details := error.details() or "").startswith("etcdserver:") or error.code() not in _NO_ANSWER:
                raise Unavailable(f"the ledger on {self.name}: {details}") from None
            await self._renew_channel()
            raise Unavailable(f"the ledger on {self.name} does not answer") from error
        except (grpc.aio.UsageError, asyncio.CancelledError):
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            raise Unavailable(f"the connection to the ledger on {self.name} is closed") from None
        return getattr(rpc, f"{name}Response").FromString(answer)

    async def status(self) -> Any | None:
        """The member's own view, which needs no quorum. None if it does not answer."""
        try:
            return await self.call(rpc.StatusRequest(), STATUS_TIMEOUT_S)
        except Unavailable:
            return None

    async def close(self) -> None:
        await self._channel.close()


class MemberInfo(NamedTuple):
    """A member as etcd lists it. Only `node`'s address is reliable, since etcd names a member once it has
    run."""

    id: int
    node: Node
    learner: bool

    @property
    def has_started(self) -> bool:
        return self.node.name != f"{self.id:x}"


async def members_known_to(member: Member, timeout_s: float = CALL_TIMEOUT_S) -> list[MemberInfo]:
    listed = await member.call(rpc.MemberListRequest(), timeout_s)
    infos = []
    for each in listed.members:
        url = urlsplit(each.peerURLs[0])
        name = each.name or f"{each.ID:x}"
        node = Node(name=name, host=url.hostname, port=url.port - 2, reducers=0, ledger=True)
        infos.append(MemberInfo(each.ID, node, each.isLearner))
    return sorted(infos, key=lambda info: info.node.name)
