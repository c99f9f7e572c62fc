"""The reports and rows that a job takes over from its `from_job`. They are copied once, a slice at a time."""

import hashlib
import io
from collections import ChainMap
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.draws import Draws
from clippool.model.provenance import Source, workers_of
from clippool.model.rollouts import KEPT_ROWS_FORMAT, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.protocol.consensus.carrying_on import in_new_cells, with_reruns_marked
from clippool.protocol.consensus.inheriting import Inherited, in_new_numbers, inherited
from clippool.protocol.consensus.reblocking import Unfinished, needs_reblocking, reblocked, with_rows_of
from clippool.protocol.consensus.state import column_ranges
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.sent import as_rows, only
from clippool.protocol.reports.duplicates import Outdated, differ
from clippool.protocol.reports.ended import beaten_at_a_cost, sizes_of_rows
from clippool.protocol.reports.names import Introductions, distinct
from clippool.protocol.reports.packing import pack_slice
from clippool.protocol.reports.reruns import Failed, losses_listed_in, with_sources
from clippool.protocol.reports.singles import (
    are_complete,
    arrived_in,
    by_rollout,
    cells_in,
    seen_of,
    shards_of_cells,
)
from clippool.protocol.reports.sources import sources_in
from clippool.protocol.reports.tables import with_draws
from clippool.protocol.reports.uris import tags_of, uris_at
from clippool.protocol.reports.values import NO_REPORTS, Losses, Reports


class TakenOver(NamedTuple):
    """The reports are in `reports`, or else in `packed`."""

    reports: Reports = Reports()
    packed: Sequence[bytes] = ()
    digest: bytes = NO_REPORTS
    shards: float = 0  # with a single rollout as its share of one
    workers: frozenset[str] = frozenset()
    has_outdated: bool = False
    failed: Failed = None  # in place of the old job's failed shards, if these reports show some of those


def losses_left_out(spec: Spec, old: Spec, counted: Reports) -> Losses:
    """The lost draws that the reports of `without_workers` list. Those of `without_shards` start afresh."""
    if not (spec.task and spec.without_workers and counted.rows):
        return {}
    shards, keys = shards_of_cells(Layout.of(old), counted.array["shard"]), counted.array["worker"]
    are_out = ~are_taken_over(spec, shards, keys, counted.names) & (shards < spec.shards)
    are_out &= are_taken_over(replace(spec, without_workers=None), shards, keys)
    return losses_listed_in(shards[are_out], keys[are_out], counted.names, set(spec.without_workers))


def with_all_taken(
    spec: Spec, old: Spec, take: Callable[[Spec], TakenOver], known_format: int
) -> tuple[Spec, TakenOver]:
    """The job keeps the old one's rows if its own blocks could not hold the saved rollouts."""
    try:
        return spec, take(spec)
    except Unfinished:
        if known_format < KEPT_ROWS_FORMAT or not (kept := with_rows_of(spec, old)):
            raise
    return kept, take(kept)


