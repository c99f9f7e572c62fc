"""Who may read a job: its owner, the teams that it is shared with, and tokens that read all.

Only a read of another team's job asks the ledger, so a team's own work goes on without that.
"""

import time
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from clippool.ledger.amendments import amend, read_amendment, read_shared
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Conflict, Expired, Forbidden, Invalid, Unavailable
from clippool.model.fleet import WorkerList
from clippool.model.job import JobPage
from clippool.model.limits import MAX_PAGE_JOBS
from clippool.model.sharing import EVERY_TEAM, MAX_SHARED_WITH, Shared, may_read
from clippool.model.spec import Spec, key_of
from clippool.model.tokens import Caller, may_see_worker
from clippool.protocol.reports.values import Closed, Entry, Reader, Search
from clippool.reducer.jobs import id_of, owner_of, place_of
from clippool.reducer.process import Reducer
from clippool.reducer.sharing import SharedReads
from clippool.server.nonces import once
from clippool.server.routing import Request, Response, Route


class Access:
    def __init__(self, reducer: Reducer) -> None:
        self._jobs, self._listing, self._store = reducer.jobs, reducer.listing, reducer.ports.store
        self._shares, self._changes = SharedReads[Amendment](), SharedReads[dict[JobPlace, bool]]()

    async def _shared_with(self, job: Entry | Closed) -> list[str]:
        if not owner_of(job):
            return [EVERY_TEAM]
        try:
            share = await self._shares.get(
                place := place_of(job), partial(read_amendment, self._store, place)
            )
        except Unavailable as error:
            raise Unavailable(
                f"only the ledger can say whom job {id_of(job)} is shared with: {error}"
            ) from None
        return share.teams if share.teams is not None else sorted(set(job.spec.shared_with or ()))

    async def check_reads(self, caller: Caller, job: Entry | Closed, field: str = "") -> None:
        if may_read(caller.reads_as, owner := owner_of(job)) or caller.reads_all:
            return
        if not may_read(caller.reads_as, owner, await self._shared_with(job)):
            raise Forbidden(
                f"{field}job {id_of(job)} belongs to a team that has not shared it with this token"
            )

    async def check_sources(self, caller: Caller, job_id: str, spec: Spec) -> None:
        """A new job may copy only from jobs that its submitter can read. A repeated submit copies nothing."""
        sources = {"from_job": spec.from_job, "stop.baseline": spec.stop.baseline if spec.stop else None}
        for field, source_id in sources.items():
            if not source_id or caller.reads_all or await self._jobs.with_key(key_of(job_id)):
                continue
            if not (source := await self._jobs.with_key(key_of(source_id))):
                raise Invalid(f"{field}: job {source_id} does not exist")
            if not self._jobs.amendments.is_deleted(key_of(source_id), source):  # or it has nothing to copy
                await self.check_reads(caller, source, f"{field}: ")

    async def page(self, caller: Caller, search: Search) -> JobPage:
        """Without the ledger, the page is `partial`, and has no other team's job."""
        search, is_partial = await self._narrowed(caller, search)
        page = await self._listing.page(search)
        return replace(page, partial=page.partial or is_partial)

    async def _narrowed(self, caller: Caller, search: Search) -> tuple[Search, bool]:
        """To the jobs that the caller may read. Also returns whether that leaves out some."""
        if caller.reads_all or search.owner in (teams := caller.reads_as):
            return search, False
        try:
            changed = await self._changes.get(teams, partial(read_shared, self._store, [*teams, EVERY_TEAM]))
        except Unavailable:
            return replace(search, reader=Reader(teams)), True
        return replace(search, reader=Reader(teams, changed)), False

    async def _readable_jobs(self, caller: Caller, workers: list[int]) -> tuple[dict[int, list[str]], bool]:
        """As `JobLister.counting`."""
        with suppress(Unavailable):
            search = Search(MAX_PAGE_JOBS, status="final", workers=workers)
            search, lacks_shared = await self._narrowed(caller, search)
            found, is_partial = await self._listing.counting(search)
            return found, is_partial or lacks_shared
        return {}, True

    async def workers(self, caller: Caller, fleet: WorkerList) -> WorkerList:
        """The workers that may run the caller's jobs, with nothing that they have from other teams' jobs."""
        if caller.reads_all:
            return fleet
        seen, shown = [one for one in fleet.workers if may_see_worker(caller.reads_as, one.team)], []
        counted = [key_of(one.name) for one in seen if one.closed_jobs]
        readable, is_partial = await self._readable_jobs(caller, counted) if counted else ({}, False)
        is_partial |= fleet.partial
        for worker in seen:
            reason, closed_jobs = worker.reason, worker.closed_jobs
            if worker.team not in caller.reads_as and worker.standing in ("convicted", "probation"):
                reason = "its scores were unlike other workers'"  # the verdict names a metric of some job
            if closed_jobs:
                own = set(readable.get(key_of(worker.name), ()))
                closed_jobs = [one for one in closed_jobs if one in own]
            shown.append(replace(worker, reason=reason, closed_jobs=closed_jobs))
        gone = [one for one in fleet.gone if may_see_worker(caller.reads_as, one.team)]
        names = {one.name for one in (*shown, *gone)}
        return WorkerList(shown, is_partial, gone, [name for name in fleet.drained if name in names])

    def guard(self, route: Route) -> Route:
        """Every read under a job's path is for that job's readers alone. No call there misses a deletion.

        A read may wait, so both are checked again when its answer is ready.
        """
        if route.method == "PUT" or not route.pattern.startswith("/v1/jobs/{id}"):
            return route

        async def handle(request: Request) -> Response:
            await self._jobs.learn_if_deleted([job_id := request.params["id"]])
            if route.method != "GET":
                return await route.handler(request)
            await self.check_reads(request.caller, job := await self._jobs.find(job_id))
            try:
                response = await route.handler(request)
            except (Conflict, Expired, Invalid):  # which a tombstone may have caused
                await self._jobs.deletions.learn_about([key_of(job_id)])
                self._jobs.check_not_deleted(job)
                raise
            await self._jobs.check_may_show(job, only_result=route.pattern == "/v1/jobs/{id}")
            await self.check_reads(request.caller, job)
            return response

        return route._replace(handler=handle)

    def routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/jobs/{id}/share", ("read", "submit"), self._read),
            Route("POST", "/v1/jobs/{id}/share", "submit", partial(self._change, True)),
            Route("POST", "/v1/jobs/{id}/unshare", "submit", partial(self._change, False)),
        ]

    async def _read(self, request: Request) -> Response:
        return Response(to_json(Shared(await self._shared_with(await self._jobs.find(request.params["id"])))))

    async def _change(self, is_shared: bool, request: Request) -> Response:
        job = await self._jobs.find(job_id := request.params["id"])
        request.caller.check_owns(job_id, owner := owner_of(job))
        named = set(from_json(request.body, Shared).teams)
        if not owner and is_shared:
            return Response(to_json(Shared([EVERY_TEAM])))
        if not owner:
            raise Invalid(f"job {job_id} has no owner, so every team may read it")

        def change(before: Amendment) -> Amendment:
            in_spec = job.spec.shared_with or []
            teams = set(in_spec if before.teams is None else before.teams)
            teams = teams | named if is_shared else teams - named
            if len(teams) > MAX_SHARED_WITH:
                raise Invalid(f'a job may be shared with {MAX_SHARED_WITH} teams, or with "*" for all')
            if named and not is_shared and EVERY_TEAM in teams:
                raise Invalid(f'job {job_id} is shared with every team, so unshare "*" too')
            return before.shared_with(teams, in_spec, time.time_ns() // 10**6)

        after = await amend(self._store, place_of(job), once(change, request), request.presence)
        return Response(to_json(Shared(after.teams or [])))
