"""Reports over HTTP, as JSON. A bad report is refused alone."""

import json
import math
import struct
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from http import HTTPStatus
from typing import Annotated, Any, Generic, TypeVar

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import astuple

from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Invalid, Malformed, TooLarge
from clippool.model.provenance import LostDraw, Numbers, Provenance, pack_scores, pack_seconds
from clippool.model.report import Receipt, Refusal, packed
from clippool.model.spec import Name, key_of
from clippool.model.tokens import Caller
from clippool.reducer.process import Reducer
from clippool.server import screening
from clippool.server.auth import REPORTERS
from clippool.server.offload import work_on
from clippool.server.recounting import save_recounted
from clippool.server.routing import Problem, Request, Response, Route
from clippool.wire.stream import Records, Saved

R = TypeVar("R")
# Packed reports, by the names of their metrics, and then by index.
Alike = dict[tuple[str, ...], dict[int, bytes]]


class Values(msgspec.Struct, gc=False, forbid_unknown_fields=True):
    estimate: float
    precision: float | None
    n: float


class LostDrawRequest(LostDraw, frozen=True, forbid_unknown_fields=True):
    """`rollout` counts from 0, or is -1 for all of the report's. `age_s` is how long the draw had run."""


class Report(msgspec.Struct, gc=False, kw_only=True, forbid_unknown_fields=True):
    """Has `estimate`, `precision` and `n`, or those of each of its `metrics`.

    `lost` lists the draws that gave no score, and is empty if earlier attempts never started. `seconds` is
    how long the shard ran, or a list for its rollouts, beside their `scores`. `others` ran some of them.
    `worker` defaults to the batch's. A report that was read back may be sent on with its `token` and
    `ran_by`, which only the service sets.
    """

    job: Annotated[str, Meta(max_length=128)]
    shard: Annotated[int, Meta(ge=0, lt=limits.MAX_SHARDS)]
    attempt: Annotated[int, Meta(ge=0, le=limits.MAX_ATTEMPT)] = 0
    estimate: float | UnsetType = UNSET
    precision: float | UnsetType | None = UNSET
    n: float | UnsetType = UNSET
    unscored: Annotated[int, Meta(ge=0, le=limits.MAX_UNSCORED)] = 0
    generation: Annotated[int, Meta(ge=0, le=limits.MAX_GENERATION)] = 0
    metrics: Annotated[dict[Name, Values], Meta(min_length=1, max_length=limits.MAX_METRICS)] | None = None
    sample: Annotated[int, Meta(ge=0)] | Annotated[str, Meta(max_length=1000)] = 0
    lost: tuple[LostDrawRequest, ...] | None = None
    seconds: float | Numbers | None = None
    scores: Numbers | dict[Name, Numbers] | None = None
    others: tuple[str, ...] | None = None
    worker: Annotated[str, Meta(max_length=limits.MAX_WORKER_CHARS)] | None = None
    token: str | None = None
    ran_by: tuple[int, ...] = ()


class Unsaved(Problem):
    """The 503 of a batch of which some reports are `unavailable`, or the 422 of a refused lone rollout."""

    saved: int = 0
    refused: list[Refusal] = msgspec.field(default_factory=list)
    conflicting: list[int] = msgspec.field(default_factory=list)


class Batch(msgspec.Struct, Generic[R], gc=False, kw_only=True, forbid_unknown_fields=True):
    worker: Annotated[str, Meta(max_length=limits.MAX_WORKER_CHARS)] = ""
    reports: list[R]


_decode_flawless = msgspec.json.Decoder(Batch[Report]).decode


def check_count(reports: int) -> None:
    if reports > limits.MAX_BATCH_REPORTS:
        raise TooLarge(f"reports: a batch may have {limits.MAX_BATCH_REPORTS}, and this one has {reports}")


def lenient_json(body: bytes) -> Any:
    """This parser takes NaN and Infinity, which many encoders write, so they cost only their own report."""
    try:
        return json.loads(body)
    except (ValueError, RecursionError) as error:
        raise Malformed(f"the body is not valid JSON: {error}") from None


