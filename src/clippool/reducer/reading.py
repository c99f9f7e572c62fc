"""What a team can read of its jobs: progress, provisional figures, one shard's story, and listings."""

import asyncio
import heapq
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.model.coverage import metric_coverages
from clippool.model.errors import Conflict, Expired, NotFound, Unavailable
from clippool.model.job import Job, JobPage, JobSummary, Progress
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, key_of
from clippool.model.views import Explanation, Peek
from clippool.protocol import costs, stories
from clippool.protocol.closing import waiting_for
from clippool.protocol.comparing import from_bitmap
from clippool.protocol.job import headline_column
from clippool.protocol.messages import Find, Found, JobState
from clippool.protocol.notes import add_up
from clippool.protocol.outcome import pool_reports, redone, running, summary_of
from clippool.protocol.tables import merged
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.protocol.values import Closed, Entry, Listed, Reports, Search
from clippool.reducer.jobs import Jobs, check_shard
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Offload

MAX_INLINE_SHARDS = 100_000  # of a job whose progress is worked out on the event loop

Fleet = tuple[int | None, list[str]]  # the live workers that may run a job, and the slow ones


async def _no_fleet(job_id: str, spec: Spec) -> Fleet:
    return None, []


def reports_in(states: list[JobState]) -> Reports:
    return merged([one.reports for one in states if one.reports]) or Reports()


class JobReader:
    def __init__(self, jobs: Jobs, maps: Maps, peers: Peers, offload: Offload) -> None:
        self._jobs, self._maps, self._peers, self._offload = jobs, maps, peers, offload
        self.fleet: Callable[[str, Spec], Awaitable[Fleet]] = _no_fleet

    async def read(self, job_id: str, wait_s: float = 0) -> Job | Closed:
        found = (await self._jobs.wait(job_id, wait_s) if wait_s else None) or await self._jobs.find(job_id)
        if isinstance(found, Closed):
            return found
        fleet = await self.fleet(job_id, found.spec) if found.spec.task else (None, [])
        answer = await self._jobs.look(key_of(job_id), "progress")
        if isinstance(answer, Closed):
            return answer
        work = partial(with_progress, found, answer, fleet)
        return await self._offload(work) if found.spec.shards > MAX_INLINE_SHARDS else work()

    async def with_reports(self, job_id: str) -> Closed:
        """A job whose counted reports can be had."""
        found = await self._jobs.find(job_id)
        closed = found if isinstance(found, Closed) else await self._jobs.look(key_of(job_id), "count")
        if not isinstance(closed, Closed):
            raise Conflict(f"job {job_id} is still running; its counted reports are fixed when it closes")
        self._jobs.check_kept(closed)
        return closed

    async def peek(self, job_id: str) -> Peek:
        spec = (await self._jobs.find(job_id)).spec
        answer = await self._jobs.look(key_of(job_id), "reports")
        if isinstance(answer, Closed):
            raise Conflict(f"job {job_id} is closed: read its result")
        reports, age_s = reports_in(answer), max(one.age_s for one in answer)
        return await self._offload(
            costs.pooling_work(spec, len(reports.array), _peek, job_id, spec, reports, age_s)
        )

    async def explain(self, job_id: str, shard: int) -> Explanation:
        spec = (await self._jobs.find(job_id)).spec
        check_shard(spec, shard)
        answer = await self._jobs.look(key_of(job_id), "reports", shard)
        if isinstance(answer, Closed):
            result = answer.job.result
            was_sealed = result and (shard in result.counted or shard in result.unused)
            fetch = self._jobs.counted if was_sealed else self._jobs.late
            reports = Reports()
            with suppress(Expired):
                reports = await fetch(answer)
            return stories.explain_closed(answer.job, shard, reports)
        failures = add_up([one.note for one in answer]).failures
        return stories.explain_open(
            job_id, spec, shard, reports_in(answer), failures, redone(answer[0].redos)
        )

    async def page(self, search: Search) -> JobPage:
        """Every partition is heard from by a quorum, or the page says that it is partial."""
        partition_map = self._maps.current
        if not partition_map.version:
            raise Unavailable("this node is waiting for the partition map")
        holders = sorted({name for placement in partition_map.placements for name in placement.reducers})
        poll = self._peers.poll(holders, Find(partition_map.version, replace(search, limit=search.limit + 1)))
        found: dict[tuple[int, int], Listed] = {}
        heard = Counter[int]()

        def is_whole() -> bool:
            return all(
                heard[p] >= placement.quorum for placement, some in partition_map.grouped for p in some
            )

        def is_worth_waiting() -> bool:
            return poll.has_time() and not is_whole() and not all(map(self._peers.is_lost, poll.awaited))

        while await poll.wait(0) or is_worth_waiting():
            if await poll.wait(FAILURE_TIMEOUT_S) and isinstance(answer := await anext(poll), Found):
                heard.update(answer.partitions)
                for listed in answer.jobs:
                    place = listed.accepted_ms, listed.key
                    if place not in found or _summary(found[place]).status == "running":
                        found[place] = listed
        if not heard:
            raise Unavailable("no replica can list its jobs now")
        newest = [found[place] for place in heapq.nlargest(search.limit + 1, found)]
        shown = newest[: search.limit]
        current = await asyncio.gather(*map(self._current, shown))
        jobs = [job for job, _ in current if job and search.status in (None, job.status)]
        cursor = f"{shown[-1].accepted_ms:012x}{shown[-1].key:016x}" if len(newest) > len(shown) else None
        return JobPage(jobs, cursor, partial=not is_whole() or not all(is_sure for _, is_sure in current))

    async def _current(self, listed: Listed) -> tuple[JobSummary | None, bool]:
        """One replica's word that a job is running is not enough: its submit may have lost."""
        summary = _summary(listed)
        if summary.status != "running":
            return summary, True
        try:
            answer = await self._jobs.look(listed.key, "count")
            decided = answer if isinstance(answer, Closed) else await self._jobs.find(summary.id)
        except NotFound:
            return None, True
        except Unavailable:
            return None, False
        if decided.accepted_ms != listed.accepted_ms:
            return None, True
        if isinstance(decided, Closed):
            return decided.summary, True
        count = 0 if isinstance(answer, Closed) else max(one.count for one in answer)
        return replace(summary_of(running(decided)), coverage=count / decided.spec.shards), True


