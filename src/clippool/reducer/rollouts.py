"""Saves single rollouts, and reads them back, from any reducer.

The reducer that receives a rollout checks it against its job's spec, and packs it for its cell. From there on
it goes the way of a report.
"""

import asyncio
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache, partial
from itertools import accumulate, compress, repeat
from operator import attrgetter, is_not
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.amendments import why_not_kept
from clippool.model.errors import ClippoolError, Invalid
from clippool.model.provenance import LOST_BY_FORMAT, Provenance, Source, stamped, without_losers
from clippool.model.report import Receipt, Refusal, RefusalCode
from clippool.model.rollouts import (
    CountedRollouts,
    Layout,
    Packer,
    ReportedRollout,
    check_lost,
    why_no_single_rollouts,
)
from clippool.model.rows import Rows
from clippool.model.spec import check_job_id, key_of
from clippool.model.tokens import Caller, may_report, why_not_theirs
from clippool.model.traces import Logs
from clippool.protocol.ingest.validation import NO_SUCH_JOB
from clippool.protocol.job.outcome import folded_at_close
from clippool.protocol.reports import values
from clippool.protocol.reports.failed_draws import logs_in
from clippool.protocol.reports.fold import rows_of_shard
from clippool.protocol.reports.listing import Listing, listing_of
from clippool.protocol.reports.reruns import Failed
from clippool.protocol.reports.uris import tag_of
from clippool.protocol.reports.values import Closed, Entry, Reports
from clippool.reducer.ingest import Ingest
from clippool.reducer.jobs import MAX_INLINE_FOLD_BYTES, Jobs, check_shard, format_of, id_of, owner_of
from clippool.reducer.looking import failed_in, look_at_rollouts, reports_in
from clippool.reducer.outcome_columns import packed_columns
from clippool.reducer.ports import Ports
from clippool.reducer.quorum import Quorum
from clippool.reducer.sharing import SharedReads
from clippool.reducer.tasks import resolve
from clippool.reducer.wide import MAX_JOBS
from clippool.wire.rollouts import outcome_layout
from clippool.wire.stream import Records

MIN_COLUMN_ROLLOUTS = 32  # fewer are quicker to pack one by one
ROLLOUTS_AT_ONCE = 5_000  # that are packed by columns in one turn of the loop
MAX_PACKERS = 30_000
MAX_PAGE_DRAWS = 100_000  # lost ones, past which a page ends early
MAX_INLINE_LOGS = 200  # rollouts, whose traces are read on the event loop
PLANNED_FORMAT = 13  # an earlier release would take an empty pending list for a rollout's own
KEEP_READ_S = 3.0  # for a closed job's next page

Why = tuple[RefusalCode, str]


class _Target(NamedTuple):
    """What packing needs of a job."""

    accepted: tuple[int, int]  # tells it from another job that had its id
    packer: Packer
    metrics: tuple[str, ...]
    format: int


class _Part(NamedTuple):
    """Packed rollouts, of at most `MAX_JOBS` jobs."""

    sources: list[Source]
    rows: bytes
    uris: bytes


class _Saving:
    """One call's rollouts on their way."""

    def __init__(self, ingest: Ingest) -> None:
        self._ingest = ingest
        self.refused, self._conflicting, self._waits = (
            list[Refusal](),
            list[int](),
            list[asyncio.Future[None]](),
        )

    def submit(self, metrics: tuple[str, ...], indexes: Sequence[int], part: _Part) -> None:
        def done(refused: list[Refusal], conflicting: list[int]) -> None:
            self.refused += (Refusal(indexes[one.index], one.code, one.detail) for one in refused)
            self._conflicting += map(indexes.__getitem__, conflicting)
            resolve(wait)

        self._waits.append(wait := asyncio.get_running_loop().create_future())
        self._ingest.submit_rollouts(part.sources, part.rows, metrics, done, False, part.uris)

    async def receipt(self, count: int) -> Receipt:
        for wait in self._waits:
            await wait
        self.refused.sort(key=lambda one: one.index)
        return Receipt(count - len(self.refused), self.refused, sorted(self._conflicting))


