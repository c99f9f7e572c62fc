"""Claims jobs from their replicas for a leader. Claims that are made together share their messages."""

import asyncio
import weakref
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import Draws
from clippool.model.errors import Conflict, Unavailable
from clippool.model.rollouts import Layout
from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import key_of
from clippool.protocol.draws.answers import page_size
from clippool.protocol.draws.backlog import bared
from clippool.protocol.draws.batches import Outcome
from clippool.protocol.draws.claims import Reading, held_in, joined
from clippool.protocol.messages import Claim, Claimed, GetDraws, GotDraws, HeldDraws, Reconcile, Written
from clippool.protocol.reports.values import Closed, Entry
from clippool.protocol.timing import CALL_TIMEOUT_S, TRANSFER_S_PER_SHARD, backoff_s
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve, within

MAX_TRIES = 8
RECONCILE_FROM_TRY = 2
CLAIMED_ROLLOUTS, CLAIMED_JOBS = 500_000, 200  # in one message, which a replica answers in one step
FETCHED_ROLLOUTS = 10_000  # likewise
MAX_RUNNERS = 100_000  # beyond which later claims get a new index
CHANGED = "the job changed while its leader read it"
_NO_ROOM = bytes([Outcome.NO_ROOM])


@dataclass
class _Try:
    """Of one job, in one version of the map."""

    entry: Entry
    epoch: int
    done: "asyncio.Future[None]"
    quorum: int = 0
    version: int = 0
    awaited: set[str] = field(default_factory=set)
    promises: dict[int, dict[str, HeldDraws]] = field(default_factory=dict)  # by generation and replica
    outbid_by: int = 0
    is_closed: bool = False

    def hear(self, reducer: str, held: HeldDraws | None) -> None:
        self.awaited.discard(reducer)
        if held and held.outcome == Outcome.TAKEN and held.nonce == self.entry.nonce:
            self.promises.setdefault(len(held.redos), {})[reducer] = held
        elif held:
            self.outbid_by = max(self.outbid_by, held.promised)
            self.is_closed |= held.outcome in (Outcome.TAKEN, Outcome.CLOSED)
        if self.is_closed or self.outbid_by >= self.epoch or not self.awaited or self.agreeing():
            resolve(self.done)

    def agreeing(self) -> dict[str, HeldDraws]:
        return next((some for some in self.promises.values() if len(some) >= self.quorum), {})


class Claims:
    def __init__(self, reducer: Reducer) -> None:
        self._peers, self._maps, self._quorum = reducer.peers, reducer.maps, reducer.quorum
        self._tasks, self._unsent = reducer.tasks, list[_Try]()
        self._amendments = reducer.state.amendments
        self._runners = weakref.ref(RunnerIndex())  # it lasts while any job that has it is being loaded
        self._first_epoch = 1  # no job has refused it. Otherwise each would take a trip to learn its own

    async def claim(self, entry: Entry) -> tuple[int, Reading]:
        """The epoch that a quorum has promised, and what it held. All of that is then on a quorum."""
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
            if held := dict(one.agreeing()):
                reading = Reading(entry, epoch, [await self._all_pages(one, *pair) for pair in held.items()])
                await self._write_back(key, reading, list(held))
                return epoch, reading
            if tries >= RECONCILE_FROM_TRY:
                self._peers.tell_each((name, Reconcile([key])) for name in reducers)
            if tries > 1 or one.outbid_by < epoch:  # a first try only learns the last leader's epoch
                await asyncio.sleep(backoff_s(tries))
            epoch = max(epoch, one.outbid_by) + 1
            self._first_epoch = max(self._first_epoch, one.outbid_by + 1)
        raise self._quorum.unavailable(key)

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
            if not page or (page.outcome, page.nonce, page.redos) != (
                Outcome.TAKEN,
                first.nonce,
                first.redos,
            ):
                raise Unavailable(CHANGED)
            pages.append(page)
        return joined(pages)

    async def _write_back(self, key: int, reading: Reading, reducers: list[str]) -> None:
        unsure = reading.unsure()
        if reading.unsure_meters and not any(map(len, unsure)):
            await self._save(key, reading, Draws())
        for name, rollouts in zip(reducers, unsure, strict=True):
            while len(rollouts):
                asked = GetDraws(self._maps.current.version, key, rollouts[:FETCHED_ROLLOUTS].tobytes())
                if not isinstance(got := await self._peers.call(name, asked), GotDraws):
                    raise self._quorum.unavailable(key)
                reading.note_fetched(got.draws.array)
                await self._save(key, reading, got.draws)
                rollouts = rollouts[got.rollouts :]

    async def _save(self, key: int, reading: Reading, draws: Draws) -> None:
        """Once a replica has no room for their text, any further try goes without it."""

        def outcomes(answer: Written) -> bytes:
            nonlocal draws
            if answer.outcomes == _NO_ROOM:
                rows, text = bared(draws.array, draws.text, np.ones(draws.count, bool))
                draws = replace(draws, rows=rows.tobytes(), text=text)
            return answer.outcomes

        for _ in range(2):
            answers = await self._quorum.ask(key, lambda version: reading.write_of(draws, version), outcomes)
            if isinstance(answers, Closed) or answers[0].outcomes != _NO_ROOM:
                break
        if isinstance(answers, Closed) or answers[0].outcomes != bytes([Outcome.TAKEN]):
            raise Unavailable(CHANGED)


def _hear(tries: dict[int, _Try], runners: RunnerIndex, reducer: str, answer: object) -> None:
    keys = [key for key, one in tries.items() if not one.done.done()]
    held = held_in(answer, keys, runners) if isinstance(answer, Claimed) else {}
    for key in keys:
        tries[key].hear(reducer, held.get(key))
