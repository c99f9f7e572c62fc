"""How a replica answers requests other than votes: submits, watches, stored reports and listings."""

import asyncio
import heapq
from contextlib import suppress

from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.protocol.admission.pacing import Admission
from clippool.protocol.consensus.state import State
from clippool.protocol.job.outcome import running, summary_of
from clippool.protocol.job.search import counted_among, listed_closed, matches_closed, matches_open
from clippool.protocol.messages import (
    Busy,
    Decide,
    Fenced,
    Fetch,
    Fetched,
    Find,
    Found,
    Nothing,
    Submit,
    Watch,
)
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports import values
from clippool.protocol.reports.values import Closed, Decision, Entry, Listed, Reports, Unreadable
from clippool.protocol.timing import SLOW_TICK_S
from clippool.reducer.driver import Driver
from clippool.reducer.late import LateReads
from clippool.reducer.peers import FORGET_CALL_AFTER_S, Peers, Reply
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import SWEPT_JOBS


def counted_in_memory(state: State, key: int) -> Reports | None:
    """A closed job's counted reports, until they are archived."""
    reports = unarchived.reports if (unarchived := state.unarchived.get(key)) else None
    return reports if reports and not reports.is_empty else None


class Answers:
    def __init__(
        self, driver: Driver, admission: Admission, late: LateReads, peers: Peers, ports: Ports
    ) -> None:
        self._driver, self._replica, self._state = driver, driver.replica, driver.replica.state
        self._admission, self._late, self._peers = admission, late, peers
        self._archive, self._now, self._offload = ports.archive, ports.clock.now, ports.offload
        # Each has a newer and an older generation. The older is dropped once its watchers have asked again,
        # or its submitters have forgotten their calls.
        self._submitters: tuple[dict[int, list[Reply]], ...] = {}, {}
        self._submitters_since = self._now()
        self._watchers: tuple[dict[int, set[str]], ...] = {}, {}
        self._reads: dict[int, asyncio.Future[Reports | None]] = {}
        self._read_timers: dict[int, asyncio.TimerHandle] = {}
        driver.on_decided.append(self._on_decided)
        driver.on_withdrawn = self._on_withdrawn

    def listen(self) -> None:
        self._peers.handle(Submit, self._on_submit)
        self._peers.handle(Watch, self._on_watch)
        self._peers.answer(Fetch, self._on_fetch)
        self._peers.answer(Find, self._on_find)

    def forget_old_callers(self) -> None:
        self._watchers = {}, self._watchers[0]
        if self._now() - self._submitters_since > FORGET_CALL_AFTER_S:
            self._submitters, self._submitters_since = ({}, self._submitters[0]), self._now()

    def _on_submit(self, _sender: str, submit: Submit, reply: Reply) -> None:
        key, job = submit.key, self._state.jobs.get(submit.key)
        self._admission.count_refused(submit.refused_work)
        try:
            decided = self._state.closed(key) or (job.entry if job else None)
        except Unreadable:
            reply(Nothing())
            return
        # After `accept-loss`, an old disk may have a job as open whose result is in a backup.
        value = submit.proposal.value
        is_its_result = (
            isinstance(decided, Entry) and isinstance(value, Closed) and value.is_result_of(decided)
        )
        if decided and not is_its_result:
            reply(Decide(key, 0, decided))
        elif not self._replica.votes_on(key, submit.version) or self._replica.stays_out_of(key):
            reply(Nothing())
        elif fenced := self._driver.refused_ids.answer_to(submit):
            reply(fenced)
        elif not job and not self._driver.proposer.may_make(key) and (busy := self._refusal(submit)):
            if isinstance(submit.proposal.value, Entry):
                self._driver.refused_ids.fence(key, submit.proposal.value.stamp_ms)
            reply(busy)
        else:
            self._submitters[0].setdefault(key, []).append(reply)
            self._driver.proposer.submit(key, submit.proposal, self._now())
            self._driver.flush_soon()

    def _refusal(self, submit: Submit) -> Busy | None:
        if not isinstance(value := submit.proposal.value, Entry):
            return None
        placement, heartbeats = self._replica.map.placement_of(submit.key), self._peers.heartbeats
        shortages = [
            why
            for name in placement.reducers
            if self._peers.is_live(name) and (why := heartbeats[name].short_of)
        ]
        is_short = len(placement.reducers) - len(shortages) < placement.quorum
        short_of = shortages[0] if is_short else None
        # Jobs do not wait for a slow reducer, so its speed says nothing of the room for one that reaches it.
        is_paced = not (submit.is_in_doubt or self._peers.is_slow(self._peers.name))
        busy = self._admission.refusal(value.stored, value.owner, short_of, is_paced=is_paced)
        if not busy:
            self._admission.keep_room(submit.key, value.stored)
        return busy

    def _on_withdrawn(self, fenced: Fenced) -> None:
        for submitters in self._submitters:
            for reply in submitters.pop(fenced.key, ()):
                reply(fenced)

    def _on_watch(self, sender: str, watch: Watch, _reply: Reply) -> None:
        for key in watch.keys:
            with suppress(Unreadable):
                if closed := self._state.closed(key):
                    self._driver.fences.attach(decide := Decide(key, 0, closed))
                    self._peers.tell(sender, decide)
                else:
                    self._watchers[0].setdefault(key, set()).add(sender)

    def _on_decided(self, key: int, value: Decision) -> None:
        if isinstance(value, Closed):
            names = {name for watchers in self._watchers for name in watchers.pop(key, ())}
            # Replicas learn the result anyway. Filter them out only now, since a watcher may have lost its
            # slot.
            for watcher in sorted(names.difference(self._replica.map.placement_of(key).reducers)):
                self._peers.tell(watcher, Decide(key, 0, value))
        if isinstance(value, Entry) and not any(key in submitters for submitters in self._submitters):
            self._admission.count(value.spec)
        if isinstance(value, Entry | Closed):
            for submitters in self._submitters:
                for reply in submitters.pop(key, ()):
                    reply(Decide(key, 0, value))

    async def counted(self, key: int) -> Reports | None:
        """The job's counted reports. A large set is cached briefly, so that all its slices take one read."""
        if reports := counted_in_memory(self._state, key):
            is_large = reports.draws.size_bytes > values.SLICE_BYTES
            draws = await self._offload(reports.draws.whole) if is_large else reports.draws.whole()
            return replace(reports, draws=draws) if draws.count else reports
        if key not in self._reads:
            self._reads[key] = asyncio.ensure_future(self._archive.counted(key))
        read, reports = self._reads[key], None
        try:
            return (reports := await asyncio.shield(read))
        finally:
            if timer := self._read_timers.pop(key, None):
                timer.cancel()
            if reports and reports.size_bytes > values.SLICE_BYTES:
                self._read_timers[key] = read.get_loop().call_later(SLOW_TICK_S, self._forget_read, key)
            else:
                self._forget_read(key)

    def _forget_read(self, key: int) -> None:
        self._reads.pop(key, None)
        self._read_timers.pop(key, None)

    async def _on_fetch(self, sender: str, fetch: Fetch) -> Fetched | None:
        key = fetch.key
        with suppress(OSError, Unreadable):
            if not fetch.late:
                if not self._state.closed(key):
                    return None
                if not (reports := await self.counted(key)):
                    # Until it has recovered, a disk that an operator brings back may still have them.
                    return Fetched(None) if self._replica.votes_on(key, self._replica.map.version) else None
                is_small = not fetch.start and reports.size_bytes <= values.SLICE_BYTES
                part = reports if is_small or sender == self._peers.name else reports.piece(fetch.start)
                return Fetched(replace(part, stamps=b""), reports.length)
            return await self._late.answer(sender, fetch)
        return None

    async def _on_find(self, _sender: str, find: Find) -> Found | None:
        search, epochs, amended = find.search, self._replica.epochs, self._state.amendments
        if find.version > self._replica.map.version:
            return None
        partitions = [partition for partition, epoch in enumerate(epochs) if epoch <= find.version]
        listed, entries, counted = list[Listed](), dict[int, Entry](), dict[int, list[int]]()
        for number, key in enumerate(list(self._state.jobs), 1):
            if not number % SWEPT_JOBS:  # a job that closes meanwhile is found below
                await asyncio.sleep(0)
            if not (job := self._state.jobs.get(key)):
                continue
            # A value that this replica has only accepted may be decided, so list it, and the reader will
            # check.
            accepted = job.register.accepted.value if job.register.accepted else None
            if epochs[partition_of(key)] <= find.version:
                if isinstance(accepted, Closed) and matches_closed(search, key, accepted, amended):
                    counted[key] = counted_among(search, accepted.workers)
                    if job.entry:
                        entries[key] = job.entry
                    else:  # from a backup
                        summary = replace(accepted.summary, status="running")
                        listed.append(Listed(accepted.accepted_ms, key, to_json(summary), counted[key]))
                elif isinstance(entry := job.entry or accepted, Entry) and matches_open(
                    search, key, entry, amended
                ):
                    entries[key] = entry
        for key in heapq.nlargest(search.limit, entries, key=lambda key: (entries[key].accepted_ms, key)):
            summary = summary_of(running(entries[key]))
            listed.append(Listed(entries[key].accepted_ms, key, to_json(summary), counted.get(key, [])))
        listed += [
            listed_closed(search, key, one.closed)
            for key, one in self._state.unarchived.items()
            if matches_closed(search, key, one.closed, amended)
        ]
        try:
            stored, unreadable = await self._archive.search(search)
        except OSError:
            return None
        once = {job.key: job for job in listed + stored}  # one that is being archived is in both
        partitions = sorted(set(partitions).difference(map(partition_of, unreadable)))
        return Found(
            heapq.nlargest(search.limit, once.values(), key=lambda job: (job.accepted_ms, job.key)),
            partitions,
        )
