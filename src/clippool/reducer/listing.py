"""Lists jobs across all partitions, a page at a time."""

import asyncio
import heapq
from collections import Counter

import msgspec
from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.errors import Deleted, NotFound, Unavailable
from clippool.model.job import JobPage, JobSummary
from clippool.protocol.job.outcome import running, summary_of
from clippool.protocol.messages import Find, Found
from clippool.protocol.reports.values import Closed, Listed, Search
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.reducer.jobs import Jobs
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.tasks import Pauses


class _Status(msgspec.Struct, gc=False):
    status: str


_status = msgspec.json.Decoder(_Status).decode


class JobLister:
    def __init__(self, jobs: Jobs, maps: Maps, peers: Peers) -> None:
        self._jobs, self._maps, self._peers = jobs, maps, peers

    async def page(self, search: Search) -> JobPage:
        """The page is `partial` unless a quorum of every partition has answered."""
        return (await self._page(search))[0]

    async def counting(self, search: Search) -> tuple[dict[int, list[str]], bool]:
        """For each of the search's `workers`, up to `limit` jobs. Also returns whether that is partial.

        A worker of a large fleet is in most jobs, so all are sought at once, and no job is read for each.
        """
        found, is_partial = {worker: list[str]() for worker in search.workers or ()}, False
        while wanted := [worker for worker, ids in found.items() if len(ids) < search.limit]:
            page, counted, last = await self._page(replace(search, workers=wanted))
            is_partial |= page.partial
            for job in page.jobs:
                for worker in counted[job.id]:
                    found[worker].append(job.id)
            if not last:
                break
            search = replace(search, before=(last.accepted_ms, last.key))
        return {worker: ids[: search.limit] for worker, ids in found.items()}, is_partial

    async def _page(self, search: Search) -> tuple[JobPage, dict[str, list[int]], Listed | None]:
        """Also returns the search's workers that each job counted, and the last job if more follow."""
        partition_map = self._maps.current
        if not partition_map.version:
            raise Unavailable("this node is waiting for the partition map")
        self._jobs.amendments.check_read()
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
                    if place not in found or _status(found[place].summary_json).status == "running":
                        found[place] = listed
        if not heard:
            raise Unavailable("no replica can list its jobs now")
        newest = [found[place] for place in heapq.nlargest(search.limit + 1, found)]
        shown = newest[: search.limit]
        summaries, pauses = list[JobSummary](), Pauses()
        for listed in shown:
            summaries.append(_summary(listed))
            await pauses.after(len(listed.summary_json))
        current = await asyncio.gather(*map(self._current, shown, summaries))
        has_lease = await self._jobs.deletions.learn_about(one.key for one in shown)
        amended = self._jobs.amendments
        jobs = [
            replace(job, labels=amended.labels_of((one.accepted_ms, one.key), job.labels))
            for one, (job, _) in zip(shown, current, strict=True)
            if job
            and search.status in (None, job.status)
            and one.accepted_ms not in amended.deleted.get(one.key, ())
        ]
        # One replica that has missed a change of labels is enough to list a job.
        jobs = [job for job in jobs if search.labels.items() <= (job.labels or {}).items()]
        is_partial = not is_whole() or not all(is_sure for _, is_sure in current)
        if not has_lease and any(job.labels for job in jobs):
            jobs, is_partial = [job for job in jobs if not job.labels], True
        cursor = f"{shown[-1].accepted_ms:012x}{shown[-1].key:016x}" if len(newest) > len(shown) else None
        counted = {job.id: one.workers for one, (job, _) in zip(shown, current, strict=True) if job}
        return JobPage(jobs, cursor, partial=is_partial), counted, shown[-1] if cursor else None

    async def _current(self, listed: Listed, summary: JobSummary) -> tuple[JobSummary | None, bool]:
        """The job as a quorum has it, and whether that is certain. A listed submit may have lost a race."""
        if summary.status != "running":
            return summary, True
        try:
            answer = await self._jobs.look(listed.key, "count")
            decided = answer if isinstance(answer, Closed) else await self._jobs.find(summary.id)
        except (NotFound, Deleted):
            return None, True
        except Unavailable:
            return None, False
        if decided.accepted_ms != listed.accepted_ms:
            return None, True
        if isinstance(decided, Closed):
            return decided.summary, True
        count = 0 if isinstance(answer, Closed) else max(one.count for one in answer)
        return replace(summary_of(running(decided)), coverage=count / decided.spec.shards), True


async def page_json(page: JobPage) -> bytes:
    jobs, pauses = list[msgspec.Raw](), Pauses()
    for job in page.jobs:
        jobs.append(msgspec.Raw(to_json(job)))
        await pauses.after(len(jobs[-1]))
    return to_json(replace(page, jobs=jobs))


def _summary(listed: Listed) -> JobSummary:
    return msgspec.json.decode(listed.summary_json, type=JobSummary)
