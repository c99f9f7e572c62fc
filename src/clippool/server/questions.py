"""The routes that rank and compare final jobs. A reducer works on one such question at a time."""

import hashlib
from collections import Counter
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from clippool.model import choosing
from clippool.model.codec import from_json, to_json
from clippool.model.errors import BY_CODE, Conflict, Expired, Invalid, Overloaded, TooLarge
from clippool.model.job import JobSummary
from clippool.model.limits import MAX_PAGE_JOBS
from clippool.model.tokens import Caller
from clippool.reducer.jobs import place_of
from clippool.reducer.process import Reducer
from clippool.server.access import Access
from clippool.server.answering import MAX_JOBS, CompareRequest, Question, RankRequest, Refusal, Stored, answer
from clippool.server.bodies import LargeBody, Turns
from clippool.server.offload import in_spare_time, work_on
from clippool.server.reading import JobReader
from clippool.server.routing import Request, Response, Route
from clippool.server.searching import FILTERS, from_cursor, search_of

MAX_VALUES = 500_000  # shards times metrics, over all of a question's jobs
MAX_BYTES = 64 * 2**20  # of their results and reports
MAX_WORK_S = 60
MAX_OPEN = 4  # questions of one token
_ELSEWHERE = "`clippool rank` and `clippool compare` do the same on your own machine"


def _check_size(size: int, most: int, what: str) -> None:
    if size > most:
        raise TooLarge(f"these jobs have over {most:,} {what}, which is too much for a node; {_ELSEWHERE}")


class Questions:
    def __init__(self, reducer: Reducer, reading: JobReader, access: Access) -> None:
        self._jobs, self._reading, self._access = reducer.jobs, reading, access
        self._turns, self._open = Turns(), Counter[Caller]()

    def routes(self) -> list[Route]:
        return [
            Route("POST", "/v1/rank", "read", partial(self._serve, RankRequest), query=FILTERS),
            Route("POST", "/v1/compare", "read", partial(self._serve, CompareRequest)),
        ]

    async def _serve(self, kind: type[Question], request: Request) -> Response:
        """Access is checked at every call, also if the answer is at hand, and again after the wait for it."""
        if self._open[caller := request.caller] >= MAX_OPEN:
            raise Overloaded(f"a token may wait for {MAX_OPEN} rankings and comparisons at once", 5)
        self._open[caller] += 1
        try:
            question: Question = await work_on(request.body, partial(from_json, request.body, kind))
            if question.jobs and (request.query or request.labels):
                raise Invalid("give either `jobs` or a search, and not both")
            found = [] if question.jobs else await self._search(request)
            if len(ids := question.jobs or choosing.chosen(found)) > MAX_JOBS:
                raise TooLarge(f"a node ranks up to {MAX_JOBS} jobs, and these are {len(ids)}; {_ELSEWHERE}")
            jobs = await self._find(caller, ids)
            runs = [(one.closed.closed_ms, one.closed.digest.hex(), one.doubted, one.labels) for one in jobs]
            listed = [(one.id, one.status, one.labels, one.owner, one.from_job or None) for one in found]
            name = hashlib.sha256(to_json([kind.__name__, question, runs, listed])).hexdigest()
            body = await self._turns.once(name, partial(self._work_out, question, jobs, found))
            for one in jobs:
                await self._jobs.check_may_show(one.closed)
                await self._access.check_reads(caller, one.closed)
            return Response(body)
        finally:
            self._open -= Counter([caller])

    async def _search(self, request: Request) -> list[JobSummary]:
        search = replace(search_of(request), limit=MAX_PAGE_JOBS)
        return await choosing.find(lambda at: self._access.page(request.caller, from_cursor(search, at)))

    async def _find(self, caller: Caller, ids: list[str]) -> list[Stored]:
        found, values, size_bytes = [], 0, 0
        await self._jobs.learn_if_deleted(ids)
        for job_id in ids:
            await self._access.check_reads(caller, await self._jobs.find(job_id))
            closed = await self._reading.closed(job_id)
            if closed.summary.status != "final":
                raise Conflict(f"job {job_id} is {closed.summary.status}, so it has no estimate to compare")
            values += closed.spec.shards * (len(closed.spec.metric_names) or 1)
            _check_size(values, MAX_VALUES, "shards times metrics")
            _check_size(size_bytes := size_bytes + len(closed.body), MAX_BYTES, "bytes")
            labels = self._jobs.amendments.labels_of(place_of(closed), closed.spec.labels) or {}
            found.append(
                Stored(closed, None, (await self._reading.doubted(job_id, caller.team)).workers, labels)
            )
        return found

    async def _work_out(self, question: Question, jobs: list[Stored], found: list[JobSummary]) -> LargeBody:
        size_bytes = sum(len(one.closed.body) for one in jobs)
        for at, one in enumerate(jobs):
            with suppress(Expired):
                rows = await self._jobs.stored(one.closed)
                _check_size(size_bytes := size_bytes + rows.size_bytes, MAX_BYTES, "bytes")
                jobs[at] = one._replace(rows=rows)
        try:
            done = await in_spare_time(partial(answer, question, jobs, found), MAX_WORK_S)
        except TimeoutError:
            raise TooLarge(f"this took the node over {MAX_WORK_S} s; {_ELSEWHERE}") from None
        if isinstance(done, Refusal):
            raise BY_CODE.get(done.code, Conflict)(done.detail)
        return await LargeBody.of([done])
