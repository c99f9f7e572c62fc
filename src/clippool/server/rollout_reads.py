"""What a team can read of a job's rollouts: those that count, those still wanted, and one shard's."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.errors import Expired, Invalid
from clippool.model.job import Job
from clippool.model.rollouts import CountedRollout, Layout, why_no_single_rollouts
from clippool.model.shardset import ShardSet
from clippool.model.views import Explanation, WantedRollouts
from clippool.protocol.reports.exported import columns_of, counted_rows
from clippool.protocol.reports.listing import Listing
from clippool.protocol.reports.redone import paint
from clippool.reducer.jobs import format_of
from clippool.reducer.process import Reducer
from clippool.server.reading import JobReader
from clippool.server.routing import Request, Response, Route
from clippool.wire.rollouts import COLUMN_ROLLOUTS, PAGE_ROLLOUTS, PAGES_AT_ONCE, PackedPage
from clippool.wire.stream import encode

MAX_EXPLAINED_ROLLOUTS = 1_000
MAX_INLINE_ROLLOUTS = 2_000  # more are packed beside the event loop


def _packed(listing: Listing) -> bytes:
    rows, senders = counted_rows(listing)
    uris = [None, *filter(None, each := listing.uris())]
    has_uri = np.fromiter(map(bool, each), bool, len(each))
    rows["uri"] = has_uri.cumsum() * has_uri
    return encode(PackedPage(rows.tobytes(), list(senders), uris, listing.lost))


async def _wanted(reducer: Reducer, reading: JobReader, job_id: str) -> WantedRollouts:
    job = await reading.read(job_id)
    if why := why_no_single_rollouts(job.spec, format_of(await reducer.jobs.find(job_id))):
        raise Invalid(why)
    shards, per_shard = Layout.of(job.spec)
    if not (progress := job.progress if isinstance(job, Job) else None):
        return WantedRollouts(ShardSet(), per_shard, 0)
    is_missing = np.zeros(shards, bool)
    paint(is_missing, progress.missing, True)
    is_wanted, end = is_missing.repeat(per_shard), 0
    for first, last in progress.partial.ranges:
        while (start := max(end, first * per_shard)) < (last + 1) * per_shard:
            saved = await reducer.rollouts.listing(job_id, start, end := start + limits.MAX_PAGE_ROLLOUTS)
            is_wanted[saved.numbers] = False
    if progress.partial:  # a whole report that came meanwhile hides its shard's rollouts from the listing
        if not (isinstance(job := await reading.read(job_id), Job) and job.progress):
            return WantedRollouts(ShardSet(), per_shard, 0)
        paint(is_missing, job.progress.counted, False)
        is_wanted &= is_missing.repeat(per_shard)
    return WantedRollouts(ShardSet.of_sorted(np.flatnonzero(is_wanted)), per_shard, progress.generation)


def _has_score(rollout: CountedRollout) -> bool:
    scores = rollout.scores
    return any(one is not None for one in (scores.values() if isinstance(scores, dict) else [scores]))


async def with_rollouts(reducer: Reducer, explanation: Explanation) -> Explanation:
    """The explanation with its shard's first rollouts, if the job has them."""
    per_shard = Layout.of((await reducer.jobs.find(explanation.job)).spec).per_shard
    try:
        most = min(per_shard, MAX_EXPLAINED_ROLLOUTS)
        page = await reducer.rollouts.page(explanation.job, explanation.shard * per_shard, most)
    except (Invalid, Expired):
        return explanation
    text = explanation.text
    if page.rollouts and not explanation.report and page.next in (None, (explanation.shard + 1) * per_shard):
        text += f" Of its {per_shard:,} rollouts, {len(page.rollouts):,} came in"
        text += "." if any(map(_has_score, page.rollouts)) else ", and none has a score."
    return replace(explanation, rollouts=page.rollouts, text=text)


def routes(reducer: Reducer, reading: JobReader) -> list[Route]:
    async def page(request: Request) -> Response:
        start = int(request.number("start", 0, 0, limits.MAX_SINGLE_ROLLOUTS))
        size = int(request.number("size", limits.MAX_PAGE_ROLLOUTS, 1, limits.MAX_PAGE_ROLLOUTS))
        return Response(to_json(await reducer.rollouts.page(request.params["id"], start, size)))

    async def packed_page(request: Request) -> Response:
        layout = Layout.of((await reducer.jobs.find(job_id := request.params["id"])).spec)
        start = int(request.number("start", 0, 0, max(layout.rollouts - 1, 0)))
        listing = await reducer.rollouts.listing(job_id, start, start + PAGE_ROLLOUTS)
        pack = partial(_packed, listing)
        body = await reducer.ports.offload(pack) if len(listing.rows) > MAX_INLINE_ROLLOUTS else pack()
        return Response(body, content_type="application/msgpack")

    async def columns(request: Request) -> Response:
        spec = (await reducer.jobs.find(job_id := request.params["id"])).spec
        start = int(request.number("start", 0, 0, max(Layout.of(spec).rollouts - 1, 0)))
        size = int(request.number("size", COLUMN_ROLLOUTS, 1, COLUMN_ROLLOUTS))
        reports, failed, end = await reducer.rollouts.read(job_id, start, start + size, may_cut=True)
        pack = partial(columns_of, spec, reports, failed, start, end)
        page = await reducer.ports.offload(pack) if end - start > MAX_INLINE_ROLLOUTS else pack()
        return Response(encode(page), content_type="application/msgpack")

    async def wanted(request: Request) -> Response:
        return Response(to_json(await _wanted(reducer, reading, request.params["id"])))

    return [
        Route("GET", "/v1/jobs/{id}/rollouts", "read", page, bulky=True, query=("start", "size")),
        Route(
            "GET",
            "/v1/jobs/{id}/rollouts/packed",
            "read",
            packed_page,
            bulky=True,
            query=("start",),
            at_once=PAGES_AT_ONCE,
        ),
        Route(
            "GET",
            "/v1/jobs/{id}/rollouts/columns",
            "read",
            columns,
            bulky=True,
            query=("start", "size"),
            at_once=PAGES_AT_ONCE,
        ),
        Route("GET", "/v1/jobs/{id}/rollouts/wanted", ("read", "submit"), wanted, bulky=True),
    ]
