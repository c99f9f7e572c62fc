"""Saves single rollouts, which come as JSON or packed. A bad one is refused alone."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta

from clippool.model import limits
from clippool.model.errors import Invalid, Unavailable
from clippool.model.grants import Grant, why_ended
from clippool.model.provenance import EVERY_ROLLOUT, LossCause, LostDraw
from clippool.model.report import Receipt, Refusal
from clippool.model.rollouts import ReportedRollout
from clippool.model.rows import report_dtype
from clippool.model.spec import Name, key_of
from clippool.model.tokens import Caller
from clippool.model.views import WorkerName
from clippool.reducer.coming import Packed
from clippool.reducer.jobs import id_of
from clippool.reducer.process import Reducer
from clippool.server.auth import REPORTERS
from clippool.server.job_tokens import redone_workers
from clippool.server.offload import work_on
from clippool.server.recounting import LEFT_OUT, are_left_out, job_or_refusal
from clippool.server.reports import answer_with, check_count, lenient_json
from clippool.server.routing import Request, Response, Route
from clippool.server.screening import JOBS_AT_ONCE, Why
from clippool.wire.rollouts import packed_outcome, unpack
from clippool.wire.stream import Rollouts, Saved


class EarlierDraw(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """A run of this rollout that gave no score. `age_s` is how long it had run."""

    cause: LossCause
    age_s: float = 0.0
    rollout: int = EVERY_ROLLOUT


class RolloutRequest(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """`scores` is a number, a number for each metric, or null. `worker` defaults to the batch's."""

    job: Annotated[str, Meta(max_length=128)]
    shard: Annotated[int, Meta(ge=0, lt=limits.MAX_SHARDS)]
    rollout: Annotated[int, Meta(ge=0, le=limits.MAX_UNSCORED)]
    scores: float | bool | dict[Name, float | bool | None] | None
    uri: Annotated[str, Meta(max_length=limits.MAX_URI_CHARS)] | None = None
    seconds: float | None = None
    worker: WorkerName = ""
    attempt: Annotated[int, Meta(ge=0, le=limits.MAX_ATTEMPT)] = 0
    generation: Annotated[int, Meta(ge=0, le=limits.MAX_GENERATION)] = 0
    lost: tuple[EarlierDraw, ...] | None = None
    pending: bool = False  # it has no outcome yet, and this only records its `lost`


