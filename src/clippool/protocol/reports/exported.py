"""A page of a job's rollouts as the SDK reads them. Draws go from their columns straight into its own."""

import numpy as np

from clippool.model import limits
from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.draws import Draws, Sent, Stage, text_sizes
from clippool.model.provenance import token_of, worker_of
from clippool.model.rollouts import Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.text_spans import gather_text
from clippool.protocol.reports.drawn import STILL_RUNNING, drawn_of
from clippool.protocol.reports.draws.sent import has_sent, have_flag, listed_losses
from clippool.protocol.reports.listing import Listing, listing_of
from clippool.protocol.reports.reruns import Failed
from clippool.protocol.reports.sent_losses import are_plain
from clippool.protocol.reports.summed import without_absent
from clippool.protocol.reports.values import CONFLICTING, Reports
from clippool.wire.rollouts import LOST_LAYOUT, NOBODY, PAGE_ROLLOUTS, RolloutColumns, counted_layout

MAX_PAGE_BYTES = 8 * 2**20  # of draws, unless one rollout has more


def columns_of(spec: Spec, reports: Reports, failed: Failed, first: int, end: int) -> RolloutColumns:
    """Of the rollouts from `first` on, up to `end` at most. They are those of `listing_of`."""
    draws = reports.draws.between(first, end)
    if reports.rows or failed or not draws.rows or (has_sent(draws) and not _tell_all(spec, draws)):
        end = min(end, first + PAGE_ROLLOUTS)
        return _of_listing(listing_of(spec, reports, failed, first, end), end)
    if draws.size_bytes > MAX_PAGE_BYTES:
        end = max(int(next(draws.slices(MAX_PAGE_BYTES)).array["rollout"][-1]), first + 1)
        draws = draws.between(first, end)
    return _of_draws(spec, without_absent(draws) if spec.max_rollouts_per_shard else draws, end)


def _tell_all(spec: Spec, draws: Draws) -> bool:
    """Whether all these are sent scores whose own lists are all of their lost draws."""
    rows = draws.array
    are_whole = (rows["stage"] == int(Stage.SCORED)) & ((rows["draw"] == 0) | have_flag(rows, Sent.TOLD))
    return not (spec.task or spec.seeded) and are_plain(draws) and bool(are_whole.all())


def _declared(spec: Spec) -> list[int]:
    return list(map(spec.metric_names.index, spec.metrics or ())) or [0]


def _of_draws(spec: Spec, draws: Draws, end: int) -> RolloutColumns:
    counted, lost = drawn_of(held := draws.array, STILL_RUNNING)
    own, rows = held.take(counted), np.zeros(len(counted), counted_layout(draws.metrics))
    rows["scores"] = draws.score_matrix.take(counted, axis=0).take(_declared(spec), axis=1) + 0.0
    rows["number"], rows["seconds"], rows["generation"] = own["rollout"], own["seconds"], own["generation"]
    rows["attempt"], rows["uri"] = np.minimum(own["draw"], limits.MAX_ATTEMPT), own["uri_bytes"]
    keys, numbers = np.unique(held["runner"], return_inverse=True)  # a closed job's page has all its runners
    runners = list(map(draws.runners.__getitem__, keys.tolist()))
    rows["sender"], sizes = numbers.take(counted), text_sizes(held)
    uris = gather_text(draws.text, (sizes.cumsum() - sizes).take(counted), own["uri_bytes"])

    names, losses = [one.name for one in runners], np.zeros(len(lost.place), LOST_LAYOUT)
    losses["number"], losses["rollout"] = lost.rollout, lost.rollout % Layout.of(spec).per_shard
    losses["lost_by"] = losers = numbers.take(lost.place)
    if "" in names:
        losses["lost_by"][np.array([not name for name in names]).take(losers)] = NOBODY
    for field in "age_s", "cause", "cut_short", "suspect":
        losses[field] = getattr(lost, field)
    if not spec.task:
        rows["conflicting"], (counts, listed) = (
            have_flag(own, Sent.CONFLICTING),
            listed_losses(draws, counted),
        )
        losses = np.zeros(len(listed), LOST_LAYOUT)
        losses["number"] = numbers = own["rollout"].repeat(counts)
        losses["rollout"], losses["lost_by"] = numbers % Layout.of(spec).per_shard, NOBODY
        losses["cause"], losses["age_s"] = listed["cause"], listed["age_s"]
    tokens, teams = [one.token for one in runners], [one.team for one in runners]
    return RolloutColumns(rows.tobytes(), uris, losses.tobytes(), names, tokens, teams, end)


def counted_rows(listing: Listing) -> tuple[Rows, dict[tuple[str, str], int]]:
    """In `counted_layout` but for their `uri`s, and the place of each worker and token that sent any."""
    rows, stored = np.empty(len(listing.rows), counted_layout(len(_declared(listing.spec)))), listing.rows
    rows["number"], rows["seconds"], rows["generation"] = (
        listing.numbers,
        listing.seconds,
        stored["generation"],
    )
    rows["scores"], rows["averaged"] = listing.declared_scores, listing.are_averaged
    rows["conflicting"], rows["attempt"] = np.divmod(stored["attempt"], CONFLICTING)
    keys, source_places = np.unique(stored["worker"], return_inverse=True)
    sources, senders = map(listing.names.__getitem__, keys.tolist()), dict[tuple[str, str], int]()
    places = [senders.setdefault((worker_of(one), token_of(one)), len(senders)) for one in sources]
    rows["sender"] = np.array(places, np.uint32)[source_places]
    return rows, senders


def _of_listing(listing: Listing, end: int) -> RolloutColumns:
    (rows, senders), uris = counted_rows(listing), list(map(str.encode, listing.uris()))
    rows["uri"], losers = np.fromiter(map(len, uris), np.uint32, len(uris)), dict[tuple[str, str], int]()
    losses = [
        (
            number,
            one.rollout,
            one.age_s,
            losers.setdefault(one.lost_by, len(senders) + len(losers)) if one.lost_by else NOBODY,
            Cause[one.cause.upper()],
            bool(one.cut_short),
            SUSPICIONS.index(one.suspect or None),
        )
        for number, draws in listing.lost.items()
        for one in draws
    ]
    names = [name for name, _ in (*senders, *losers)]
    tokens, teams = [token for _, token in senders], [team for _, team in losers]
    return RolloutColumns(
        rows.tobytes(),
        b"".join(uris),
        np.array(losses, LOST_LAYOUT).tobytes(),
        names,
        tokens + [""] * len(losers),
        [""] * len(senders) + teams,
        end,
    )
