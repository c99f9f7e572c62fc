"""A job's draws as the cells of single rollouts, for whatever shows or compares them one by one."""

from collections.abc import Mapping
from itertools import repeat
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.censoring import has_age
from clippool.model.draws import Draws, Runner, text_sizes
from clippool.model.provenance import CENSORING_CAUSES, LostDraw, Provenance, Source, source_key
from clippool.model.rollouts import SCORED, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spans import Ints
from clippool.model.spec import Spec
from clippool.protocol.reports.crews import cut
from clippool.protocol.reports.drawn import (
    AT_CLOSE,
    STILL_RUNNING,
    LostRows,
    drawn_of,
    draws_between,
    texts_of,
)
from clippool.protocol.reports.draws.sent import only, with_sent_packed
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.singles import Ranges, shards_of_cells
from clippool.protocol.reports.uris import SIZE_MASK, TAG_BIT
from clippool.protocol.reports.values import Reports, row_dtype

Lists = dict[int, tuple[LostDraw, ...]]  # by the number of their rollout

_CAUSES: list[Any] = [cause.name.lower() for cause in Cause]


def as_cells(spec: Spec, reports: Reports, open_as: Cause = AT_CLOSE, *, with_uris: bool = False) -> Reports:
    """The same rollouts with no draws. A rollout's sent row counts in place of a leader's."""
    reports = with_sent_packed(Layout.of(spec), reports, with_uris=with_uris)
    if not (draws := reports.draws).rows:
        return reports
    layout, (counted, lost) = Layout.of(spec), drawn_of(draws.array, open_as)
    had = Ranges.of(layout, np.frombuffer(reports.rows, row_dtype(draws.metrics)))
    had_numbers = had.scores["shard"].astype(np.intp) - layout.shards
    lists = lost_lists(draws, lost, layout.per_shard)
    for number in lists.keys() & had_numbers.tolist():
        del lists[number]
    counted = counted[~np.isin(draws.array["rollout"].take(counted), had_numbers)]
    numbers = draws.array["rollout"].take(counted).astype(np.intp)

    # The draws that an earlier job lost come first in their rollouts' lists.
    pending = had.losses["shard"].astype(np.intp) - layout.losses_from
    goes_on = np.isin(pending, np.append(numbers, list(lists)))
    for number, key in zip(pending[goes_on].tolist(), had.losses["worker"][goes_on].tolist(), strict=True):
        if isinstance(source := reports.names[key], Provenance) and source.lost:
            lists[number] = source.lost + lists.get(number, ())

    names, scores = dict(reports.names), _score_cells(layout, draws, counted)
    _add_sources(scores, draws, counted, lists, names, with_uris)
    left = sorted(lists.keys() - numbers.tolist())
    losses = _pending_cells(layout, draws.metrics, {number: lists[number] for number in left}, names)
    parts = had.whole, had.scores, scores, had.losses[~goes_on], losses
    cells = np.frombuffer(b"".join(part.tobytes() for part in parts), scores.dtype)
    if reports.rows:
        cells = cells.take(cells["shard"].argsort(kind="stable"))
    return Reports(cells.tobytes(), names, draws.metrics, uris=reports.uris)


