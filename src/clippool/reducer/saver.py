"""Saving reports: gather what many workers sent, stamp it once, and send one frame to each replica.

A `Flight` is one such gathering. Nearly always two replicas of each job vote at once, and every request is
answered together. Any other job is set aside and seen through alone, and holds up only its own requests.
"""

import asyncio
import math
import sys
from collections import deque
from collections.abc import Iterable
from functools import lru_cache, partial

from msgspec.structs import replace

from clippool.ledger.jobs import Standing
from clippool.ledger.records import Closed, Entry
from clippool.model.errors import Overloaded, Unavailable
from clippool.model.job import Failure
from clippool.model.ranges import Ranges
from clippool.model.report import Refusal, all_or_nothing, packed
from clippool.model.rows import REPORT
from clippool.reducer.directory import Directory
from clippool.reducer.flight import Done, Flight, JobSet, Request, Route, Share, places_in
from clippool.reducer.messages import Append, Message, Note, Votes
from clippool.reducer.narrow import narrow
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.refusals import jobs_in, refusals, takes_all
from clippool.reducer.table import keep_valid, limits_of, squeeze
from clippool.reducer.tasks import Tasks, resolve

FULL_FLIGHT_BYTES = 2 * 2**20  # a larger one would hold up the heartbeats behind it
MAX_BACKLOG_BYTES = 64 * 2**20
REQUEST_OVERHEAD_BYTES = 512
PATIENCE_S = 0.25
RESEND_EVERY_PATIENCES = 8  # to a replica that has not answered; sooner would add to a busy one's load
MAX_PATIENCES = 32
FEW_JOBS = 2  # when more than this are unsaved, they are sent again together
CLOSING_WAIT_S = 1.0
SAVE_TIMEOUT_S = 3.0
FIRST_RETRY_S = 0.01
MAX_SHARED_ROUTES = 4096

# A flight costs about the same however few reports it carries. So each one draws on an allowance of time:
# a burst goes out at once, and a steady trickle is gathered for up to `MAX_PAUSE_S`. A flight draws more for
# each *strand*, a worker with a job of its own: a lone worker gains nothing by waiting, nor does a job's end.
MIN_PAUSE_S, MAX_PAUSE_S = 0.001, 0.035
PAUSE_S_PER_FRAME, PAUSE_S_PER_STRAND = 0.001, 0.0005
ALLOWANCE_S = 0.2

# A crowd of workers that report on one job at once is most likely ending its map phase. Their receipts cost
# as much as their reports did, and a team is waiting for the result, so the receipts give way to it.
# A crowd that keeps coming is only a busy job, so it is held for one wave in each `WAVE_EVERY_S`.
CROWD_REQUESTS, CROWD_JOBS, CROWD_WAITS_S = 4, 2, 0.015
WAVE_S, WAVE_EVERY_S = 0.05, 2.0


_shared_route = lru_cache(MAX_SHARED_ROUTES)(Route)  # a few that jobs share stay in the processor's cache