def _decode(body: bytes) -> Batch[Any]:
    """Each item of the batch is a `Report`, or the text of what is wrong with it."""
    try:
        return _decode_flawless(body)
    except (ValueError, msgspec.DecodeError, RecursionError):
        pass
    given = lenient_json(body)
    try:
        batch = msgspec.convert(given, Batch[Any])
        batch.worker.encode()
    except msgspec.ValidationError as error:
        raise Invalid(str(error)) from None
    except (ValueError, RecursionError) as error:
        raise Malformed(f"the body is not valid JSON: {error}") from None
    check_count(len(batch.reports))
    return Batch(worker=batch.worker, reports=list(map(_convert, batch.reports)))


def _convert(item: Any) -> Report | str:
    try:
        report = msgspec.convert(item, Report)
        "".join(
            [
                report.job,
                str(report.sample),
                report.worker or "",
                *(report.metrics or ()),
                *(report.others or ()),
            ]
        ).encode()
    except (msgspec.ValidationError, UnicodeError) as error:
        return str(error)
    return report


def _columns(report: Report) -> tuple[tuple[str, ...], tuple[float, ...]]:
    """The sorted names of its metrics, and their values. Raises `Invalid`."""
    if isinstance(report.sample, int) and report.sample >> 64:
        raise Invalid("sample must be a name, or a whole number that fits in 64 bits")
    estimate, precision, n = report.estimate, report.precision, report.n
    if report.metrics is None:
        if estimate is UNSET or precision is UNSET or n is UNSET:
            lacking = "estimate" if estimate is UNSET else "precision" if precision is UNSET else "n"
            raise Invalid(f"Object missing required field `{lacking}`")
        return (), (estimate, math.inf if precision is None else precision, n)
    if not (estimate is precision is n is UNSET):
        raise Invalid("a report has either `metrics`, or `estimate`, `precision` and `n`")
    names, values = tuple(sorted(report.metrics)), list[float]()
    for one in map(report.metrics.__getitem__, names):
        values += one.estimate, math.inf if one.precision is None else one.precision, one.n
    return names, tuple(values)


def _provenance(report: Report, worker: str, names: tuple[str, ...]) -> Provenance | None:
    """Raises `Invalid`."""
    if all(one is None for one in (report.lost, report.seconds, report.scores, report.others, report.worker)):
        return None
    scores = report.scores or []
    columns = scores if isinstance(scores, dict) else {}
    if scores and (tuple(sorted(columns)) != names or len(set(map(len, columns.values()))) > 1):
        raise Invalid("scores must be a list, or with metrics a list of the same length for each of them")
    seconds = [report.seconds] if isinstance(report.seconds, float) else report.seconds
    lost = None if report.lost is None else tuple(LostDraw(*astuple(one)) for one in report.lost)
    return Provenance(worker, report.others or (), "", lost, pack_seconds(seconds or ()), pack_scores(scores))


def _pack_plain(reports: list[Any]) -> bytes | None:
    """A fast path for the usual batch: one unnamed metric, no provenance, and nothing invalid."""
    pack, inf = packed(1).pack, math.inf
    try:
        rows = [
            pack(
                key_of(one.job), one.shard, one.attempt, one.generation, one.unscored, one.sample,
                one.estimate, inf if one.precision is None else one.precision, one.n,
            )
            for one in reports
            if one.metrics is one.lost is one.seconds is one.scores is one.others is one.worker is None
        ]  # fmt: skip
    except (AttributeError, struct.error):
        return None
    return b"".join(rows) if len(rows) == len(reports) else None


