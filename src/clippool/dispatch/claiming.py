"""Claims jobs from their replicas for a leader. Claims that are made together share their messages."""

import asyncio
import weakref
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from functools import partial

from clippool.dispatch.adoptions import Adoptions
from clippool.model.draws import ADOPTION_FORMAT
from clippool.model.errors import Conflict, Unavailable
from clippool.model.rollouts import Layout
from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import key_of
from clippool.protocol.draws.answers import page_size
from clippool.protocol.draws.claims import Reading, agree, held_in, joined
from clippool.protocol.messages import (
    Claim,
    Claimed,
    HeldDraws,
    ReadTable,
    Reconcile,
)
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import Entry
from clippool.protocol.timing import CALL_TIMEOUT_S, RETRY_S, TRANSFER_S_PER_SHARD, backoff_s
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve, within

MAX_TRIES = 8
RECONCILE_FROM_TRY = 2
CLAIMED_ROLLOUTS, CLAIMED_JOBS = 500_000, 200  # in one message, which a replica answers in one step
MAX_RUNNERS = 100_000  # beyond which later claims get a new index
CHANGED = "the job changed while its leader read it"


@dataclass
class _Try:
    """Of one job, in one version of the map."""

    entry: Entry
    epoch: int
    done: "asyncio.Future[None]"
    quorum: int = 0
    version: int = 0
    awaited: set[str] = field(default_factory=set)
    promises: dict[str, HeldDraws] = field(default_factory=dict)  # by replica
    outbid_by: int = 0
    is_closed: bool = False

    def hear(self, reducer: str, held: HeldDraws | None) -> None:
        self.awaited.discard(reducer)
        if held and held.outcome == Outcome.TAKEN and held.nonce == self.entry.nonce:
            self.promises[reducer] = held
        elif held:
            self.outbid_by = max(self.outbid_by, held.promised)
            self.is_closed |= held.outcome in (Outcome.TAKEN, Outcome.CLOSED)
        if self.is_closed or self.outbid_by >= self.epoch or not self.awaited or self.has_quorum:
            resolve(self.done)

    @property
    def has_quorum(self) -> bool:
        return len(self.promises) >= self.quorum > 0

    def agreeing(self) -> dict[str, HeldDraws]:
        """The first pages of a quorum that holds one table, if there is one."""
        alike = defaultdict[Hashable, dict[str, HeldDraws]](dict)
        for name, held in self.promises.items():
            alike[_likeness(held)][name] = held
        return next((some for some in alike.values() if len(some) >= self.quorum), {})


def _likeness(held: HeldDraws) -> Hashable:
    return held.outcome, held.nonce, len(held.redos), held.checksum


class Claims:
    def __init__(self, reducer: Reducer) -> None:
        self._peers, self._maps, self._quorum = reducer.peers, reducer.maps, reducer.quorum
        self._tasks, self._unsent = reducer.tasks, list[_Try]()
        self._amendments, self._adoptions = reducer.state.amendments, Adoptions(reducer)
        self._runners = weakref.ref(RunnerIndex())  # it lasts while any job that has it is being loaded
        self._first_epoch = 1  # no job has refused it. Otherwise each would take a trip to learn its own

    async def claim(self, entry: Entry) -> tuple[int, Reading]:
        """The epoch that a quorum has adopted, and its table. Replicas that differ must copy first."""
        key, epoch, loop = key_of(entry.id), self._first_epoch, asyncio.get_running_loop()
        timeout_s = CALL_TIMEOUT_S + TRANSFER_S_PER_SHARD * Layout.of(entry.spec).rollouts
        for tries in range(1, MAX_TRIES + 1):
            reducers, one = self._quorum.placement(key).reducers, _Try(entry, epoch, loop.create_future())
            if not self._unsent:
                self._tasks.spawn(self._send())
            self._unsent.append(one)
            await within(timeout_s, one.done)
            # A deleted job is open again if only an old disk is left of it, until its replicas cancel it.
            if one.is_closed or self._amendments.is_deleted(key, entry):
                raise Conflict(f"job {entry.id!r} has closed")
            if (reading := await self._read(one)) and await self._is_adopted(one):
                return epoch, reading
            if one.has_quorum or tries >= RECONCILE_FROM_TRY:
                self._peers.tell_each((name, Reconcile([key], one.has_quorum)) for name in reducers)
            if tries > 1 or one.outbid_by < epoch:  # a first try only learns the last leader's epoch
                await asyncio.sleep(backoff_s(tries))
            epoch = max(epoch, one.outbid_by) + 1
            self._first_epoch = max(self._first_epoch, one.outbid_by + 1)
        raise self._quorum.unavailable(key)

    async def _read(self, one: _Try) -> Reading | None:
        if one.has_quorum and one.awaited and not one.agreeing():
            await asyncio.sleep(RETRY_S)  # the last answer may agree with one of them
        held = [await self._all_pages(one, *pair) for pair in one.agreeing().items()]
        return Reading(one.entry, held) if held and agree(held) else None

    async def _is_adopted(self, one: _Try) -> bool:
        held = list(one.agreeing().values())
        if self._maps.current.known_format < ADOPTION_FORMAT and not any(each.adopted for each in held):
            return True  # until the upgrade ends, when its next write is refused, and it claims again
        adopted = max(each.era for each in held) << 32 | one.epoch
        return await self._adoptions.adopt(
            ReadTable(key_of(one.entry.id), held[0].nonce, held[0].checksum, adopted)
        )

    async def _send(self) -> None:
        unsent, self._unsent, partition_map = self._unsent, [], self._maps.current
        groups, sizes = defaultdict[str, list[dict[int, _Try]]](lambda: [{}]), defaultdict[str, int](int)
        for one in unsent:
            placement = partition_map.placement_of(key := key_of(one.entry.id))
            one.quorum, one.version, one.awaited = (
                placement.quorum,
                partition_map.version,
                set(placement.reducers),
            )
            for name in placement.reducers:
                last = groups[name][-1]
                if sizes[name] > CLAIMED_ROLLOUTS or len(last) >= CLAIMED_JOBS or key in last:
                    groups[name].append({})
                    sizes[name] = 0
                groups[name][-1][key] = one
                sizes[name] += min(Layout.of(one.entry.spec).rollouts, page_size())
        if (runners := self._runners()) is None or len(runners) > MAX_RUNNERS:
            self._runners = weakref.ref(runners := RunnerIndex())
        for name in sorted(groups, key=self._peers.name.__eq__):
            for group in groups[name]:
                claim = Claim(partition_map.version, {key: one.epoch for key, one in group.items()})
                self._peers.ask(name, claim, partial(_hear, group, runners, name))

    async def _all_pages(self, one: _Try, reducer: str, first: HeldDraws) -> HeldDraws:
        key, pages, runners = key_of(one.entry.id), [first], RunnerIndex.of(first.others.runners)
        while pages[-1].next:
            answer = await self._peers.call(reducer, Claim(one.version, {key: one.epoch}, pages[-1].next))
            page = held_in(answer, [key], runners).get(key) if isinstance(answer, Claimed) else None
            if not page or _likeness(page) != _likeness(first):
                raise Unavailable(CHANGED)
            pages.append(page)
        return joined(pages)


def _hear(tries: dict[int, _Try], runners: RunnerIndex, reducer: str, answer: object) -> None:
    keys = [key for key, one in tries.items() if not (one.done.done() and one.agreeing())]
    held = held_in(answer, keys, runners) if isinstance(answer, Claimed) else {}
    for key in keys:
        tries[key].hear(reducer, held.get(key))
