"""Follows the named tokens in the ledger. While that is out of reach, it asks other reducers for them and
for the membership, so a node that missed a move of the ledger finds it again.

The list is *confirmed* by a read of the ledger, by a reducer that is reading it, or by reducers on most of
the ledger's nodes or on most of all nodes. A revocation is stored on most of the ledger's members, and a
reducer that cannot read the ledger takes a later list from any one of them, so one of those reducers has it.
The last way lets jobs go on when those machines are down.
"""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from clippool.ledger.tokens import Tokens, glimpse_tokens, read_tokens
from clippool.model.cluster import Membership, Node
from clippool.model.errors import Unavailable
from clippool.protocol.messages import Extension
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import majority
from clippool.reducer.process import Reducer
from clippool.server import audit
from clippool.server.auth import Auth

READ_EVERY_S = 0.25  # most of these reads are answered by the store itself
FIRST_READ_RETRY_S = 0.1
CURRENT_FOR_S = 0.75
ASK_EVERY_S = ASK_TIMEOUT_S = 0.5
EXTENSION = "tokens"
UNREAD = -1


class _Question(msgspec.Struct):
    tokens_revision: int
    membership_revision: int


class _Answer(msgspec.Struct):
    """It leaves out what the asker has."""

    is_current: bool
    tokens_revision: int
    tokens: Tokens | None = None
    membership: tuple[Membership, int] | None = None


class Follower:
    def __init__(self, reducer: Reducer, auth: Auth) -> None:
        self._auth, self._peers, self._maps = auth, reducer.peers, reducer.maps
        self._store, self._now = reducer.ports.store, reducer.ports.clock.now
        self._tokens, self._revision, self._read_at = Tokens(), UNREAD, -math.inf
        self._peers.handle_extension(EXTENSION, self._answer)

    async def run(self) -> None:
        await asyncio.gather(self._follow_ledger(), self._follow_members(), self._follow_peers())

    @property
    def _is_current(self) -> bool:
        return self._now() - self._read_at < CURRENT_FOR_S

    def _take(self, tokens: Tokens, revision: int) -> None:
        if tokens != self._tokens:
            self._auth.set_named(tokens)
            if self._revision != UNREAD and self._peers.name.endswith("/0"):  # once for each node
                audit.note_tokens(self._tokens, tokens)
        self._tokens, self._revision = tokens, revision

    async def _follow_ledger(self) -> None:
        while True:
            with suppress(Unavailable):
                began_at = self._now()
                self._take(*await read_tokens(self._store))
                self._read_at = began_at
                self._auth.confirm(began_at)
            await asyncio.sleep(FIRST_READ_RETRY_S if self._revision == UNREAD else READ_EVERY_S)

    async def _follow_members(self) -> None:
        """The ledger may go on while no reducer can read it, and they would confirm each other's old list."""
        while True:
            await asyncio.sleep(ASK_EVERY_S)
            latest = None if self._is_current else await glimpse_tokens(self._store)
            if latest and latest[1] > self._revision and not self._is_current:
                self._take(*latest)

    async def _follow_peers(self) -> None:
        while True:
            await asyncio.sleep(ASK_EVERY_S)
            began_at, nodes = self._now(), self._maps.membership.nodes
            for some in [node for node in nodes if node.ledger], nodes:
                if not self._is_current and await self._is_confirmed_by(some):
                    self._auth.confirm(began_at)
                    break

    async def _is_confirmed_by(self, nodes: Sequence[Node]) -> bool:
        question = _Question(self._revision, self._maps.membership_revision)
        answers = await asyncio.gather(*(self._ask(node, question) for node in nodes))
        heard = [answer for answer in answers if answer and answer.tokens_revision != UNREAD]
        if not heard or self._is_current:
            return False
        # Revisions fall when the ledger is rebuilt, so a reducer that is reading it comes first.
        best = max(heard, key=lambda answer: (answer.is_current, answer.tokens_revision))
        if best.tokens is not None and (best.is_current or best.tokens_revision > self._revision):
            self._take(best.tokens, best.tokens_revision)
        for answer in heard:
            if answer.membership and answer.membership[1] > self._maps.membership_revision:
                self._maps.take_membership(*answer.membership)
        return best.is_current or len(heard) >= majority(len(nodes))

    async def _ask(self, node: Node, question: _Question) -> _Answer | None:
        if not (name := next(filter(self._peers.is_live, reducers_of([node])), None)):
            return None
        call = Extension(EXTENSION, msgspec.msgpack.encode(question))
        answer = await self._peers.call(name, call, ASK_TIMEOUT_S + 2 * self._peers.lag_s(name))
        if isinstance(answer, Extension):
            return msgspec.msgpack.decode(answer.body, type=_Answer)
        return None

    async def _answer(self, body: bytes) -> bytes:
        question, maps = msgspec.msgpack.decode(body, type=_Question), self._maps
        answer = _Answer(self._is_current, self._revision)
        if question.tokens_revision != self._revision:
            answer.tokens = self._tokens
        if question.membership_revision < maps.membership_revision:
            answer.membership = maps.membership, maps.membership_revision
        return msgspec.msgpack.encode(answer)
