"""Prepares a leader's summaries for a `from_job` whose rows stand for other rollouts than the old job's."""

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import Draws
from clippool.model.rollouts import Layout, has_blocks
from clippool.model.spans import spans
from clippool.model.spec import Spec
from clippool.model.summaries import Blocks
from clippool.protocol.reports.drawn import RESUMED, drawn_of
from clippool.protocol.reports.draws.sent import only
from clippool.protocol.reports.fold import folded, with_own_keys
from clippool.protocol.reports.summed import are_absent, are_summaries, without_absent
from clippool.protocol.reports.values import Reports


def _blocks_of(spec: Spec) -> Blocks:
    return Blocks(Layout.of(spec).per_shard, spec.most_rollouts or 1)


def reblocked(spec: Spec, old: Spec, counted: Reports, late: Reports) -> tuple[Spec, Reports, Reports]:
    """The old job as the new one can take it.

    If their rows differ, its complete shards become whole reports, and its others keep only their lost draws.
    """
    before, after, rows = _blocks_of(old), _blocks_of(spec), counted.draws.array
    if not old.task or before == after:
        return old, counted, late
    if not (has_blocks(old) or has_blocks(spec) or (are_summaries(rows) & ~are_absent(rows)).any()):
        return old, replace(counted, draws=without_absent(counted.draws)), late
    whole = with_own_keys(folded(old, counted, only_complete=True))
    is_whole = np.zeros(old.shards, bool)
    is_whole[whole.array["shard"]] = True
    lost = _lost_in_new_rows(
        only(counted.draws, ~is_whole.take(rows["rollout"] // before.rows)), before, after
    )
    late = replace(late, rows=late.array[late.array["shard"] < old.shards].tobytes())
    old = replace(old, shards=spec.shards, rollouts_per_shard=None, max_rollouts_per_shard=spec.most_rollouts)
    return old, replace(whole, draws=lost), late


def _lost_in_new_rows(draws: Draws, before: Blocks, after: Blocks) -> Draws:
    """Each new row gets those of every old row with which it shares a rollout."""
    draws = draws.take(drawn_of(draws.array, RESUMED).lost.place)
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
