"""Prepares a leader's summaries for a `from_job` whose rows stand for other rollouts than the old job's."""

from collections import Counter
from functools import cache
from itertools import pairwise

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.draws import DRAW, IS_SHORT, Draws, Runner, Stage, merged
from clippool.model.provenance import LostDraw, Provenance, Source, teams_of, workers_of
from clippool.model.rollouts import AVERAGED, UNSCORED, Layout, has_blocks
from clippool.model.rows import Rows
from clippool.model.spans import Ints, spans
from clippool.model.spec import Spec
from clippool.model.summaries import Blocks
from clippool.protocol.reports.drawn import drawn_of
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.draws.sent import as_rows, merged_draws, only
from clippool.protocol.reports.fold import folded, with_own_keys
from clippool.protocol.reports.singles import Flags, Ranges, shards_of_cells
from clippool.protocol.reports.summed import (
    Counts,
    are_absent,
    are_summaries,
    counts_of,
    planned_sizes,
    without_absent,
)
from clippool.protocol.reports.uris import uris_at
from clippool.protocol.reports.values import Reports


def _blocks_of(spec: Spec) -> Blocks:
    return Blocks(Layout.of(spec).per_shard, spec.most_rollouts or 1)


def needs_reblocking(spec: Spec, old: Spec, draws: Draws) -> bool:
    is_resized = bool(old.task) and _blocks_of(old) != _blocks_of(spec)
    return is_resized and (has_blocks(old) or has_blocks(spec) or bool(are_summaries(draws.array).any()))


