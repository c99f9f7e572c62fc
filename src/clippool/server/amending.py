"""The routes that lengthen a job's deadline, change its labels, and delete it."""

from clippool.model.amendments import AMENDMENTS_FORMAT, Deadline
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Conflict
from clippool.protocol.reports.values import Closed, Entry
from clippool.reducer.jobs import owner_of
from clippool.reducer.process import Reducer
from clippool.server.routing import Request, Response, Route


def check_upgraded(reducer: Reducer) -> None:
    reducer.quorum.placement(0)  # raises until there is a map
    if reducer.maps.current.known_format < AMENDMENTS_FORMAT:
        raise Conflict("this call needs every node to be upgraded")


def routes(reducer: Reducer) -> list[Route]:
    jobs = reducer.jobs

    async def owned(request: Request) -> Entry | Closed:
        job = await jobs.find(job_id := request.params["id"])
        request.caller.check_owns(job_id, owner_of(job))
        check_upgraded(reducer)
        return job

    async def lengthen(request: Request) -> Response:
        await owned(request)
        asked = from_json(request.body, Deadline)
        return Response(to_json(Deadline(await jobs.lengthen(request.params["id"], asked.deadline_s))))

    return [
        Route("POST", "/v1/jobs/{id}/deadline", "submit", lengthen),
    ]