def taken_over(
    spec: Spec,
    counted: Reports,
    late: Reports,
    outdated: Outdated | None = None,
    old: Spec | None = None,
    failed: Failed = None,
) -> TakenOver:
    """For each cell of the `old` job its counted row, or else its best late one, of those that `spec` allows.

    `late` is `ranked`. A shard whose allowed late reports differ is flagged, as in an open job. The `draws`
    of `counted` are a leader's, and its sent rows are packed.
    """
    before = Layout.of(old := old or spec)
    if outdated and outdated.generations and not old.task:
        counted, late = (_with_outdated_marked(one, outdated) for one in (counted, late))
    drawn = inherited(spec, old, counted.draws.whole(), _have_scores(before, counted))
    if needs_reblocking(spec, old, drawn.draws):
        are_allowed = _are_allowed(spec, before, counted) if counted.rows else np.zeros(0, bool)
        old, counted, late = reblocked(spec, old, replace(counted, draws=drawn.draws), are_allowed, late)
        before, drawn = Layout.of(old), Inherited.of(old, counted.draws)
    if not (arrays := [one.array for one in (counted, late) if one.rows]):
        return _of_rows(spec, old, Reports(metrics=drawn.draws.metrics, draws=drawn.draws))
    shards = np.concatenate([array["shard"] for array in arrays])
    allowed = np.concatenate(
        [_are_allowed(spec, before, one) for one in (counted, late) if one.rows]
    ).nonzero()[0]
    first, last, dtype = arrays[0], arrays[-1], arrays[0].dtype
    late_from = len(shards) - len(late.array)
    if has_singles := bool(shards.max() >= before.shards or drawn.draws.rows):
        attempts = np.concatenate([array["attempt"] for array in arrays])
        are_scored = np.concatenate([(array["values"][:, :, 2] != UNSCORED).any(axis=1) for array in arrays])
        allowed = _without_spent(old, shards, attempts, are_scored, allowed, late_from, drawn)
    best_first = allowed
    if late.rows and outdated and outdated.generations:
        are_older = np.concatenate(
            [outdated.knowing(one.names.get).are_older(one.array) for one in (counted, late) if one.rows]
        ).take(allowed)
        are_late = allowed >= late_from
        sizes = np.concatenate(list(map(sizes_of_rows, arrays))).take(allowed)
        are_beaten = beaten_at_a_cost(before, old.planned_rollouts, shards.take(allowed), sizes, are_older)
        stays, is_last = ~(are_late & are_beaten), are_late & are_older
        best_first, allowed = np.append(allowed[~is_last], allowed[is_last & stays]), allowed[stays]
    places = best_first.take(np.unique(shards.take(best_first), return_index=True)[1])
    disputed = _disputed(late.array, allowed[allowed >= late_from] - late_from)
    known = ChainMap[int, Source](counted.names, late.names, {0: ""})  # type: ignore[arg-type]  # only read
    metrics = dtype["values"].shape[0]
    step = max(values.SLICE_BYTES // ((counted.size_bytes + late.size_bytes) // len(shards)), 1)

    def rows_from(start: int) -> Rows:
        some = places[start : start + step]
        rows, is_late = first.take(some, mode="clip"), some >= late_from
        rows[is_late] = last.take(some[is_late] - late_from)
        rows["generation"] = 0
        rows["attempt"][is_late & np.isin(rows["shard"], disputed)] |= values.CONFLICTING
        return rows

    slices = map(rows_from, range(0, len(places), step))
    adds_rollouts = spec.top_ups > old.top_ups
    if not (has_singles or (adds_rollouts and len(places))):
        return _gathered(slices, known, metrics, len(places), len(places) > step)
    chosen = Reports(b"".join([rows.tobytes() for rows in slices]), dict(known), metrics)
    unmarked = None
    if adds_rollouts and failed and not spec.task:
        chosen, unmarked = with_reruns_marked(old, chosen, failed)
    if drawn.draws.rows:  # a late list of lost draws has those of its rollout's rows too
        cells = shards.take(places)
        covering = cells[(cells < before.losses_from) | (places >= late_from)]
        are_covered = _are_covered(before, covering).take(drawn.draws.array["rollout"])
        chosen = replace(chosen, draws=only(drawn.draws, ~are_covered))
    return _of_rows(spec, old, chosen, counted)._replace(failed=unmarked)


def _with_outdated_marked(reports: Reports, outdated: Outdated) -> Reports:
    """The new job has no redos by which to tell them."""
    if not reports.rows:
        return reports
    are_older = outdated.knowing(reports.names.get).are_older(reports.array)
    return with_sources(reports, are_older, lambda source: replace(source, is_outdated=True))


def _have_scores(layout: Layout, reports: Reports) -> NDArray[np.bool_]:
    """By shard."""
    found, cells = np.zeros(layout.shards, bool), reports.array["shard"]
    found[shards_of_cells(layout, cells[cells < layout.losses_from]) if reports.draws.rows else []] = True
    return found


def _are_covered(layout: Layout, cells: NDArray[np.uint32]) -> NDArray[np.bool_]:
    """By rollout: whether one of these cells is its own or its shard's."""
    seen = seen_of(layout, cells)
    found: NDArray[np.bool_] = (by_rollout(layout, seen).any(axis=0) | seen[: layout.shards, None]).ravel()
    return found


def _of_rows(spec: Spec, old: Spec, chosen: Reports, counted: Reports | None = None) -> TakenOver:
    """`chosen` is in the old job's cells and numbers. Its uris are among those of `counted`."""
    if chosen.is_empty:
        return TakenOver()
    layout, metrics, draws = Layout.of(spec), chosen.metrics, Draws(metrics=chosen.metrics)
    moved = in_new_cells(spec, old, chosen, adds_rollouts=spec.top_ups > old.top_ups)
    arrived: float = len(moved.array)
    if layout.per_shard:
        drawn = in_new_numbers(spec, old, chosen.draws)
        arrived = arrived_in(layout, seen_of(layout, cells_in(spec, replace(moved, draws=drawn))))
        uris = _moved_uris(counted, Layout.of(old), layout, moved.array) if counted and counted.uris else b""
        moved, sent = as_rows(layout, replace(moved, uris=uris))
        columns = sent.rows + drawn.rows, sent.scores + drawn.scores, sent.text + drawn.text
        draws = Draws(*columns, {**sent.runners, **drawn.runners}, metrics)
    rows, step = moved.array, moved.rows_in(values.SLICE_BYTES)
    slices = (rows[start : start + step] for start in range(0, len(rows), step))
    is_large = len(rows) > step or Reports(draws=draws).length > values.SLICE_BYTES
    return _gathered(slices, moved.names, metrics, arrived, is_large, draws)


def _moved_uris(counted: Reports, before: Layout, layout: Layout, rows: Rows) -> bytes:
    """Those of the counted rows that have moved to these, in the cells of `layout`. A late one has no tag."""
    cells = rows["shard"][tags_of(rows) > 0]
    shards, rollouts = np.divmod(cells.astype(np.intp) - layout.shards, layout.per_shard)
    held = np.ascontiguousarray(counted.array["shard"])
    places = held.searchsorted((before.shards + shards * before.per_shard + rollouts).astype(held.dtype))
    return uris_at(counted.array, counted.uris, places)


def _without_spent(
    old: Spec,
    cells: NDArray[np.uint32],
    attempts: NDArray[np.uint32],
    are_scored: NDArray[np.bool_],
    allowed: NDArray[np.intp],
    late_from: int,
    drawn: Inherited,
) -> NDArray[np.intp]:
    """The `allowed` places, less the late rows of complete shards, and the shorter lists of losses.

    A shard whose rollouts all lack a score is missing from the old result, so its late rows stay. So does a
    team's late list of losses, which like a late failure may show that a counted rollout was a rerun.
    """
    layout = Layout.of(old)
    cells, attempts, is_late = cells.take(allowed), attempts.take(allowed), allowed >= late_from
    seen = seen_of(layout, cells[~is_late])
    seen[layout.shards : layout.losses_from] |= drawn.is_complete
    were_complete = are_complete(layout, seen)
    shards, had_score = shards_of_cells(layout, cells), np.zeros(layout.shards, bool)
    had_score[shards[are_scored.take(allowed) & ~is_late & (cells < layout.losses_from)]] = True
    had_score[drawn.is_complete.nonzero()[0] // layout.per_shard] = True
    is_spent = is_late & (were_complete & had_score)[shards] & (bool(old.task) | (cells < layout.losses_from))
    if drawn.draws.rows:
        numbers, is_list = (
            (cells.astype(np.intp) - layout.shards) % layout.rollouts,
            cells >= layout.losses_from,
        )
        lost = np.bincount(drawn.draws.array["rollout"], minlength=layout.rollouts).take(numbers)
        is_known = drawn.is_complete.take(numbers) | (is_list & (limits.MAX_ATTEMPT - attempts <= lost))
        is_spent |= is_late & (cells >= layout.shards) & is_known
    losses = ((cells >= layout.losses_from) & ~is_spent).nonzero()[0]
    losses = losses[np.lexsort((attempts[losses], cells[losses]))]
    is_spent[losses[1:][cells[losses[1:]] == cells[losses[:-1]]]] = True
    kept: NDArray[np.intp] = allowed[~is_spent]
    return kept


def _gathered(
    slices: Iterable[Rows],
    known: Mapping[int, Source],
    metrics: int,
    shards: float,
    is_packed: bool,
    draws: Draws | None = None,
) -> TakenOver:
    names, digest, packed, plain = Introductions(known), hashlib.sha256(), [], io.BytesIO()
    for rows in slices:
        digest.update(part := rows.tobytes())
        named = names.for_next(rows["worker"])
        if is_packed:
            packed.append(pack_slice(Reports(part, named, metrics)))
        else:
            plain.write(part)
    whole = with_draws(Reports(plain.getvalue(), names.given, metrics), draws := draws or Draws())
    for data in whole.after_rows():
        digest.update(data)
    for some in draws.slices(values.SLICE_BYTES) if is_packed else ():
        runners = {key: some.runners[key] for key in distinct(some.array["runner"]).tolist()}
        packed.append(pack_slice(Reports(metrics=metrics, draws=replace(some, runners=runners))))
    sources = [*names.given.values(), *sources_in(Reports(draws=draws))]
    workers = frozenset(name for source in sources for name in workers_of(source))
    has_outdated = any(not isinstance(one, str) and one.is_outdated for one in sources)
    return TakenOver(
        Reports() if is_packed else whole, packed, digest.digest(), shards, workers, has_outdated
    )


def _are_allowed(spec: Spec, layout: Layout, reports: Reports) -> NDArray[np.bool_]:
    rows = reports.array
    allowed = are_taken_over(spec, shards_of_cells(layout, rows["shard"]), rows["worker"], reports.names)
    for column, value_range in enumerate(column_ranges(spec)):
        estimate, _, n = rows["values"][:, column].T
        if value_range:
            allowed &= (
                ((estimate >= value_range[0]) & (estimate <= value_range[1])) | (n == 0) | (n == UNSCORED)
            )
    return allowed


def _disputed(late: Rows, places: NDArray[np.intp]) -> NDArray[np.uint32]:
    """The shards for which the rows at these places differ."""
    shards = late["shard"].take(places)
    pairs = (shards[1:] == shards[:-1]).nonzero()[0]
    differs = differ(late.take(places[pairs]), late.take(places[pairs + 1]))
    disputed: NDArray[np.uint32] = shards.take(pairs).compress(differs)
    return disputed