class RolloutBatch(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    rollouts: list[RolloutRequest]
    worker: WorkerName = ""


class _AnyBatch(msgspec.Struct, forbid_unknown_fields=True):
    rollouts: list[Any]
    worker: WorkerName = ""


_decode_flawless = msgspec.json.Decoder(RolloutBatch).decode


def _reported(one: Any, worker: str) -> ReportedRollout | Why:
    if type(one) is not RolloutRequest:
        try:
            msgspec.json.encode(one := msgspec.convert(one, RolloutRequest))  # it refuses lone surrogates
        except (msgspec.ValidationError, UnicodeError) as error:
            return "invalid", str(error)
    lost = one.lost and tuple(LostDraw(one.rollout, draw.cause, draw.age_s) for draw in one.lost)
    return ReportedRollout(
        one.job, one.shard, one.rollout, one.scores, one.attempt, one.generation,
        one.worker or worker, one.seconds, one.uri or "", lost, one.pending,
    )  # fmt: skip


def _decode(body: bytes) -> tuple[list[ReportedRollout | Why], bool]:
    """Each rollout or what is wrong with it, and whether the body is one rollout rather than a batch."""
    batch: RolloutBatch | _AnyBatch
    try:
        batch = _decode_flawless(body)
    except (ValueError, RecursionError):
        given = lenient_json(body)
        if isinstance(given, dict) and "rollouts" not in given:
            return [_reported(given, "")], True
        try:
            batch = msgspec.convert(given, _AnyBatch)
            batch.worker.encode()
        except (msgspec.ValidationError, UnicodeError) as error:
            raise Invalid(f'the body must be one rollout, or {{"rollouts": [...]}}: {error}') from None
    check_count(len(batch.rollouts))
    return [_reported(one, batch.worker) for one in batch.rollouts], False


async def _unless_ended(
    reducer: Reducer, items: Sequence[ReportedRollout | Why], grant: Grant
) -> Sequence[ReportedRollout | Why]:
    """Replicas refuse an ended token's scores, but cannot tell whose a pending loss is."""
    are_own = [not isinstance(one, tuple) and one.is_pending and one.job == grant.job for one in items]
    if not any(are_own):
        return items
    try:
        why: Why = "void", why_ended(grant.id, grant.worker, await redone_workers(reducer.jobs, grant.job))
    except Unavailable as error:
        why = "unavailable", str(error)
    return [why if is_own and why[1] else one for one, is_own in zip(items, are_own, strict=True)]


async def _save(reducer: Reducer, items: Sequence[ReportedRollout | Why], caller: Caller) -> Receipt:
    if caller.grant:
        items = await _unless_ended(reducer, items, caller.grant)
    refused = [Refusal(index, *one) for index, one in enumerate(items) if isinstance(one, tuple)]
    sound = {index: one for index, one in enumerate(items) if not isinstance(one, tuple)}
    if not sound:
        return Receipt(0, refused)
    receipt, indexes = await reducer.rollouts.save(list(sound.values()), caller), list(sound)
    refused += (Refusal(indexes[one.index], one.code, one.detail) for one in receipt.refused)
    refused.sort(key=lambda one: one.index)
    return Receipt(receipt.saved, refused, [indexes[at] for at in receipt.conflicting])


def keys_in(message: Rollouts) -> Sequence[int]:
    return memoryview(message.rows).cast("Q")[:: packed_outcome(len(message.metrics) or 1).size // 8]


def coming(keys: Iterable[int]) -> Iterator[Packed]:
    """The rollouts' jobs, as `Lobby.confirm` takes them. It reads them only if their sender is far away."""
    rows = np.zeros(len(distinct := set(keys)), report_dtype())
    rows["job"] = np.fromiter(distinct, np.uint64)
    yield (), rows.tobytes()


async def save_packed(reducer: Reducer, message: Rollouts, caller: Caller) -> Saved:
    """The rows name their jobs only by key, so those are looked up first."""
    keys = list(keys_in(message))
    ids, specs, whys, distinct = {}, {}, dict[int, Why](), list(set(keys))
    if grant := caller.grant:  # it must not learn which other jobs exist
        whys = {key: ("not_assigned", grant.why_not) for key in distinct if key != key_of(grant.job)}
        distinct = [key for key in distinct if key not in whys]
    for start in range(0, len(distinct), JOBS_AT_ONCE):
        some = distinct[start : start + JOBS_AT_ONCE]
        jobs = await asyncio.gather(*(job_or_refusal(reducer, key) for key in some))
        for key, job in zip(some, jobs, strict=True):
            if isinstance(job, tuple):
                whys[key] = job
            else:
                ids[key], specs[key] = id_of(job), job.spec
    if not whys and (receipt := await reducer.rollouts.save_columns(message, sorted(ids.values()), caller)):
        return Saved(message.id, receipt.refused, receipt.conflicting)
    rollouts = await work_on(
        message.rows, partial(unpack, message, (dict.fromkeys(whys, "") | ids).__getitem__)
    )
    items = [whys.get(key, one) for key, one in zip(keys, rollouts, strict=True)]
    for key, spec in specs.items() if message.are_moved else ():
        own = np.flatnonzero(np.array(keys, np.uint64) == np.uint64(key))
        shards = np.array([rollouts[index].shard for index in own], np.uint32)
        for index in own[are_left_out(spec, shards, [rollouts[at].worker for at in own], caller)]:
            items[index] = "void", LEFT_OUT
    receipt = await _save(reducer, items, caller)
    return Saved(message.id, receipt.refused, receipt.conflicting)


def routes(reducer: Reducer) -> list[Route]:
    async def save(request: Request) -> Response:
        reducer.senders.note_unaskable()
        items, is_alone = await work_on(request.body, partial(_decode, request.body))
        keys = (key_of(one.job) for one in items if not isinstance(one, tuple))
        await reducer.lobby.confirm(request.presence, coming(keys))
        return answer_with(await _save(reducer, items, request.caller), is_alone)

    return [Route("POST", "/v1/rollouts", REPORTERS, save)]
