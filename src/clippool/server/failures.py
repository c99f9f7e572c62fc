"""The route that records why an attempt gave no report."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from clippool.model.codec import from_json, to_json
from clippool.model.errors import Expired, Forbidden, Unavailable
from clippool.model.grants import why_ended
from clippool.model.job import Failure
from clippool.model.provenance import Provenance
from clippool.model.report import Refusal
from clippool.model.rollouts import why_no_single_rollouts
from clippool.model.spec import key_of
from clippool.model.tokens import may_report, why_not_theirs
from clippool.model.views import FailedAttempt, Noted
from clippool.protocol.reports.late_failures import failure_row
from clippool.protocol.reports.reruns import have_failed
from clippool.protocol.reports.values import Closed
from clippool.reducer.jobs import owner_of
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve
from clippool.server.job_tokens import redone_workers
from clippool.server.routing import Request, Response


async def fail(reducer: Reducer, request: Request) -> Response:
    jobs, team = reducer.jobs, request.caller.team
    job_id, one = request.params["id"], from_json(request.body, FailedAttempt)
    if grant := request.caller.grant:
        if not grant.covers(key_of(job_id), one.shard):
            raise Forbidden(grant.why_not)
        if not one.dry_run and (why := why_ended(grant.id, grant.worker, await redone_workers(jobs, job_id))):
            raise Forbidden(why)
        one = replace(one, worker=grant.worker)
    if not may_report(team, owner_of(job := await jobs.find(job_id))):
        raise Forbidden(why_not_theirs(job_id))
    if job.spec.task and not one.dry_run:
        raise Forbidden(f"job {job_id} has a task, so only its scheduler records failures")
    failure = Failure(one.shard, one.error, one.worker, one.attempt, at_ms=reducer.peers.clock.ms())
    found = await jobs.record_failure(
        job_id, failure, one.generation, dry_run=one.dry_run, presence=request.presence
    )
    if not isinstance(found, Closed):
        then = await jobs.generation_at(job_id, one.at_ms) if found and one.dry_run and one.at_ms else 0
        return Response(to_json(Noted(found, generation_then=then)), 202)
    if is_late := not one.dry_run and not await _allows_for(reducer, found, one.shard):
        await request.presence.confirm()
        await _keep_late(reducer, found, one.shard)
    return Response(to_json(Noted(late=is_late)), 202)


async def _allows_for(reducer: Reducer, closed: Closed, shard: int) -> bool:
    """Whether the job would have closed just so, had it known that this shard failed."""
    job = await reducer.jobs.decoded(closed)
    if closed.failed is None or have_failed(closed.failed, job.spec.shards)[shard]:
        return True
    if not (result := job.result) or shard not in result.counted or shard in result.short:
        return False
    if job.spec.seeded:
        return True
    return shard in result.flags.get("redrawn", ()) and not await _has_untold(reducer, closed, shard)


async def _has_untold(reducer: Reducer, closed: Closed, shard: int) -> bool:
    """Whether some single rollouts of a redrawn shard counted as first draws, though they did not say so."""
    with suppress(Expired):  # no `from_job` could use the failure
        if not why_no_single_rollouts(closed.spec):
            own = await reducer.rollouts.reports_with(closed, shard)
            sources = map(own.names.get, own.array["worker"].tolist())
            return any(isinstance(one, Provenance) and one.untold for one in sources)
    return False


async def _keep_late(reducer: Reducer, closed: Closed, shard: int) -> None:
    """Returns once a quorum has it."""
    answer: asyncio.Future[list[Refusal]] = asyncio.get_running_loop().create_future()
    row, metrics = failure_row(closed.key, closed.spec, shard), closed.spec.metric_names
    reducer.ingest.check_room()
    reducer.ingest.submit_rollouts([""], row, metrics, lambda refused, _: resolve(answer, refused), True)
    for refusal in await answer:
        if refusal.code != "closed":
            raise Unavailable(refusal.detail)