class Rollouts:
    def __init__(self, jobs: Jobs, ingest: Ingest, quorum: Quorum, ports: Ports) -> None:
        self._jobs, self._ingest, self._quorum, self._offload = jobs, ingest, quorum, ports.offload
        self._targets: dict[int, _Target] = {}
        self._last_read: dict[bytes, tuple[Reports, asyncio.TimerHandle]] = {}  # by digest. At most one
        self._reads = SharedReads[Reports]()

    # Saving

    async def save(self, rollouts: Sequence[ReportedRollout], caller: Caller | None = None) -> Receipt:
        """Each is on a quorum, unless it is refused. With no `caller`, no token is checked."""
        self._ingest.check_room()
        saving, targets = _Saving(self._ingest), dict[str, _Target | Why]()
        for start in range(0, len(rollouts), MAX_JOBS):
            if start:
                await asyncio.sleep(0)
            part = rollouts[start : start + MAX_JOBS]
            await self._add_targets(targets, sorted({one.job for one in part} - targets.keys()), caller)
            for metrics, packed in _packed(part, start, targets, caller, saving.refused).items():
                indexes, rows, sources, uris = zip(*packed, strict=True)
                saving.submit(metrics, indexes, _Part(list(sources), b"".join(rows), b"".join(uris)))
        return await saving.receipt(len(rollouts))

    async def save_columns(self, message: Records, ids: list[str], caller: Caller) -> Receipt | None:
        """As `save`, for an SDK's rollouts of these jobs. Unless all are plainly valid, it does nothing."""
        outcomes = np.frombuffer(message.rows, outcome_layout(len(message.metrics) or 1))
        if caller.grant or message.are_moved or len(outcomes) < MIN_COLUMN_ROLLOUTS:
            return None
        self._ingest.check_room()
        targets, packers, parts = dict[str, _Target | Why](), dict[int, Packer](), dict[int, _Part]()
        await self._add_targets(targets, ids, caller)
        for job_id, target in targets.items():
            if not isinstance(target, _Target) or target.metrics != message.metrics:
                return None
            packers[key_of(job_id)] = target.packer
        step = MAX_JOBS if len(packers) > MAX_JOBS else ROLLOUTS_AT_ONCE
        for start in range(0, len(outcomes), step):
            if start:
                await asyncio.sleep(0)
            told = by if isinstance(by := message.worker, str) else by[start : start + step]
            if not (part := _packed_at_once(outcomes[start : start + step], told, packers, caller)):
                return None
            parts[start] = part
        saving = _Saving(self._ingest)
        for start, part in parts.items():
            saving.submit(message.metrics, range(start, start + step), part)
        return await saving.receipt(len(outcomes))

    async def _add_targets(
        self, targets: dict[str, _Target | Why], ids: list[str], caller: Caller | None
    ) -> None:
        async def look_up(job_id: str) -> None:
            try:
                found = await self._jobs.rules.get(key_of(check_job_id(job_id)))
                targets[job_id] = self._target(job_id, found, caller)
            except ClippoolError as error:
                targets[job_id] = "invalid" if isinstance(error, Invalid) else "unavailable", str(error)

        for job_id in ids:
            if job_id.isascii() and (known := self._jobs.rules.at_hand(key_of(job_id))):
                targets[job_id] = self._target(job_id, known, caller)
        if unknown := [job_id for job_id in ids if job_id not in targets]:
            await asyncio.gather(*map(look_up, unknown))

    def _target(self, job_id: str, job: Entry | Closed | None, caller: Caller | None) -> _Target | Why:
        if caller and caller.grant and caller.grant.job != job_id:
            return "not_assigned", caller.grant.why_not
        if not job or id_of(job) != job_id:
            return "unknown_job", NO_SUCH_JOB
        if caller and not may_report(caller.team, owner_of(job)):
            return "not_assigned", why_not_theirs(job_id)
        key, accepted = key_of(job_id), (job.accepted_ms, job.nonce)
        if self._jobs.amendments.is_deleted(key, job):
            return "closed", why_not_kept(job_id)
        if (target := self._targets.get(key)) and target.accepted == accepted:
            return target
        if why := why_no_single_rollouts(job.spec, format_of(job)):
            return "invalid", why
        if len(self._targets) >= MAX_PACKERS:
            self._targets.clear()
        target = _Target(accepted, Packer(key, job.spec), job.spec.metric_names, format_of(job))
        self._targets[key] = target
        return target

    # Reading

    async def page(
        self, job_id: str, start: int = 0, limit: int = limits.MAX_PAGE_ROLLOUTS
    ) -> CountedRollouts:
        """The counted rollouts among the `limit` planned ones from the number `start` on."""
        planned = (await self._layout(job_id)).rollouts
        if (end := min(start + limit, planned)) <= start:
            return CountedRollouts([])
        listing, end = await self._listing(job_id, start, end, may_cut=True)
        draws = accumulate(len(listing.lost.get(number, ())) for number in listing.numbers.tolist())
        if listing.lost and (count := bisect_right(list(draws), MAX_PAGE_DRAWS) or 1) < len(listing.rows):
            listing, end = listing._replace(rows=listing.rows[:count]), int(listing.numbers[count])
        counted = await self._offload(listing.counted) if len(listing.rows) > MAX_JOBS else listing.counted()
        return CountedRollouts(counted, end if end < planned else None)

    async def listing(self, job_id: str, first: int = 0, end: int | None = None) -> Listing:
        """The counted rollouts with these numbers, or all, as columns. The job may be open or closed."""
        return (await self._listing(job_id, first, end, may_cut=False))[0]

    async def _listing(
        self, job_id: str, first: int, end: int | None, *, may_cut: bool
    ) -> tuple[Listing, int]:
        reports, failed, end = await self.read(job_id, first, end, may_cut=may_cut)
        work = partial(listing_of, (await self._jobs.find(job_id)).spec, reports, failed, first, end)
        return await self._offload(work) if end - first > MAX_JOBS else work(), end

    async def read(
        self, job_id: str, first: int, end: int | None, *, may_cut: bool
    ) -> tuple[Reports, Failed, int]:
        """At least the rows of these rollouts, the job's failed shards, and where those rollouts end.

        That is sooner only if it `may_cut`, and they are an open job's and many or bulky.
        """
        planned, found = (await self._layout(job_id)).rollouts, await self._jobs.find(job_id)
        key, end = key_of(job_id), planned if end is None else min(end, planned)
        if isinstance(found, Entry):
            end = min(end, first + limits.MAX_PAGE_ROLLOUTS) if may_cut else end
            if not why_no_single_rollouts(found.spec, format_of(found)):
                states, end = await look_at_rollouts(self._quorum, key, first, end, may_cut=may_cut)
            else:
                states = await self._jobs.look(key, "reports")
            if isinstance(states, Closed):
                found = states
            else:
                reports, failed = reports_in(states), failed_in(found, states)
        if isinstance(found, Closed):
            reports, failed = await self._shared_read(found), found.failed
        return reports, failed, end

    async def logs(self, job_id: str, shard: int, start: int = 0) -> Logs:
        """A page of the shard's failed draws, from its row `start` on. The job may be open or closed."""
        check_shard(spec := (found := await self._jobs.find(job_id)).spec, shard)
        if not (spec.task or spec.from_job) or start >= (per_shard := Layout.of(spec).per_shard):
            return Logs()
        first = shard * per_shard + start
        end = first + min(per_shard - start, limits.MAX_PAGE_ROLLOUTS)
        if isinstance(found, Entry):
            states, end = await look_at_rollouts(self._quorum, key_of(job_id), first, end, may_cut=True)
            reports = await self._shared_read(states) if isinstance(states, Closed) else reports_in(states)
        else:
            reports = await self._shared_read(found)

        def work() -> Logs:
            return logs_in(spec, reports.draws.between(first, end), end - shard * per_shard)

        return await self._offload(work) if end - first > MAX_INLINE_LOGS else work()

    async def reports_with(self, closed: Closed, shard: int) -> Reports:
        """As `Jobs.counted`, but it may have only this shard's."""
        if not Layout.of(spec := closed.spec).per_shard:
            return await self._jobs.counted(closed)
        own = rows_of_shard(spec, await self._shared_read(closed), shard)
        work = partial(folded_at_close, closed, own)
        return await self._offload(work) if len(own.rows) > MAX_INLINE_FOLD_BYTES else work()

    async def _shared_read(self, closed: Closed) -> Reports:
        name = key_of(closed.summary.id), closed.digest
        return await self._reads.get(name, partial(self._stored, closed))

    async def _layout(self, job_id: str) -> Layout:
        if why := why_no_single_rollouts(spec := (await self._jobs.find(job_id)).spec):
            raise Invalid(why)
        return Layout.of(spec)

    async def _stored(self, closed: Closed) -> Reports:
        """The last large job to be read is kept for a moment, so that all its pages take one read."""
        self._jobs.check_kept(closed)
        last = self._last_read.get(closed.digest)
        reports = last[0] if last else await self._jobs.stored(closed)
        if reports.size_bytes > values.SLICE_BYTES:
            for _, timer in self._last_read.values():
                timer.cancel()
            self._last_read.clear()
            timer = asyncio.get_running_loop().call_later(KEEP_READ_S, self._last_read.clear)
            self._last_read[closed.digest] = reports, timer
        return reports