def reblocked(
    spec: Spec, old: Spec, counted: Reports, are_allowed: Flags, late: Reports
) -> tuple[Spec, Reports, Reports]:
    """The old job as the new one can take it, given the draws that it inherits.

    Its complete shards become whole reports. If the new job has blocks, the others' rows move into those.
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
    late = _only_cells(late, late.array["shard"] < old.shards)
    return replace(unplanned, shards=spec.shards), replace(whole, draws=_in_blocks(spec, old, rest)), late


def _only_cells(reports: Reports, which: Flags) -> Reports:
    rows = reports.array
    return replace(reports, rows=rows[which].tobytes(), uris=uris_at(rows, reports.uris, which))


def _in_blocks(spec: Spec, old: Spec, partial: Reports) -> Draws:
    """Each block gets the lost draws and a share of the scores of every old row that overlaps it.

    A block runs whole or not at all. So if it has a saved rollout, its others stay unscored.
    """
    cells, before, after = as_cells(old, partial), _blocks_of(old), _blocks_of(spec)
    if not cells.rows:
        return Draws(metrics=partial.draws.metrics)
    _, scores, pending = Ranges.of(layout := Layout.of(old), cells.array)
    numbers = (np.append(scores["shard"], pending["shard"]).astype(np.intp) - old.shards) % layout.rollouts
    sources = [cells.names[key] for key in np.append(scores["worker"], pending["worker"]).tolist()]

    # A *piece* is the rollouts that an old row and a block share.
    shards, row = np.divmod(numbers, before.rows)
    first, end = (one * before.rollouts // before.rows for one in (row, row + 1))
    low, high = ((one * after.rows - 1) // after.rollouts for one in (first + 1, end))
    whose, block = np.arange(len(row)).repeat(high + 1 - low), spans(low, high + 1 - low)
    first, end, blocks = first[whose], end[whose], shards[whose] * after.rows + block
    edges = [(one * after.rollouts // after.rows).clip(first, end) - first for one in (block, block + 1)]

    kinds: dict[int, dict[object, LostDraw]] = {}  # a block's draw stands for one of each of its rollouts
    for number, source in zip(blocks.tolist(), map(sources.__getitem__, whose.tolist()), strict=True):
        if isinstance(source, Provenance) and source.lost:
            for at, one in enumerate(source.lost):
                kinds.setdefault(number, {}).setdefault((at, one.cause, one.cut_short, one.suspect), one)
    lost = {number: list(own.values()) for number, own in kinds.items()}
    parts = [_lost_rows(lost, cells.metrics)]
    if count := int(whose.searchsorted(len(scores))):
        counts = _counts_in(old, partial.draws, scores)
        pieces = blocks[:count], whose[:count], np.stack([*edges, end - first])[:, :count]
        parts.append(_summaries(spec, scores, sources, counts, *pieces, lost))
    return merged(*parts)


def _counts_in(old: Spec, draws: Draws, scores: Rows) -> Counts:
    """Of these cells. One may be a team's own rollout, or have come from an earlier job's whole report."""
    _, squares, marks = np.moveaxis(scores["values"], 2, 0)
    n, squares = (marks != UNSCORED).astype(float), np.where(marks == AVERAGED, squares, 0)
    counted, numbers = drawn_of(draws.array).counted, scores["shard"] - old.shards
    own = counts_of(planned_sizes(old), draws, counted)
    at, rollouts = numbers.searchsorted(draws.array["rollout"][counted]), np.ones(len(scores), np.intp)
    rollouts[at], n[at], squares[at] = own.rollouts, own.n, own.squares
    return Counts(rollouts, n, squares, {at.item(place): lost for place, lost in own.lost.items()})


def _summaries(
    spec: Spec,
    scores: Rows,
    sources: list[Source],
    counts: Counts,
    blocks: Ints,
    whose: Ints,
    edges: Ints,
    lost: dict[int, list[LostDraw]],
) -> Draws:
    """`edges` has where each piece starts and ends in its old row, and that row's size.

    The pieces of a row have its means, so together they keep its figures.
    """
    starts, (begin, end, size) = np.diff(blocks, prepend=-1).nonzero()[0], edges
    block_of = np.diff(blocks, prepend=blocks[0]).astype(bool).cumsum()
    both = np.column_stack([counts.rollouts, counts.n]).astype(np.intp)[whose]
    shares = both * end[:, None] // size[:, None] - both * begin[:, None] // size[:, None]
    own, means = shares[:, 1:], scores["values"][whose, :, 0]
    n = np.add.reduceat(own, starts)
    mean = np.add.reduceat(own * means, starts) / np.maximum(n, 1)
    mean = mean.clip(np.minimum.reduceat(means, starts), np.maximum.reduceat(means, starts))
    spread = counts.squares[whose] * own / np.maximum(counts.n[whose], 1)
    squares = np.add.reduceat(spread + own * (means - mean[block_of]) ** 2, starts)
    planned = planned_sizes(spec).take(blocks[starts], mode="wrap")
    rollouts = np.maximum(planned + np.add.reduceat(shares[:, 0] - (end - begin), starts), n.max(axis=1))

    figures = list(map(list, zip(rollouts.tolist(), n.tolist(), squares.tolist(), strict=True)))
    for place in np.isin(whose, list(counts.lost)).nonzero()[0].tolist():
        summary = figures[block_of[place]]
        summary[3:] = [
            dict(sum(map(Counter, [*summary[3:], counts.lost[whose.item(place)]]), Counter[int]()))
        ]
    traces = list(map(msgspec.json.encode, figures))
    crews = [tuple(zip(workers_of(one), teams_of(one), strict=True)) for one in sources]
    runner_of, places = cache(_runner_of), whose.tolist()
    runners = [
        runner_of(tuple(dict.fromkeys(one for at in places[start:stop] for one in crews[at])))
        for start, stop in pairwise([*starts.tolist(), len(blocks)])
    ]
    keys = {one: one.key for one in set(runners)}

    rows = np.zeros(len(starts), DRAW)
    rows["runner"], rows["rollout"] = list(map(keys.__getitem__, runners)), blocks[starts]
    rows["draw"] = [len(lost.get(number, ())) for number in blocks[starts].tolist()]
    rows["stage"], rows["cut_short"], rows["trace_bytes"] = Stage.SCORED, True, list(map(len, traces))
    rows["suspect"] = IS_SHORT * ((n.min(axis=1) < rollouts) | (rollouts != planned))
    seconds = np.nan_to_num(scores["unscored"].view("<f4")[whose])
    rows["seconds"] = np.add.reduceat(seconds * (end - begin) / size, starts)
    by_key = {key: one for one, key in keys.items()}
    return Draws(rows.tobytes(), np.where(n, mean, np.nan).tobytes(), b"".join(traces), by_key, n.shape[1])


def _runner_of(crew: tuple[tuple[str, str], ...]) -> Runner:
    """Given the names and teams of a block's workers. A redo of any of them voids it."""
    names, teams = zip(*crew, strict=True)
    source = Provenance(names[0], names[1:], lost=(), teams=teams) if names[1:] else None
    return Runner(names[0], teams[0], source=source)


def _lost_rows(lost: dict[int, list[LostDraw]], metrics: int) -> Draws:
    each = [(number, at, one) for number in sorted(lost) for at, one in enumerate(lost[number])]
    runners = {who: Runner(*who or [""]) for who in {one.lost_by for *_, one in each}}
    keys, rows = {who: runner.key for who, runner in runners.items()}, np.zeros(len(each), DRAW)
    rows[["runner", "rollout", "draw", "seconds", "cause", "cut_short", "suspect"]] = [
        (
            *(keys[one.lost_by], number, at, one.age_s, Cause[one.cause.upper()]),
            *(bool(one.cut_short), SUSPICIONS.index(one.suspect or None)),
        )
        for number, at, one in each
    ]
    rows["stage"], scores = Stage.LOST, np.full((len(each), metrics), np.nan)
    return Draws(rows.tobytes(), scores.tobytes(), b"", {one.key: one for one in runners.values()}, metrics)
