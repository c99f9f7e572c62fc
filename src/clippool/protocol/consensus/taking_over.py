"""The reports that a job takes over from its `from_job`. They are copied once, a slice at a time."""

import hashlib
import io
from collections import ChainMap
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.provenance import Source, workers_of
from clippool.model.rollouts import UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.protocol.consensus.carrying_on import in_new_cells, with_reruns_marked
from clippool.protocol.consensus.state import column_ranges
from clippool.protocol.reports import values
from clippool.protocol.reports.duplicates import Outdated, differ
from clippool.protocol.reports.ended import beaten_at_a_cost, sizes_of_rows
from clippool.protocol.reports.names import Introductions
from clippool.protocol.reports.packing import pack_slice
from clippool.protocol.reports.reruns import Failed, losses_listed_in
from clippool.protocol.reports.singles import are_complete, arrived_in, seen_of, shards_of_cells
from clippool.protocol.reports.uris import Uris
from clippool.protocol.reports.values import NO_REPORTS, Losses, Reports


class TakenOver(NamedTuple):
    """The reports are in `reports`, or else in `packed`."""

    reports: Reports = Reports()
    packed: Sequence[bytes] = ()
    digest: bytes = NO_REPORTS
    shards: float = 0  # with a single rollout as its share of one
    workers: frozenset[str] = frozenset()
    failed: Failed = None  # in place of the old job's failed shards, if these reports show some of those


def losses_left_out(spec: Spec, old: Spec, counted: Reports) -> Losses:
    """The lost draws that the reports of `without_workers` list. Those of `without_shards` start afresh."""
    if not (spec.task and spec.without_workers and counted.rows):
        return {}
    shards, keys = shards_of_cells(Layout.of(old), counted.array["shard"]), counted.array["worker"]
    are_out = ~are_taken_over(spec, shards, keys, counted.names) & (shards < spec.shards)
    are_out &= are_taken_over(replace(spec, without_workers=None), shards, keys)
    return losses_listed_in(shards[are_out], keys[are_out], counted.names, set(spec.without_workers))


def taken_over(
    spec: Spec,
    counted: Reports,
    late: Reports,
    outdated: Outdated | None = None,
    old: Spec | None = None,
    failed: Failed = None,
) -> TakenOver:
    """For each cell of the `old` job its counted row, or else its best late one, of those that `spec` allows.

    `late` is `ranked`. A shard whose allowed late reports differ is flagged, as in an open job.
    """
    if not (arrays := [one.array for one in (counted, late) if one.rows]):
        return TakenOver()
    shards = np.concatenate([array["shard"] for array in arrays])
    before = Layout.of(old := old or spec)
    allowed = np.concatenate(
        [_are_allowed(spec, before, one) for one in (counted, late) if one.rows]
    ).nonzero()[0]
    first, last, dtype = arrays[0], arrays[-1], arrays[0].dtype
    late_from = len(shards) - len(late.array)
    if has_singles := bool(shards.max() >= before.shards):
        attempts = np.concatenate([array["attempt"] for array in arrays])
        are_scored = np.concatenate([(array["values"][:, :, 2] != UNSCORED).any(axis=1) for array in arrays])
        allowed = _without_spent(old, shards, attempts, are_scored, allowed, late_from)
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
    if not len(places) or not (has_singles or adds_rollouts):
        return _gathered(slices, known, metrics, len(places), len(places) > step)
    chosen = Reports(b"".join([rows.tobytes() for rows in slices]), dict(known), metrics)
    unmarked = None
    if adds_rollouts and failed and not spec.task:
        chosen, unmarked = with_reruns_marked(old, chosen, failed)
    moved, layout = in_new_cells(spec, old, chosen, adds_rollouts=adds_rollouts), Layout.of(spec)
    rows, step = moved.array, replace(moved, uris=counted.uris).rows_in(values.SLICE_BYTES)
    arrived = arrived_in(layout, seen_of(layout, rows["shard"])) if layout.per_shard else len(rows)
    moved_slices = (rows[start : start + step] for start in range(0, len(rows), step))
    uris_of = _moved_uris(counted, before, layout)
    taken = _gathered(moved_slices, moved.names, metrics, arrived, len(rows) > step, uris_of)
    return taken._replace(failed=unmarked)


def _moved_uris(counted: Reports, before: Layout, layout: Layout) -> Callable[[Rows], bytes]:
    """Finds the uris of counted rows that have moved to the cells of `layout`."""
    (held := Uris(before.losses_from)).add(counted.rows, counted.array.itemsize, counted.uris)

    def uris_of(rows: Rows) -> bytes:
        shards, rollouts = np.divmod(rows["shard"].astype(np.intp) - layout.shards, layout.per_shard or 1)
        return held.of(rows, before.shards + shards * before.per_shard + rollouts)

    return uris_of


def _without_spent(
    old: Spec,
    cells: NDArray[np.uint32],
    attempts: NDArray[np.uint32],
    are_scored: NDArray[np.bool_],
    allowed: NDArray[np.intp],
    late_from: int,
) -> NDArray[np.intp]:
    """The `allowed` places, less the late rows of complete shards, and the shorter lists of losses.

    A shard whose rollouts all lack a score is missing from the old result, so its late rows stay. So does a
    team's late list of losses, which like a late failure may show that a counted rollout was a rerun.
    """
    layout = Layout.of(old)
    cells, attempts, is_late = cells.take(allowed), attempts.take(allowed), allowed >= late_from
    were_complete = are_complete(layout, seen_of(layout, cells[~is_late]))
    shards, had_score = shards_of_cells(layout, cells), np.zeros(layout.shards, bool)
    had_score[shards[are_scored.take(allowed) & ~is_late & (cells < layout.losses_from)]] = True
    is_spent = is_late & (were_complete & had_score)[shards] & (bool(old.task) | (cells < layout.losses_from))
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
    uris_of: Callable[[Rows], bytes] = lambda rows: b"",
) -> TakenOver:
    names, digest, packed, plain = Introductions(known), hashlib.sha256(), [], io.BytesIO()
    uris = io.BytesIO()
    for rows in slices:
        digest.update(part := rows.tobytes())
        uris.write(text := uris_of(rows))
        named = names.for_next(rows["worker"])
        if is_packed:
            packed.append(pack_slice(Reports(part, named, metrics, uris=text)))
        else:
            plain.write(part)
    whole = Reports(plain.getvalue(), names.given, metrics, uris=uris.getvalue())
    for data in whole.after_rows():
        digest.update(data)
    reports = Reports() if is_packed else whole
    workers = frozenset(name for source in names.given.values() for name in workers_of(source))
    return TakenOver(reports, packed, digest.digest(), shards, workers)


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