class Saver:
    def __init__(self, directory: Directory, peers: Peers, clock: Clock, tasks: Tasks) -> None:
        self.backlog_bytes = 0
        self.reports_received = 0
        self.reports_refused = 0
        self._directory, self._peers, self._clock, self._tasks = directory, peers, clock, tasks
        self._loop = asyncio.get_running_loop()
        self._queues: tuple[deque[Request], deque[Request]] = deque(), deque()
        self._routes: dict[int, Route] = {}
        self._wave_at: dict[int, float] = {}  # by open job
        self._next_stamp = 1
        self._next_flush_at = self._paid_until = -math.inf
        directory.on_entry.append(self._add_route)
        directory.on_closed.append(self._drop_route)

    def _add_route(self, key: int, entry: Entry) -> None:
        reducers = tuple(sorted(map(sys.intern, entry.reducers)))
        self._routes[key] = _shared_route(reducers, limits_of(entry.spec), bool(entry.spec.task))

    def _drop_route(self, key: int, _closed: Closed) -> None:
        self._routes.pop(key, None)
        self._wave_at.pop(key, None)

    def submit(self, worker: str, rows: bytes, done: Done, assigned: bool = False) -> None:
        """Save packed reports. `assigned`: their tickets have been checked."""
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            done(Overloaded("too many reports are waiting to be saved"))
            return
        self.backlog_bytes += len(rows) + REQUEST_OVERHEAD_BYTES
        queue = self._queues[assigned]
        if not queue:
            self._flush_in_turn(assigned)
        queue.append(Request(worker, rows, done))

    async def save(self, worker: str, rows: bytes, assigned: bool = False) -> list[Refusal]:
        future = self._loop.create_future()
        self.submit(worker, rows, partial(resolve, future), assigned)
        return _refusals_in(all_or_nothing(await future))

    def submit_records(
        self, worker: str, records: bytes, metrics: tuple[str, ...], done: Done, assigned: bool = False
    ) -> None:
        """Save reports of version 2. Those whose job has no quorum are refused as `unavailable`."""
        if metrics:
            count = len(records) // packed(len(metrics)).size
            done([Refusal(at, "invalid", "metrics: the job has one unnamed metric") for at in range(count)])
            return
        rows, indexes, unfit = narrow(records, self._peers.all_know(2))

        def merge(outcome: list[Refusal] | Unavailable) -> None:
            if isinstance(outcome, list):
                outcome = unfit + [replace(one, index=int(indexes[one.index])) for one in outcome]
                outcome.sort(key=lambda refusal: refusal.index)
            done(outcome)

        self.submit(worker, rows, merge if unfit else done, assigned)

    async def save_records(
        self, worker: str, records: bytes, metrics: tuple[str, ...] = (), assigned: bool = False
    ) -> list[Refusal]:
        future = self._loop.create_future()
        self.submit_records(worker, records, metrics, partial(resolve, future), assigned)
        return _refusals_in(await future)

    async def note(
        self,
        key: int,
        *,
        map_ended: bool = False,
        inherited: bool = False,
        failures: list[Failure] | None = None,
        expect: int | Ranges | None = None,
    ) -> None:
        await self.replicate(key, Note(key, map_ended, inherited, failures or [], expect))

    def stamp(self, reports: int) -> int:
        """Reserve a stamp for each report. They never go back within a process, whatever the clock does."""
        first = max(self._clock.wall_ns(), self._next_stamp)
        self._next_stamp = first + reports
        return first

    async def replicate(self, key: int, message: Message) -> Standing:
        """Repeat a message about one job until two replicas have it on disk, or the job is not open."""
        give_up_at, delay_s = self._clock.now() + SAVE_TIMEOUT_S, FIRST_RETRY_S
        while isinstance(entry := await self._directory.find(key), Entry):
            if await self._peers.poll(entry.reducers, message).quorum(lambda answer: answer.votes[0]):
                break
            if self._clock.now() > give_up_at:
                raise _no_quorum(entry)
            await self._directory.wait_closed(key, delay_s)
            if (delay_s := min(2 * delay_s, PATIENCE_S)) > 8 * FIRST_RETRY_S:
                self._directory.look_up_soon(key)
        return entry

    def _flush_in_turn(self, assigned: bool) -> None:
        self._loop.call_later(self._next_flush_at - self._clock.now(), self._flush, assigned)

    def _flush(self, assigned: bool) -> None:
        queue, requests, size = self._queues[assigned], [], 0
        while queue and size < FULL_FLIGHT_BYTES:
            requests.append(request := queue.popleft())
            size += len(request.rows)
        is_more = bool(queue)
        self.reports_received += (count := size // REPORT.itemsize)
        flight = Flight(requests, assigned, self.stamp(count))
        shares = flight.deal(self._routes)
        strangers: dict[int, bytes] = {}
        for key in flight.undealt():
            if key in self._routes or key in self._directory.closed:
                self._set_aside(flight, key)
            else:
                strangers[key] = flight.runs[key]
        if strangers:
            flight.aside |= dict.fromkeys(strangers, self._loop.create_future())
            self._tasks.spawn(self._identify(flight, strangers))
        strands = min(len(requests), flight.unsaved.bit_count())
        self._send(flight, shares, 0)
        self._pace(len(shares), strands)
        if is_more:
            self._flush_in_turn(assigned)

    def _send(self, flight: Flight, shares: dict[str, Share], patiences: int) -> None:
        """Send their shares to those of the replicas that owe no answer."""
        if not flight.unsaved:
            self._land(flight)
            return
        flight.timer = self._loop.call_later(PATIENCE_S, self._on_overdue, flight, patiences + 1)
        for reducer in sorted(shares, key=self._peers.name.__eq__):  # its own share comes last
            if flight.unsaved and reducer not in flight.awaited:
                flight.awaited.add(reducer)
                append, jobs = shares[reducer]
                self._peers.ask(reducer, append, partial(self._on_votes, flight, reducer, jobs))

    def _pace(self, frames: int, strands: int) -> None:
        now = self._clock.now()
        cost_s = frames * PAUSE_S_PER_FRAME + strands * PAUSE_S_PER_STRAND
        self._paid_until = min(max(self._paid_until, now - ALLOWANCE_S), now) + min(cost_s, MAX_PAUSE_S)
        self._next_flush_at = max(self._paid_until, now + MIN_PAUSE_S)

    def _on_votes(self, flight: Flight, reducer: str, jobs: JobSet, answer: Votes | None) -> None:
        if not flight.unsaved:
            return
        flight.awaited.discard(reducer)
        if sealed := answer and flight.count_votes(reducer, jobs, answer.votes):
            for key in flight.give_up(sealed):
                self._set_aside(flight, key, is_closing=True)
        if flight.unsaved.bit_count() <= FEW_JOBS and not flight.awaited:
            for key in flight.give_up(flight.unsaved):
                self._set_aside(flight, key)
        if not flight.unsaved:
            self._land(flight)

    def _on_overdue(self, flight: Flight, patiences: int) -> None:
        are_few, routes = flight.unsaved.bit_count() <= FEW_JOBS, {}
        for place in places_in(flight.unsaved).tolist():
            key = flight.keys[place]
            if are_few or not (entry := self._directory.open.get(key)):
                self._set_aside(flight, key)
            elif patiences == MAX_PATIENCES:
                flight.troubled[key] = _no_quorum(entry)
            else:
                silent = (name for name in entry.reducers if not flight.has_vote(place, name, entry.epoch))
                routes[key] = self._routes[key]._replace(reducers=tuple(silent))
                continue
            flight.give_up(1 << place)
        if patiences % RESEND_EVERY_PATIENCES == 0:
            flight.awaited.clear()
        self._send(flight, flight.deal(routes), patiences)

    def _set_aside(self, flight: Flight, key: int, is_closing: bool = False) -> None:
        if closed := self._directory.closed.get(key):
            _note_fate(flight, key, flight.runs[key], closed)
        else:
            flight.aside[key] = self._loop.create_future()
            self._tasks.spawn(self._see_through(flight, key, flight.runs[key], is_closing))

    async def _identify(self, flight: Flight, runs: dict[int, bytes]) -> None:
        """Jobs that this process has not heard of. A fleet may report to thousands that do not exist."""
        identified = flight.aside[next(iter(runs))]
        found = await self._directory.look_up_in_turn(runs)
        for key, run in runs.items():
            job = found if isinstance(found, Unavailable) else found[key]
            if isinstance(job, Entry):
                flight.aside[key] = self._loop.create_future()
                self._tasks.spawn(self._see_through(flight, key, run, is_closing=False))
            else:
                flight.troubled[key] = job
                del flight.aside[key]
        resolve(identified)

    async def _see_through(self, flight: Flight, key: int, run: bytes, is_closing: bool) -> None:
        try:
            if is_closing:
                await self._directory.wait_closed(key, CLOSING_WAIT_S)
            job = await self._directory.find(key)
            if isinstance(job, Entry) and (flight.assigned or not job.spec.task):
                valid = squeeze(keep_valid(run, limits_of(job.spec)))
                append = Append(flight.stamp, [key], [valid], flight.names)
                job = await self.replicate(key, append) if valid else job
            _note_fate(flight, key, run, job)
        except Unavailable as error:
            flight.troubled[key] = error
        resolve(flight.aside.pop(key))

    def _land(self, flight: Flight) -> None:
        """Every job is saved or set aside."""
        if flight.timer:
            flight.timer.cancel()
        is_crowd = len(flight.requests) >= CROWD_REQUESTS and len(flight.keys) <= CROWD_JOBS
        if is_crowd and any(map(self._is_in_wave, flight.keys)):
            self._loop.call_later(CROWD_WAITS_S, self._answer_all, flight, flight.let_go())
        else:
            self._answer_all(flight, flight.let_go())

    def _is_in_wave(self, key: int) -> bool:
        if key not in self._routes:
            return False
        now = self._clock.now()
        if now - self._wave_at.get(key, -math.inf) > WAVE_EVERY_S:
            self._wave_at[key] = now
        return now - self._wave_at[key] < WAVE_S

    def _answer_all(self, flight: Flight, requests: list[Request]) -> None:
        unusual = {*flight.aside, *flight.troubled}
        for request in requests:
            if unusual and (keys := unusual.intersection(jobs_in(request.rows))):
                self._tasks.spawn(self._answer_alone(flight, request, sorted(keys)))
            else:
                self._answer(request, [])

    async def _answer_alone(self, flight: Flight, request: Request, keys: Iterable[int]) -> None:
        jobs: dict[int, Standing | Unavailable] = {}
        for key in keys:
            while key in flight.aside:
                await flight.aside[key]
            if key in flight.troubled:
                jobs[key] = flight.troubled[key]
        refused = list(refusals(request.rows, jobs, flight.assigned)) if jobs else []
        self.reports_refused += len(refused)
        self._answer(request, refused)

    def _answer(self, request: Request, outcome: list[Refusal] | Unavailable) -> None:
        self.backlog_bytes -= len(request.rows) + REQUEST_OVERHEAD_BYTES
        request.done(outcome)


def _refusals_in(outcome: list[Refusal] | Unavailable) -> list[Refusal]:
    if isinstance(outcome, Unavailable):
        raise outcome
    return outcome


def _no_quorum(entry: Entry) -> Unavailable:
    return Unavailable(f"fewer than two replicas of job {entry.id} can save now")


def _note_fate(flight: Flight, key: int, run: bytes, job: Standing) -> None:
    if not takes_all(job, run, flight.assigned):
        flight.troubled[key] = job
