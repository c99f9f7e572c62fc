"""Keeps this reducer's rulings on workers current, and has its open jobs obey them.

The ledger stores rulings, and each reducer reads them before it votes. Reducers also pass them to each other,
so they spread while the ledger is down.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Container, Coroutine, Iterable
from contextlib import suppress

import msgspec

from clippool.dispatch.borrowed_ledger import BorrowedLedger, lend_ledger
from clippool.ledger.verdicts import change_ruling, read_rulings
from clippool.model.errors import Unavailable
from clippool.model.fleet import Ruling, Subject, Verdict
from clippool.model.presence import Presence
from clippool.protocol.job.job import JobReplica
from clippool.protocol.placement.partitions import PARTITIONS, node_of
from clippool.protocol.reports.values import Decision, Entry
from clippool.protocol.timing import RETRY_S, SLOW_TICK_S, TICK_S
from clippool.reducer.process import Reducer

REFRESH_S = 1.0
MAX_READS_PER_S = 3  # of all reducers together. Gossip spreads what any one has read
OBEY_S = 2.0  # how long a reducer may take to redo its open jobs, before a ban must ask again
# A verdict on a worker of a large fleet redoes hundreds of jobs, and their leader reads each again. So after
# the first few, a reducer asks for one at a time, the smallest first. None can close without its redo, and
# one redo serves all verdicts so far, so there is no haste unless an operator waits. See journal/5362.
FIRST_REDOS, REDO_EVERY_S, HASTY_REDO_EVERY_S = 8, 1.0, 0.1
FEW_JOBS = 50  # with more, all reducers' first few would stall that leader. So each begins at a random time
CHECKED_AT_ONCE = 50

logger = logging.getLogger(__name__)


class _Exchange(msgspec.Struct):
    """Answered with the receiver's rulings, unless they match `digest`."""

    digest: bytes
    rulings: list[Ruling] = []
    must_obey: bool = False  # answer only once no open job here can close against them
    version: int = 0  # of the map. Then answer instead with the partitions in which it votes, as of that
    must_redo: bool = False  # with `must_obey`: and only once those jobs have been redone


