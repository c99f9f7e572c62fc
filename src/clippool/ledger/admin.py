"""Administration of the ledger: its members, its leader, and the cluster's `Membership`."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Mapping
from types import MappingProxyType
from typing import Any, NamedTuple

from aetcd import rpc

from clippool.ledger.etcd import FENCE_KEY, EtcdStore, abandon
from clippool.ledger.members import Member, MemberInfo, members_known_to
from clippool.ledger.membership import pack_membership, read_membership
from clippool.ledger.store import MEMBERSHIP_KEY, Txn
from clippool.model.cluster import Membership, Node, Tls
from clippool.model.errors import Conflict, Unavailable

MAX_SWAP_TRIES = 10
NEW_TERM_TIMEOUT_S, NEW_TERM_POLL_S = 5.0, 0.02
SLOW_COMMIT_S, ASK_AGAIN_S = 25.0, 0.5  # a commit may wait for five syncs of a disk that is not yet hung


class Leader(NamedTuple):
    member: Member
    status: Any
    followers: list[Any]  # the statuses of the other voters that answered

    def is_over(self, later: Any) -> bool:
        """Whether a later status of its own shows that its term has ended."""
        return (later.leader, later.raftTerm) != (self.status.leader, self.status.raftTerm)

    def handover(self) -> Any:
        if not self.followers:
            raise Unavailable("no other ledger member can take the lead")
        successor = max(self.followers, key=lambda status: status.raftIndex)
        return rpc.MoveLeaderRequest(targetID=successor.header.member_id)


def peer_url(node: Node) -> str:
    return f"https://{node.address(node.ledger_peer_port)}"


def member_of(node: Node, infos: list[MemberInfo]) -> MemberInfo | None:
    return next((info for info in infos if peer_url(info.node).lower() == peer_url(node).lower()), None)


class LedgerAdmin(EtcdStore):
    """Every call raises `Unavailable` if it should be tried again."""

    async def leader(self) -> Leader:
        for _ in range(2):
            members = self.members
            statuses = zip(members, await asyncio.gather(*map(Member.status, members)), strict=True)
            voters = {member: status for member, status in statuses if status and not status.isLearner}
            if leading := [m for m, status in voters.items() if status.leader == status.header.member_id]:
                member = max(leading, key=lambda member: voters[member].raftTerm)
                return Leader(member, voters.pop(member), list(voters.values()))
            if informed := next((member for member, status in voters.items() if status.leader), None):
                # The leader may be a member that is joining or leaving, and that we were not told of.
                self.set_nodes([info.node for info in await members_known_to(informed)])
        raise Unavailable("the ledger has no leader")

    async def list_members(self) -> list[MemberInfo]:
        await self.read([])
        return await members_known_to((await self.leader()).member)

    async def change_leader(self) -> None:
        """Returns once an entry has committed under a leader that was elected during this call."""
        before = await self.leader()
        await before.member.call(before.handover())
        # A status gives the term of the last entry applied, and the new leader's first one needs a sync.
        give_up_at = time.monotonic() + NEW_TERM_TIMEOUT_S
        while (await self.leader()).status.raftTerm <= before.status.raftTerm:
            if time.monotonic() > give_up_at:
                raise Unavailable("the ledger's leader has not changed")
            await asyncio.sleep(NEW_TERM_POLL_S)
        await self.read([])

    async def confirm(self, leader: Leader) -> None:
        """Returns once it has committed a new entry, and still leads. A slow disk gets its time."""
        await self._while_it_leads(leader, rpc.DeleteRangeRequest(key=FENCE_KEY))
        if leader.is_over(await leader.member.call(rpc.StatusRequest(), NEW_TERM_TIMEOUT_S)):
            raise Unavailable("the ledger's leader is changing")

    async def end_term(self, leader: Leader) -> None:
        """Returns once it has lost its lead. Beside a slow disk, the election may need one more voter."""
        handover = leader.handover()
        with contextlib.suppress(Unavailable):  # as when it is asked again, and no longer leads
            await self._while_it_leads(leader, handover)
        if not leader.is_over(await leader.member.call(rpc.StatusRequest(), NEW_TERM_TIMEOUT_S)):
            raise Unavailable("the ledger's leader has not changed")

    async def _while_it_leads(self, leader: Leader, request: Any) -> None:
        """Waits for the answer or for the term's end, which etcd does not report to a caller."""
        calls, give_up_at = [], time.monotonic() + SLOW_COMMIT_S
        try:
            while not leader.is_over(await leader.member.call(rpc.StatusRequest(), NEW_TERM_TIMEOUT_S)):
                if time.monotonic() > give_up_at:
                    raise Unavailable("the ledger's leader does not answer")
                calls.append(asyncio.create_task(leader.member.call(request, SLOW_COMMIT_S)))
                done, _ = await asyncio.wait(calls, timeout=ASK_AGAIN_S, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    done.pop().result()
                    return
        finally:
            abandon(calls)

    async def add_learner(self, node: Node) -> None:
        request = rpc.MemberAddRequest(peerURLs=[peer_url(node)], isLearner=True)
        await (await self.leader()).member.call(request)

    async def promote(self, member_id: int) -> None:
        await (await self.leader()).member.call(rpc.MemberPromoteRequest(ID=member_id))

    async def remove(self, member_id: int) -> None:
        if (await self.leader()).status.leader == member_id:
            await self.change_leader()
        await (await self.leader()).member.call(rpc.MemberRemoveRequest(ID=member_id))

    async def revision(self) -> int:
        await self.read([])
        return int((await self.leader()).status.header.revision)

    async def membership(self, default: list[Node]) -> tuple[Membership, int]:
        """The membership and the revision of its last change; `default` and 0 if none is stored."""
        return await read_membership(self, fresh=True) or (Membership(nodes=default), 0)

    async def change_membership(
        self, default: list[Node], change: Callable[[Membership], Membership], puts: Mapping[bytes, bytes]
    ) -> Membership:
        """`change` may be applied more than once, and to its own result. `puts` are stored with it."""
        for _ in range(MAX_SWAP_TRIES):
            current, revision = await self.membership(default)
            if await self.swap_membership(revision, changed := change(current), puts):
                return changed
        raise Conflict("someone else keeps changing the cluster's nodes")

    async def swap_membership(
        self, revision: int, changed: Membership, puts: Mapping[bytes, bytes] = MappingProxyType({})
    ) -> bool:
        value = pack_membership(changed)
        (found,) = await self.commit(Txn({MEMBERSHIP_KEY: revision}, {MEMBERSHIP_KEY: value, **puts}))
        return bool(found and found.value == value)


@contextlib.asynccontextmanager
async def connect(nodes: list[Node], tls: Tls, *, searches: bool = False) -> AsyncIterator[LedgerAdmin]:
    admin = LedgerAdmin(nodes, tls, searches=searches)
    try:
        yield admin
    finally:
        await admin.close()
