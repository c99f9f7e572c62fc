"""The route by which a team says what the rollouts that it runs itself have spent."""

from collections import OrderedDict

from clippool.model.codec import from_json
from clippool.model.errors import Conflict, Forbidden, TooLarge
from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.model.spending import MAX_METERS, MeterReading
from clippool.model.tokens import may_report, why_not_theirs
from clippool.protocol.reports.values import Closed
from clippool.reducer.jobs import owner_of
from clippool.reducer.process import Reducer
from clippool.server.routing import Request, Response, Route

REMEMBERED_METERS = 50_000


def routes(reducer: Reducer) -> list[Route]:
    jobs, known = reducer.jobs, OrderedDict[int, None]()

    async def check_room(job_id: str, meter: int) -> None:
        if meter not in known and not isinstance(
            states := await jobs.look(key_of(job_id), "progress", 0), Closed
        ):
            if len({meter}.union(*(one.note.spent for one in states))) > MAX_METERS:
                raise TooLarge(f"job {job_id} may have {MAX_METERS:,} meters: send running totals in fewer")
            known[meter] = None
            if len(known) > REMEMBERED_METERS:
                known.popitem(last=False)

    async def record(request: Request) -> Response:
        job_id, asked = request.params["id"], from_json(request.body, MeterReading)
        if not may_report(request.caller.team, owner_of(job := await jobs.find(job_id))):
            raise Forbidden(why_not_theirs(job_id))
        if job.spec.task:
            raise Forbidden(f"job {job_id} has a task, so only its rollouts say what it spends")
        if not isinstance(job, Closed):
            await check_room(job_id, meter := key_of(f"{job_id} {asked.meter}"))
            if not await jobs.note(key_of(job_id), Note(spent={meter: asked.spent})):
                return Response(b"{}")
        raise Conflict(f"job {job_id} is closed, so its result cannot have this")

    return [Route("POST", "/v1/jobs/{id}/spent", "report", record)]
