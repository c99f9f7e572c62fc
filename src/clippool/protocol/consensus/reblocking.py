"""Prepares a leader's summaries for a `from_job` whose rows stand for other rollouts than the old job's."""

import numpy as np
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.draws import Draws, Stage
from clippool.model.errors import Invalid
from clippool.model.rollouts import Layout, has_blocks
from clippool.model.spans import spans
from clippool.model.spec import Spec
from clippool.model.summaries import Blocks
from clippool.protocol.reports.draws.sent import as_rows, merged_draws, only
from clippool.protocol.reports.fold import folded, with_own_keys
from clippool.protocol.reports.singles import Flags, shards_of_cells
from clippool.protocol.reports.summed import (
    are_absent,
    are_summaries,
    without_absent,
)
from clippool.protocol.reports.uris import uris_at
from clippool.protocol.reports.values import Reports


class Unfinished(Invalid):
    """The new job can take these rollouts only `with_rows_of` the old one."""


def with_rows_of(spec: Spec, old: Spec) -> Spec | None:
    """None if it would have too many."""
    rows = Layout.of(old).per_shard
    return replace(spec, rows_per_shard=rows) if spec.shards * rows <= limits.MAX_KEPT_ROWS else None


def _blocks_of(spec: Spec) -> Blocks:
    return Blocks(Layout.of(spec).per_shard, spec.most_rollouts or 1)


def needs_reblocking(spec: Spec, old: Spec, draws: Draws) -> bool:
    is_resized = bool(old.task) and _blocks_of(old) != _blocks_of(spec)
    return is_resized and (has_blocks(old) or has_blocks(spec) or bool(are_summaries(draws.array).any()))


def reblocked(
    spec: Spec, old: Spec, counted: Reports, are_allowed: Flags, late: Reports
) -> tuple[Spec, Reports, Reports]:
    """The old job as the new one can take it, given the draws that it inherits.

    Its complete shards become whole reports. A block runs whole or not at all, so new blocks can take only
    the others' lost draws. If those have saved rollouts, this raises `Unfinished`.
    """
    counted, layout = _only_cells(counted, are_allowed), Layout.of(old)
    is_whole, rows = np.full(old.shards, has_blocks(old) or has_blocks(spec)), counted.draws.array
    is_whole[rows["rollout"][are_summaries(rows) & ~are_absent(rows)] // layout.per_shard] = True
    reports, sent = as_rows(layout, counted)  # a shard with summaries is folded from rows alone
    stored = replace(reports, draws=merged_draws(sent, counted.draws)) if sent.rows else counted
    whole = with_own_keys(folded(old, stored, only_complete=True))
    whole = _only_cells(whole, is_whole[whole.array["shard"]])
    is_whole = np.isin(np.arange(old.shards), whole.array["shard"])
    rest = _only_cells(counted, ~is_whole[shards_of_cells(layout, counted.array["shard"])])
    rest = replace(
        rest, draws=without_absent(only(rest.draws, ~is_whole[rows["rollout"] // layout.per_shard]))
    )
    unplanned = replace(old, rollouts_per_shard=None, max_rollouts_per_shard=old.most_rollouts)
    if not has_blocks(spec):
        cells = np.concatenate([whole.array, rest.array.astype(whole.array.dtype)])
        cells = cells.take(cells["shard"].argsort(kind="stable"))
        names = {**rest.names, **whole.names}
        return unplanned, replace(rest, rows=cells.tobytes(), names=names, metrics=whole.metrics), late
    if rest.rows or (rest.draws.array["stage"] == int(Stage.SCORED)).any():
        raise Unfinished(
            f"from_job: job {spec.from_job} has unfinished shards, whose saved rollouts fit no blocks of a "
            f"job of {spec.shards:,} shards. Finish it first with a from_job of {old.shards:,} shards"
        )
    lost = _lost_in_new_rows(rest.draws, _blocks_of(old), _blocks_of(spec))
    late = _only_cells(late, late.array["shard"] < old.shards)
    return replace(unplanned, shards=spec.shards, rows_per_shard=0), replace(whole, draws=lost), late


def _only_cells(reports: Reports, which: Flags) -> Reports:
    rows = reports.array
    return replace(reports, rows=rows[which].tobytes(), uris=uris_at(rows, reports.uris, which))


def _lost_in_new_rows(draws: Draws, before: Blocks, after: Blocks) -> Draws:
    """Each new row gets those of every old row with which it shares a rollout."""
    shards, row = np.divmod(draws.array["rollout"].astype(np.intp), before.rows)
    blocks = list(map(before.of, row.tolist()))
    firsts = np.array([after.row_of(one[0]) for one in blocks], np.intp)
    counts = np.array([after.row_of(one[-1]) for one in blocks], np.intp) + 1 - firsts
    numbers = spans(shards * after.rows + firsts, counts)
    order = numbers.argsort(kind="stable")
    rows = (draws := draws.take(np.arange(len(row)).repeat(counts).take(order))).array.copy()
    rows["rollout"] = numbers = numbers.take(order)
    rows["draw"] = np.arange(len(rows)) - numbers.searchsorted(numbers)
    return replace(draws, rows=rows.tobytes())