def _packed(
    rollouts: Sequence[ReportedRollout],
    start: int,
    targets: dict[str, _Target | Why],
    caller: Caller | None,
    refused: list[Refusal],
) -> dict[tuple[str, ...], list[tuple[int, bytes, Source, bytes]]]:
    """By their jobs' metrics: each one's index, row, source and uri. The others are added to `refused`."""
    packed: dict[tuple[str, ...], list[tuple[int, bytes, Source, bytes]]] = defaultdict(list)
    grant = caller.grant if caller else None
    for index, one in enumerate(rollouts, start):
        if not isinstance(target := targets[one.job], _Target):
            refused.append(Refusal(index, *target))
        elif grant and not grant.covers(key_of(one.job), one.shard):
            refused.append(Refusal(index, "not_assigned", grant.why_not))
        elif one.is_pending and not one.lost and target.format < PLANNED_FORMAT:
            refused.append(Refusal(index, "invalid", "a pending rollout of this job must have lost draws"))
        else:
            source = _source(one, caller)
            if one.lost and (caller or target.format < LOST_BY_FORMAT):
                source = without_losers(source)
            try:
                row = target.packer.pack(one, tag_of(uri := b"" if one.is_pending else one.uri.encode()))
            except Invalid as error:
                refused.append(Refusal(index, "invalid", str(error)))
            else:
                packed[target.metrics].append((index, row, source, uri))
    return packed


