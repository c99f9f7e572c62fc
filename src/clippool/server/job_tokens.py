"""Making job tokens. It reads the job, and writes nothing."""

import asyncio
import time

from clippool.model import grants
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid
from clippool.model.grants import Grant, JobTokens, TokenRequests
from clippool.model.ranges import checked_triples
from clippool.model.spec import key_of
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.values import Closed
from clippool.reducer.jobs import Jobs, owner_of
from clippool.reducer.process import Reducer
from clippool.server.routing import Request, Response, Route

MAX_TURN_S = 0.002


async def redone_workers(jobs: Jobs, job_id: str) -> dict[int, int]:
    """As `Outdated.generations`, with every redo that has returned."""
    found = await jobs.look(key_of(job_id), "count")
    return found.outdated if isinstance(found, Closed) else Outdated.by(found[0].redos).generations


def routes(reducer: Reducer, secret: str) -> list[Route]:
    async def make(request: Request) -> Response:
        job_id, caller = request.params["id"], request.caller
        caller.check_owns(job_id, owner_of(job := await reducer.jobs.find(job_id)))
        if job.spec.task:
            raise Invalid(f"job {job_id} has a task, so only workers that are dealt its shards can report")
        key, maker = grants.signing_key(secret, caller.sha256), grants.fingerprint(caller.sha256)
        redone = await redone_workers(reducer.jobs, job_id)
        made, turn_ends_at = [], time.monotonic() + MAX_TURN_S
        for one in from_json(request.body, TokenRequests).tokens:
            checked_triples(one.shards, job.spec.shards, "shards")
            token_id, expires_ms = (
                grants.new_id(redone.get(key_of(one.worker), 0)),
                int((time.time() + one.ttl_s) * 1000),
            )
            made.append(grants.sign(key, Grant(token_id, maker, job_id, one.shards, one.worker, expires_ms)))
            if len(made[-1]) > grants.MAX_TOKEN_CHARS:
                raise Invalid(
                    f"shards: {len(one.shards):,} ranges do not fit in a token of {grants.MAX_TOKEN_CHARS:,} "
                    "characters. Make several tokens, or give each worker a range"
                )
            if time.monotonic() > turn_ends_at:
                await asyncio.sleep(0)
                turn_ends_at = time.monotonic() + MAX_TURN_S
        return Response(to_json(JobTokens(made)), headers={"Cache-Control": "no-store"})

    return [Route("POST", "/v1/jobs/{id}/tokens", "submit", make)]