class Verdicts:
    def __init__(self, reducer: Reducer) -> None:
        self.on_change: Callable[[], None] = lambda: None
        self._reducer, self._peers, self._store = reducer, reducer.peers, reducer.ports.store
        self._rulings, self._now = reducer.replica.rulings, reducer.ports.clock.now
        self._applied = b""  # the digest of the rulings that jobs and schedulers were last told of
        self._unchecked: dict[int, None] = {}  # the open jobs that may owe a redo to those rulings
        self._hasty_until = -math.inf
        reducer.before_voting.append(self._start)
        reducer.driver.on_decided.append(self._on_decided)
        self._peers.handle_extension("verdicts", self._on_exchange)
        lend_ledger(self._peers, self._store)

    @property
    def all(self) -> list[Verdict]:
        return self._rulings.verdicts

    def _wall_ms(self) -> int:
        return self._reducer.ports.clock.wall_ns() // 10**6

    # Learning

    async def _start(self) -> None:
        while True:
            with suppress(Unavailable):
                await self.refresh(is_fresh=True)
                break
            await asyncio.sleep(10 * RETRY_S)
        self._reducer.tasks.spawn(self._follow_ledger())
        self._reducer.tasks.every(REFRESH_S, self._gossip)

    async def refresh(self, *, is_fresh: bool = False) -> dict[Subject, Ruling]:
        """Returns the stored rulings."""
        if is_fresh:
            await self._store.read([])  # no scan is older than this
        stored = await read_rulings(self._store)
        self._learn(stored.values())
        return stored

    async def _follow_ledger(self) -> None:
        """It may lack a finding whose scheduler died, or have been put back to an older state."""
        while True:
            await asyncio.sleep(max(REFRESH_S, len(self._peers.everyone) / MAX_READS_PER_S))
            with suppress(Unavailable):
                stored = await self.refresh()
                self._learn([_as_stored(one) for one in self._rulings.latest.values()])
                for ruling in list(self._rulings.latest.values()):
                    if ruling.outranks(stored.get(ruling.subject)):
                        await self._save(ruling)

    async def _save(self, ruling: Ruling) -> None:
        await change_ruling(self._store, ruling.subject, lambda old: ruling if ruling.outranks(old) else None)

    async def _gossip(self) -> None:
        self._learn([])  # a promise may have brought some
        others = [name for name in self._peers.everyone if self._peers.is_live(name)]
        if self._rulings.digest and others:
            other = self._reducer.ports.random.choice(others)
            if await self._exchange(other, _Exchange(self._rulings.digest)) is not None:
                await self._exchange(other, _Exchange(self._rulings.digest, [*self._rulings.latest.values()]))

    async def _exchange(self, reducer: str, message: _Exchange) -> list[Ruling] | None:
        body = msgspec.msgpack.encode(message)
        answer = await self._peers.call_extension(reducer, "verdicts", body, OBEY_S + REFRESH_S)
        theirs: list[Ruling] | None = msgspec.msgpack.decode(answer, type=list[Ruling] | None)
        self._learn(theirs or [])
        return theirs

    async def _on_exchange(self, body: bytes) -> bytes:
        message = msgspec.msgpack.decode(body, type=_Exchange)
        self._learn(message.rulings)
        replica = self._reducer.replica
        voting = [
            p for p, epoch in enumerate(replica.epochs) if epoch <= message.version <= replica.map.version
        ]
        if message.must_obey:
            await self._obey(set(voting) if message.version else range(PARTITIONS), message.must_redo)
        if message.version:
            return msgspec.msgpack.encode(voting)
        is_same = message.digest == self._rulings.digest
        return msgspec.msgpack.encode(None if is_same else list(self._rulings.latest.values()))

    def _learn(self, rulings: Iterable[Ruling]) -> None:
        self._rulings.merge(rulings)
        if self._applied != self._rulings.digest:
            self._applied = self._rulings.digest
            self._check(self._reducer.state.jobs)
            self.on_change()

    # Open jobs

    def _on_decided(self, key: int, value: Decision) -> None:
        if self.all and isinstance(value, Entry) and value.spec.from_job:
            asyncio.get_running_loop().call_soon(self._enforce, key)

    def _enforce(self, key: int) -> bool:
        """Whether that asked for a redo."""
        if not (job := self._reducer.state.jobs.get(key)) or job.notes.redos:
            return False
        self._reducer.replica.enforce_verdicts(job, self._now())
        self._reducer.driver.flush_soon()
        return bool(job.notes.redos)

    def _check(self, keys: Iterable[int]) -> None:
        was_idle, jobs = not self._unchecked, self._reducer.state.jobs
        sizes = {key: jobs[key].table.draws.count for key in keys if jobs[key].entry}
        self._unchecked |= dict.fromkeys(sorted(sizes, key=sizes.__getitem__))
        if was_idle and self._unchecked:
            self._reducer.tasks.spawn(self._enforce_in_turn())

    async def _enforce_in_turn(self) -> None:
        """A job is checked again after each of its redos, which may have been for an earlier ruling."""
        checked, asked, jobs = 0, 0, self._reducer.state.jobs
        if len(self._unchecked) > FEW_JOBS:
            asked = FIRST_REDOS
            await self._rest(self._reducer.ports.random.random() * REDO_EVERY_S)
        while self._unchecked:
            key = next(iter(self._unchecked))
            asked += (has_asked := self._enforce(key))
            del self._unchecked[key]
            if key in jobs and jobs[key].notes.redos:
                self._unchecked[key] = None
            if self._unchecked and has_asked and asked >= FIRST_REDOS:
                await self._rest(REDO_EVERY_S)
            elif self._unchecked and (checked := checked + 1) >= min(CHECKED_AT_ONCE, len(self._unchecked)):
                checked = 0
                await asyncio.sleep(TICK_S)

    async def _rest(self, rest_s: float) -> None:
        until = self._now() + rest_s
        await asyncio.sleep(HASTY_REDO_EVERY_S)
        while self._hasty_until < self._now() < until:
            await asyncio.sleep(HASTY_REDO_EVERY_S)

    async def _obey(self, partitions: Container[int], must_redo: bool) -> None:
        """A job that is sealed may be closing on a promise that was given before the ruling came."""
        jobs, give_up_at = self._reducer.state.jobs, self._now() + OBEY_S
        own = [job for job in jobs.values() if job.entry and job.spec.task and job.partition in partitions]
        sealed_at = {job.key: job.step for job in own if job.is_sealed}
        if must_redo:
            self._hasty_until = give_up_at + OBEY_S
            self._check(job.key for job in own)

        def is_owed(job: JobReplica) -> bool:
            return must_redo and (bool(job.notes.redos) or job.key in self._unchecked)

        while own := [
            job
            for job in own
            if jobs.get(job.key) is job and (job.step == sealed_at.get(job.key) or is_owed(job))
        ]:
            if self._now() > give_up_at:
                raise Unavailable("some open jobs are yet to be redone")
            await asyncio.sleep(RETRY_S)

    # Ruling

    async def rule(self, worker: str, verdict: Verdict | None, request: bytes, presence: Presence) -> Ruling:
        """Store an operator's ban or clear, unless this request has been. Returns the ruling that holds."""

        def change(stored: Ruling | None) -> Ruling:
            self._rulings.merge([stored] if stored else [])
            return self._rulings.by_operator(worker, verdict, self._wall_ms())

        try:
            stored = await change_ruling(self._store, (worker, None), change, request, presence)
        except Unavailable:
            if not (borrowed := self._borrowed_ledger()):
                raise
            stored = await change_ruling(borrowed, (worker, None), change, request, presence)
        if not stored:
            raise Unavailable(f"the stored ruling on {worker} cannot be read")
        self._learn([stored])
        return self._rulings.latest[worker, None]

    def _borrowed_ledger(self) -> BorrowedLedger | None:
        """From a reducer on another node. A healthy one surely hears the ledger, and any other may."""
        peers = self._peers
        others = (name for name in peers.everyone if node_of(name) != node_of(peers.name))
        if not (live := list(filter(peers.is_live, others))):
            return None
        lenders = [name for name in live if not peers.heartbeats[name].waiting_for] or live
        return BorrowedLedger(peers, self._reducer.ports.random.choice(lenders))

    async def spread(self, ruling: Ruling, *, must_obey: bool = True) -> None:
        """Returns once no job can close against it. The map may be changing, so it tries for a while.

        Unless they `must_obey`, jobs that are closing already are not waited for.
        """
        give_up_at = self._now() + SLOW_TICK_S
        while not await self._tell_all(ruling, must_obey):
            if self._now() > give_up_at:
                raise Unavailable(
                    f"the ruling on {ruling.worker} is stored, but open jobs may not know it yet"
                )
            await asyncio.sleep(TICK_S)

    async def _tell_all(self, ruling: Ruling, must_obey: bool) -> bool:
        """Whether a quorum of one epoch knows it in each partition."""
        peers, partition_map = self._peers, self._reducer.maps.current
        message = _Exchange(self._rulings.digest, [ruling], must_obey)
        message.version = partition_map.version
        message.must_redo = bool(ruling.verdict and ruling.verdict.kind == "banned")
        body, votes = msgspec.msgpack.encode(message), Counter[int]()

        async def tell(reducer: str) -> None:
            with suppress(Unavailable):
                answer = await peers.call_extension(reducer, "verdicts", body, OBEY_S + REFRESH_S)
                votes.update(msgspec.msgpack.decode(answer, type=list[int]))

        await asyncio.gather(*(tell(name) for name in peers.everyone if not peers.is_lost(name)))
        return all(votes[p] >= one.quorum for one, some in partition_map.grouped for p in some)

    def find(self, subject: Subject, verdict: Verdict | None) -> Coroutine[None, None, None]:
        """A scheduler's finding holds at once, and is stored as soon as it can be. Await its `spread`."""
        finding = f"is convicted: {verdict.with_digests().reason}" if verdict else "passed probation"
        logger.warning("worker %s %s", subject[0], finding)
        if not (ruling := self._rulings.by_scheduler(subject, verdict, self._wall_ms())):
            self.on_change()
            return asyncio.sleep(0)
        self._learn([ruling := _as_stored(ruling)])
        self._reducer.tasks.spawn(self._save(ruling))
        return self.spread(ruling, must_obey=False)


def _as_stored(ruling: Ruling) -> Ruling:
    """It outranks the same ruling with names, as an earlier release or its backup has it."""
    return (
        msgspec.structs.replace(ruling, verdict=ruling.verdict.with_digests()) if ruling.verdict else ruling
    )
