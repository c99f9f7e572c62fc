"""Connections to the ledger's members, and which of them to send to."""

import asyncio
import ssl
from typing import Any, NamedTuple

from aetcd import rpc

from clippool.ledger.channel import CallFailed, Channel
from clippool.model.cluster import Node, Tls
from clippool.model.errors import Unavailable
from clippool.wire.sockets import tls_context

CALL_TIMEOUT_S = 2.0
STATUS_TIMEOUT_S = 0.5
ASK_EVERY_S = 0.02
# A ledger that keeps committing is only busy, and elects no one so soon. Questions would add to its load.
ASK_BUSY_EVERY_S = 0.12

_SERVICES = {
    **dict.fromkeys(["Txn", "Range", "Compact"], "KV"),
    **dict.fromkeys(["MemberList", "MemberAdd", "MemberPromote", "MemberRemove"], "Cluster"),
    **dict.fromkeys(["Status", "MoveLeader", "Alarm"], "Maintenance"),
}


def method_of(request: Any) -> tuple[str, Any]:
    """The path of the call that takes this message, and the class of its answer."""
    name = type(request).__name__.removesuffix("Request")
    method = name.replace("Compaction", "Compact")
    return f"/etcdserverpb.{_SERVICES[method]}/{method}", getattr(rpc, f"{name}Response")


class Member:
    """One etcd member's API."""

    def __init__(self, node: Node, tls: Tls) -> None:
        self.name = node.name
        self.address = node.address(node.ledger_client_port)
        context = tls_context(tls, ssl.PROTOCOL_TLS_CLIENT)
        context.set_alpn_protocols(["h2"])
        self.channel = Channel(node.host, node.ledger_client_port, context)

    async def call(self, request: Any, timeout_s: float = CALL_TIMEOUT_S) -> Any:
        """Sends it once."""
        method, response = method_of(request)
        try:
            async with asyncio.timeout(timeout_s):
                return response.FromString(await self.channel.call(method, request.SerializeToString()))
        except (CallFailed, TimeoutError) as error:
            raise Unavailable(f"the ledger on {self.name}: {str(error) or 'no answer'}") from None

    async def status(self) -> Any | None:
        """The member's own view, which needs no quorum. None if it does not answer."""
        try:
            return await self.call(rpc.StatusRequest(), STATUS_TIMEOUT_S)
        except Unavailable:
            return None


class Route(NamedTuple):
    """A request that went unanswered is worth sending again once the route differs."""

    member: Member
    term: int


class Members:
    """Follows the leader by asking the members, and only when a caller has reason to doubt the route."""

    def __init__(self, nodes: list[Node], tls: Tls, prefer: str) -> None:
        self._tls = tls
        self._prefer = prefer
        self._statuses: dict[Member, Any] = {}
        self._asking: dict[Member, asyncio.Task[None]] = {}
        self._heard_at: dict[Member, float] = {}
        self.all: list[Member] = []
        self.route: Route
        self.set_nodes(nodes)

    def set_nodes(self, nodes: list[Node]) -> None:
        known = {member.address: member for member in self.all}
        ordered = sorted((node for node in nodes if node.ledger), key=lambda node: node.name != self._prefer)
        self.all = [known.get(n.address(n.ledger_client_port)) or Member(n, self._tls) for n in ordered]
        for member in set(known.values()) - set(self.all):
            member.channel.close()
        self._statuses = {member: status for member, status in self._statuses.items() if member in self.all}
        if not known or self.route.member not in self.all:
            self.route = Route(self.all[0], 0)
            self.refresh()

    def refresh(self) -> None:
        """Each member is asked one question at a time, however many callers are in doubt."""
        for member in self.all:
            if member not in self._asking:
                self._asking[member] = asyncio.create_task(self._ask(member))

    def close(self) -> None:
        for task in self._asking.values():
            task.cancel()
        for member in self.all:
            member.channel.close()

    async def _ask(self, member: Member) -> None:
        status = await member.status() if member in self.all else None
        earlier, now, is_busy = self._statuses.pop(member, None), asyncio.get_running_loop().time(), False
        if status is not None and status.leader and not status.isLearner and member in self.all:
            if earlier is not None and now - self._heard_at[member] < 2 * ASK_BUSY_EVERY_S:
                is_busy = status.raftIndex > earlier.raftIndex
            self._statuses[member], self._heard_at[member] = status, now
        self.route = self._best_route()
        await asyncio.sleep(ASK_BUSY_EVERY_S if is_busy else ASK_EVERY_S)
        del self._asking[member]

    def _best_route(self) -> Route:
        """The leader of the newest term or, if we cannot reach it, a member that follows it."""

        def merit(member: Member) -> tuple[int, bool]:
            status = self._statuses[member]
            return status.raftTerm, status.leader == status.header.member_id

        best = max((member for member in self.all if member in self._statuses), key=merit, default=None)
        return self.route if best is None else Route(best, self._statuses[best].raftTerm)
