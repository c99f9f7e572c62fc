"""Makes sure that no reducer serves a job once the call that deleted it has returned.

A reducer's list of deletions has a *lease*: it counts as current for `LEASE_S` from when the reducer asked
the ledger, or else a quorum of the job's replicas. The deleter tells every reducer. If some do not answer, it
waits until their leases have run out. `proofs/deletion_lease.pml` models this.

A reducer that can get no lease still serves a result that has no `params` or labels, so that those can be
read in an outage. It serves nothing else of the job.
"""

import asyncio
import math
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.msgpack import decode, encode

from clippool.ledger.store import MAX_SCAN_AGE_S
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.errors import Unavailable
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Extension, Message
from clippool.protocol.timing import CALL_TIMEOUT_S, FAILURE_TIMEOUT_S, RETRY_S, SLOW_TICK_S, backoff_s
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.quorum import Quorum

LEASE_S = 4 * SLOW_TICK_S  # the ledger is followed twice in this time
TELL, _ASK = "amended", "deletions"


class Deletions:
    def __init__(self, state: State, quorum: Quorum, peers: Peers, ports: Ports) -> None:
        self._state, self._placement, self._peers, self._now = state, quorum.placement, peers, ports.clock.now
        self.on_deleted: Callable[[int], None] = lambda key: None
        self.number = 0  # it has all the ledger's amendments up to this one
        self.followed_at = -math.inf  # when it asked for those
        self._numbers: dict[JobPlace, int] = {}  # of the deletions
        self._highest, self._gave_up_at = 0, -math.inf
        self._asked_at: dict[str, float] = {}  # by reducer: when the last question went
        self._answered_at: dict[str, float] = {}  # and the last one that it answered
        peers.handle_extension(TELL, self._on_told)
        peers.handle_extension(_ASK, self._on_asked)

    def take(self, job: JobPlace, amendment: Amendment) -> None:
        self._state.amendments.take(job, amendment)
        if amendment.is_deleted:
            self._state.uncache(job[1])
            self.on_deleted(job[1])
            self._numbers[job], self._highest = amendment.number, max(self._highest, amendment.number)

    async def _on_told(self, body: bytes) -> bytes:
        self.take(*decode(body, type=tuple[JobPlace, Amendment]))
        return b""

    async def announce(self, job: JobPlace, deletion: Amendment) -> None:
        """Returns once each reducer knows of the deletion, or has no lease."""
        told, replicas = set[str](), self._placement(job[1])
        until, has_quorum = self._now() + CALL_TIMEOUT_S, False

        async def tell(name: str) -> None:
            while not await self._peers.call(name, Extension(TELL, encode((job, deletion)))):
                await asyncio.sleep(FAILURE_TIMEOUT_S)
            told.add(name)

        telling = {asyncio.create_task(tell(name)) for name in self._peers.everyone}
        try:
            while telling and (left_s := until - self._now()) > 0:
                _, telling = await asyncio.wait(telling, timeout=left_s, return_when=asyncio.FIRST_COMPLETED)
                if not has_quorum and len(told.intersection(replicas.reducers)) >= replicas.quorum:
                    until, has_quorum = self._now() + LEASE_S + MAX_SCAN_AGE_S, True
        finally:
            for task in telling:
                task.cancel()
        if not has_quorum:
            raise Unavailable("too few of the job's replicas have heard of its deletion")

    def are_current(self) -> bool:
        """Whether it has the ledger's lease, which is for all jobs."""
        return self._now() - self.followed_at < LEASE_S

    async def learn_about(self, keys: Iterable[int]) -> bool:
        """Whether it gets a lease for these jobs. It takes no time while the ledger answers."""
        began, tries = self._now(), 0
        since, keys = began - LEASE_S, list(keys)
        while self.followed_at <= since and self._now() < began + CALL_TIMEOUT_S:
            unheard = {name for key in keys for name in self._unheard(key, since)}
            if all(map(self._is_given_up, unheard)):
                return not unheard
            for name in sorted(unheard):
                if (now := self._now()) > self._asked_at.get(name, -math.inf) + FAILURE_TIMEOUT_S - RETRY_S:
                    self._asked_at[name], question = now, Extension(_ASK, encode(self.number))
                    self._peers.ask(name, question, partial(self._on_answer, name, now))
            await asyncio.sleep(backoff_s(tries := tries + 1))
        if self.followed_at <= since:
            self._gave_up_at = self._now()
        return self.followed_at > since

    def _is_given_up(self, name: str) -> bool:
        """Whether it has been away ever since a wait was in vain, so that an outage slows only one read."""
        return self._peers.silent_for_s(name) > self._now() - self._gave_up_at

    def _unheard(self, key: int, since: float) -> list[str]:
        """The job's replicas that have answered no question since then, unless a quorum has."""
        replicas = self._placement(key)
        unheard = [name for name in replicas.reducers if self._answered_at.get(name, since) <= since]
        return unheard if len(replicas.reducers) - len(unheard) < replicas.quorum else []

    async def _on_asked(self, body: bytes) -> bytes:
        if (after := decode(body, type=int)) >= self._highest:
            return encode([])
        return encode([(job, number) for job, number in self._numbers.items() if number > after])

    def _on_answer(self, name: str, asked_at: float, answer: Message | None) -> None:
        """A release before 0.12 answers `Nothing`, and is not waited for."""
        if isinstance(answer, Extension):
            for job, number in decode(answer.body, type=list[tuple[JobPlace, int]]):
                self.take(job, Amendment(is_deleted=True, number=number))
        if answer:
            self._answered_at[name] = max(asked_at, self._answered_at.get(name, asked_at))