def _sorted_out(batch: Batch[Any]) -> tuple[list[Refusal], Alike, dict[int, Provenance]]:
    """The invalid reports, the others, and by index the provenance of those that have one."""
    provenances: dict[int, Provenance] = {}
    refused: list[Refusal] = []
    alike: Alike = defaultdict(dict)
    for index, report in enumerate(batch.reports):
        try:
            if isinstance(report, str):
                raise Invalid(report)
            names, values = _columns(report)
            if provenance := _provenance(report, report.worker or batch.worker, names):
                provenances[index] = provenance
        except Invalid as error:
            refused.append(Refusal(index, "invalid", str(error)))
            continue
        key, shard, attempt = key_of(report.job), report.shard, report.attempt
        sample = key_of(report.sample) if isinstance(report.sample, str) else report.sample
        alike[names][index] = packed(len(names) or 1).pack(
            key, shard, attempt, report.generation, report.unscored, sample, *values
        )
    return refused, alike, provenances


def answer_with(receipt: Receipt, is_alone: bool = False) -> Response:
    """Answers 503 if any report is `unavailable`, so that a simple client does not take that as final.

    A lone rollout gets 422 if it is refused, so that `curl --fail` notices. A late one is no error.
    """
    for refusal in receipt.refused:
        if (may_retry := refusal.code == "unavailable") or (is_alone and refusal.code != "closed"):
            status = 503 if may_retry else 422
            document = Unsaved("about:blank", HTTPStatus(status).phrase, status, refusal.code, refusal.detail)
            document.saved, document.refused = receipt.saved, receipt.refused
            document.conflicting = receipt.conflicting
            return Response(to_json(document), status, "application/problem+json", 1 if may_retry else None)
    return Response(to_json(receipt))


def submit_plain(reducer: Reducer, body: bytes, caller: Caller, respond: Callable[[Response], None]) -> bool:
    """Submit the usual batch without starting a task. Returns False, having done nothing, for others."""

    def done(refused: list[Refusal], conflicting: list[int]) -> None:
        respond(answer_with(Receipt(len(batch.reports) - len(refused), refused, conflicting)))

    try:
        batch = _decode_flawless(body)
        check_count(len(batch.reports))
        if rows := _pack_plain(batch.reports):
            reducer.senders.note_unaskable()
            reducer.ingest.submit(caller.source(batch.worker), rows, (), done, caller.team_key)
    except (ValueError, msgspec.DecodeError, RecursionError, ClippoolError):
        return False
    return bool(rows)


def routes(reducer: Reducer) -> list[Route]:
    ingest, lobby = reducer.ingest, reducer.lobby

    async def save(request: Request) -> Response:
        reducer.senders.note_unaskable()
        batch, team = await work_on(request.body, partial(_decode, request.body)), request.caller.team_key
        check_count(len(batch.reports))
        source = request.caller.source(batch.worker)
        plain = await work_on(request.body, partial(_pack_plain, batch.reports))
        if plain and screening.passes(reducer.jobs, request.caller, plain):
            await lobby.confirm(request.presence, [((), plain)])
            return answer_with(await ingest.save(source, plain, (), team=team))
        refused, alike, provenances = await work_on(request.body, partial(_sorted_out, batch))
        kinds = {kind: b"".join(rows.values()) for kind, rows in alike.items()}
        await lobby.confirm(request.presence, kinds.items())
        outcomes: list[Receipt | Saved] = []
        if not (needs_checks := bool(provenances) or request.caller.is_screened):
            outcomes += await ingest.save_kinds(source, kinds, team, request.presence)
        for metrics, rows in kinds.items() if needs_checks else ():
            request.presence.check()
            told = [provenances.get(index) or Provenance(batch.worker) for index in alike[metrics]]
            outcomes.append(
                await save_recounted(
                    reducer,
                    Records(0, told if provenances else batch.worker, rows, metrics),
                    request.caller,
                )
            )
        conflicting: list[int] = []
        for indexes, receipt in zip(map(list, alike.values()), outcomes, strict=True):
            refused += (Refusal(indexes[one.index], one.code, one.detail) for one in receipt.refused)
            conflicting += map(indexes.__getitem__, receipt.conflicting)
        refused.sort(key=lambda refusal: refusal.index)
        return answer_with(Receipt(len(batch.reports) - len(refused), refused, sorted(conflicting)))

    return [Route("POST", "/v1/reports", REPORTERS, save)]
