"""The SDK's packed reports and rollouts, which come on its stream, or over HTTP behind some proxies."""

import msgspec

from clippool.model import limits
from clippool.model.errors import Invalid, Malformed
from clippool.model.report import packed
from clippool.model.tokens import Caller
from clippool.reducer.process import Reducer
from clippool.server import rollouts
from clippool.server.auth import REPORTERS
from clippool.server.recounting import save_recounted
from clippool.server.reports import check_count
from clippool.server.routing import Request, Response, Route
from clippool.wire.rollouts import packed_outcome
from clippool.wire.stream import Records, Rollouts, Saved, encode

_decode = msgspec.msgpack.Decoder(Records | Rollouts).decode


def _row_bytes(records: Records) -> int:
    return (packed_outcome if type(records) is Rollouts else packed)(len(records.metrics) or 1).size


def check_records(records: Records) -> None:
    names, worker = records.metrics, records.worker
    if names and (len(names) > limits.MAX_METRICS or list(names) != sorted(set(names))):
        raise Invalid(f"metrics must be up to {limits.MAX_METRICS} different names, sorted")
    if not all(0 < len(name) <= limits.MAX_NAME_CHARS for name in names):
        raise Invalid(f"a metric's name must have 1 to {limits.MAX_NAME_CHARS} characters")
    if records.unscored_of and records.unscored_of not in names:
        raise Invalid("unscored_of must be one of the metrics")
    count, spare_bytes = divmod(len(records.rows), row_bytes := _row_bytes(records))
    check_count(count)
    if spare_bytes:
        raise Invalid(f"rows must be a whole number of {row_bytes}-byte reports")
    if not isinstance(worker, str):
        if len(worker) != count:
            raise Invalid("worker must be a name, or a provenance for each report")
    elif len(worker) > limits.MAX_WORKER_CHARS:
        raise Invalid(f"worker may have {limits.MAX_WORKER_CHARS} characters")


async def save_records(reducer: Reducer, records: Records, caller: Caller) -> Saved:
    if isinstance(records, Rollouts):
        return await rollouts.save_packed(reducer, records, caller)
    return await save_recounted(reducer, records, caller)


def routes(reducer: Reducer) -> list[Route]:
    async def save(request: Request) -> Response:
        reducer.senders.note_unaskable()
        try:
            records = _decode(request.body)
        except (ValueError, RecursionError) as error:
            raise Malformed(f"the body is not a Records message: {error}") from None
        check_records(records)
        if isinstance(records, Rollouts):
            await reducer.lobby.confirm(request.presence, rollouts.coming(rollouts.keys_in(records)))
        else:
            await reducer.lobby.confirm(request.presence, [(records.metrics, records.rows)])
        saved = await save_records(reducer, records, request.caller)
        return Response(encode(saved), content_type="application/msgpack")

    return [Route("POST", "/v1/records", REPORTERS, save)]