def _packed_at_once(
    outcomes: Rows, told: str | Sequence[Provenance], packers: dict[int, Packer], caller: Caller
) -> _Part | None:
    """As `_packed`, or None if that might refuse any. Only one that lost a draw gets a source of its own."""
    if isinstance(told, str):
        told, uris, workers, lost = (), [], [told], []
    else:
        uris = list(map(str.encode, map(attrgetter("uri"), told)))
        workers, lost = (list(map(attrgetter(field), told)) for field in ("worker", "lost"))
    if max(map(len, names := set(workers))) > limits.MAX_WORKER_CHARS:
        return None
    if len(names) == 1 and lost.count(None) == len(lost):
        sources = [_shared_source(workers[0], None, caller.stamp, False)] * len(outcomes)
    else:
        are_told = map(is_not, lost, repeat(None))
        sources = list(map(_shared_source, workers, repeat(None), repeat(caller.stamp), are_told))
    for at in compress(range(len(lost)), lost):
        one = ReportedRollout("", 0, outcomes["rollout"].item(at), worker=told[at].worker, lost=told[at].lost)
        try:
            check_lost(one.lost or ())
        except Invalid:
            return None
        sources[at] = without_losers(_source(one, caller))
    rows = packed_columns(outcomes, uris, packers)
    return _Part(sources, rows, b"".join(uris)) if rows else None


def _source(one: ReportedRollout, caller: Caller | None) -> Source:
    """Pending losses are nobody's, so that no worker's redo hides them."""
    lost = one.lost and tuple(replace(draw, rollout=one.rollout) for draw in one.lost)
    if one.is_pending:
        return Provenance("", lost=lost, dealt_to=None if caller else one.dealt_to)
    worker, team, token, dealt_to = one.worker, one.team, one.token, one.dealt_to
    if caller:
        worker, team, token, dealt_to = (
            caller.grant.worker if caller.grant else worker,
            None,
            caller.stamp,
            None,
        )
    if not (lost or dealt_to):
        return _shared_source(worker, team, token, lost is not None)
    teams = () if team is None else (team,)
    return Provenance(worker, (), token, lost, teams=teams, dealt_to=dealt_to)


@lru_cache(maxsize=65_536)
def _shared_source(worker: str, team: str | None, token: str, lost_none: bool) -> Source:
    if team is None and not lost_none:
        return stamped(worker, token)
    return Provenance(worker, (), token, () if lost_none else None, teams=() if team is None else (team,))