def of_cells(spec: Spec, reports: Reports, cells: NDArray[np.uint32]) -> Reports:
    """Its rows, with the sent rows of these cells' shards among them as packed rollouts."""
    if not reports.draws.count:
        return reports
    layout = Layout.of(spec)
    shards = distinct(shards_of_cells(layout, cells))
    draws = draws_between(reports.draws, shards[0] * layout.per_shard, (shards[-1] + 1) * layout.per_shard)
    draws = only(draws, np.isin(draws.array["rollout"] // layout.per_shard, shards))
    return with_sent_packed(layout, replace(reports, draws=draws))


def for_listing(spec: Spec, draws: Draws) -> tuple[Rows, dict[int, Source], Lists, Ints]:
    """The counted rollouts' cells, their runners, all lost draws so far, and where each `uri` starts.

    A cell's tag has only the size of its `uri`, and its source only the names of its worker and token.
    """
    layout, (counted, lost) = Layout.of(spec), drawn_of(rows := draws.array, STILL_RUNNING)
    cells, sizes = _score_cells(layout, draws, counted), text_sizes(rows)
    cells["worker"] = keys = rows["runner"][counted]
    uri_bytes = np.minimum(rows["uri_bytes"][counted], SIZE_MASK)
    cells["values"].view(np.uint64)[:, 0, 1] = np.uint64(TAG_BIT) | uri_bytes
    runners = list(map(draws.runners.__getitem__, used := distinct(keys).tolist()))
    sources = map(Provenance, [one.name for one in runners], repeat(()), [one.token for one in runners])
    names = dict[int, Source](zip(used, sources, strict=True))
    return cells, names, lost_lists(draws, lost, layout.per_shard), (sizes.cumsum() - sizes).take(counted)


def lost_lists(draws: Draws, lost: LostRows, per_shard: int) -> Lists:
    losers = map(draws.runners.__getitem__, draws.array["runner"].take(lost.place).tolist())
    each = map(
        LostDraw,
        (lost.rollout % per_shard).tolist(),
        map(_CAUSES.__getitem__, lost.cause.tolist()),
        lost.age_s.tolist(),
        [(one.name, one.team) if one.name else UNSET for one in losers],
        [one or UNSET for one in lost.cut_short.tolist()],
        [SUSPICIONS[one] or UNSET for one in lost.suspect.tolist()],
    )
    starts = np.diff(lost.rollout, prepend=-1).nonzero()[0]
    lists = cut(tuple(each), starts, np.append(starts[1:], len(lost.rollout))[: len(starts)])
    return dict(zip(lost.rollout[starts].tolist(), lists.tolist(), strict=True))


def _score_cells(layout: Layout, draws: Draws, counted: Ints) -> Rows:
    own, scores = draws.array.take(counted), draws.score_matrix.take(counted, axis=0)
    cells = np.zeros(len(own), row_dtype(draws.metrics))
    cells["shard"], cells["unscored"] = own["rollout"] + layout.shards, own["seconds"].view("<u4")
    cells["attempt"], cells["generation"] = np.minimum(own["draw"], limits.MAX_ATTEMPT), own["generation"]
    cells["values"][:, :, 0] = np.where(has_score := scores == scores, scores + 0.0, 0.0)
    cells["values"][:, :, 2] = np.where(has_score, SCORED, UNSCORED)
    return cells


def _add_sources(
    cells: Rows, draws: Draws, counted: Ints, lists: Lists, names: dict[int, Source], with_uris: bool
) -> None:
    """Rollouts of one runner share a source, unless they have lost draws or a `uri`."""
    own = draws.array.take(counted)
    runners, places = np.unique(own["runner"], return_inverse=True)
    shared = [source_of(draws.runners[key]) for key in runners.tolist()]
    keys = _keys_of(shared, names).take(places)
    has_uri = (own["uri_bytes"] > 0) & with_uris
    has_lost = np.isin(own["rollout"], np.fromiter(lists, np.intp))
    at = (has_uri | has_lost).nonzero()[0]
    uris = texts_of(draws, counted.take(at), "uri") if with_uris else [""] * len(at)
    sources = [
        replace(shared[place], lost=(lost := lists.get(number, ())), uri=uri, dealt_to=_first_loser(lost))
        for place, number, uri in zip(places[at].tolist(), own["rollout"][at].tolist(), uris, strict=True)
    ]
    cells["values"].view(np.uint64)[:, 0, 1] = (keys >> np.uint64(2)) * (has_uri & ~has_lost)  # its likeness
    keys[at] = _keys_of(sources, names)
    cells["worker"] = keys


def source_of(runner: Runner) -> Provenance:
    return runner.source or Provenance(runner.name, token=runner.token, lost=(), teams=(runner.team,))


def _first_loser(lost: tuple[LostDraw, ...]) -> tuple[str, str] | None:
    censored = (one for one in lost if one.cause in CENSORING_CAUSES and has_age(one))
    return next((one.lost_by for one in censored if one.lost_by), None)


def _pending_cells(
    layout: Layout, metrics: int, lists: Mapping[int, tuple[LostDraw, ...]], names: dict[int, Source]
) -> Rows:
    cells = np.zeros(len(lists), row_dtype(metrics))
    cells["worker"] = _keys_of([Provenance("", lost=lost) for lost in lists.values()], names)
    cells["shard"] = np.fromiter(lists, np.intp) + layout.losses_from
    cells["attempt"] = [limits.MAX_ATTEMPT - len(lost) for lost in lists.values()]
    cells["unscored"], cells["values"][:, :, 2] = np.float32("nan").view("<u4"), UNSCORED
    return cells


def _keys_of(sources: list[Provenance], names: dict[int, Source]) -> Any:
    """It adds them to `names`."""
    names.update(zip(keys := list(map(source_key, sources)), sources, strict=True))
    return np.array(keys, np.uint64)