def _peek(job_id: str, spec: Spec, reports: Reports, age_s: float) -> Peek:
    return stories.peek(job_id, spec, pool_reports(spec, reports), age_s)


def _summary(listed: Listed) -> JobSummary:
    return msgspec.json.decode(listed.summary_json, type=JobSummary)


def with_progress(entry: Entry, states: list[JobState], fleet: Fleet = (None, [])) -> Job:
    """By a quorum, which between them hold every saved report. A new job needs none."""
    spec, counted, short = entry.spec, ShardSet(), ShardSet()
    note, first = add_up([one.note for one in states]), headline_column(spec)
    lost = [0.0] * (len(spec.metric_names) or 1)  # by metric: the share of the job that `short` lacks
    if states:
        seen = np.logical_or.reduce([from_bitmap(one.seen, spec.shards) for one in states])
        counted, rows = ShardSet.of_sorted(seen.nonzero()[0]), reports_in(states).array
        if len(rows):
            short = ShardSet.of_sorted(rows["shard"])
            scored = metric_coverages(rows["values"][:, :, 2], rows["unscored"], spec.shards, first)
            lost = [len(rows) / spec.shards - share for share in scored]
    count = len(counted)
    shares = [count / spec.shards - share for share in lost]
    progress = Progress(
        coverage=count / spec.shards,
        counted=counted,
        missing=counted.complement(spec.shards),
        map_ended=note.map_ended,
        failures=[failure for failure in note.failures if failure.shard not in counted],
        slow_workers=fleet[1],
        workers=fleet[0],
        rollout_coverage=shares[first],
        short=short,
        generation=len(redone(states[0].redos)) if states else 0,
        waiting_for=waiting_for(spec, count, shares, note.map_ended, fleet[0]),
    )
    return replace(running(entry), progress=progress)
