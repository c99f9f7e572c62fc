"""The second half of running a plan: choose the rows that count, and fold them into one report a shard."""

import math
from typing import Any, NamedTuple

import numpy as np

from clippool.formats.cells.headings import has_batches
from clippool.formats.cells.numbering import groups_of
from clippool.formats.plan import DRAW_ROLES
from clippool.formats.rules import Rules
from clippool.formats.running import ambiguity
from clippool.formats.running.draws import Losses, has_uris, losses_of, with_draws, with_runners
from clippool.formats.running.reports import FileReports
from clippool.formats.running.rollouts import Rollouts
from clippool.formats.table import PLAIN, Floats, Ints, Mask, combined, first_rows, shown
from clippool.model.provenance import RETRIED, LostDraw, Provenance
from clippool.model.report import summarize
from clippool.model.rows import report_dtype
from clippool.model.scales import note_on_scales
from clippool.model.scores import NO_SCORE
from clippool.model.shardset import ShardSet

_MAX_NAMED_ROWS = 3


class Counted(NamedTuple):
    rows: Ints  # those that count, by shard
    is_retry: Mask  # by row: it stands in for an earlier draw that gave no score
    conflicting: Ints  # rows that lost to one with other scores
    replaced: Ints  # those, and the rows that lost to one with more scores
    losses: Losses


def execute(rollouts: Rollouts, rules: Rules) -> FileReports:
    table, plan, shard = rollouts.table, rollouts.plan, rollouts.shard
    counted = choose_rows(rollouts)
    starts = np.flatnonzero(np.diff(shard[counted.rows], prepend=-1))
    firsts, sizes = counted.rows[starts], np.diff(starts, append=len(counted.rows))
    rows = np.zeros(len(firsts), report_dtype(len(plan.metrics)))
    rows["shard"], rows["attempt"] = (
        shard[firsts],
        np.minimum.reduceat(rollouts.attempt[counted.rows], starts),
    )
    ranges = rules.ranges(list(plan.metrics))
    if plan.has_scores:
        for at, scores in enumerate(rollouts.scores[counted.rows].T):
            rows["values"][:, at] = _summaries(scores, sizes)
            _note_unscored(
                rollouts, at, counted.rows[np.isnan(scores) & rollouts.valid[counted.rows]], len(scores)
            )
            if not ranges[at] and ((scores == 0) | (scores == 1) | np.isnan(scores)).all():
                ranges[at] = (0.0, 1.0)
        rows["unscored"] = sizes - rows["values"][:, 0, 2]
    else:
        rows["values"], rows["unscored"] = rollouts.values[firsts], rollouts.unscored[firsts]
    kept, shards = rows["values"][:, :, 2].any(axis=1), rules.shards or int(shard.max()) + 1
    source, sources = _provenance(rollouts, counted, starts, shards)
    reports = FileReports(
        job=rules.job or "",
        rollouts=rollouts,
        counted=counted.rows,
        rows=rows[kept],
        firsts=firsts[kept],
        source=source[kept],
        sources=sources,
        shards=shards,
        value_ranges=ranges,
        groups=groups_of(rollouts.group, shard, shards, [] if rules.spec else table.notes),
        conflicting=ShardSet.of_sorted(np.unique(shard[counted.conflicting])),
        contested=np.unique(shard[counted.replaced]),
        invalid=ShardSet.of_sorted(np.unique(shard[~rollouts.valid & (shard >= 0)])),
    )
    _check_against_harness(reports)
    _note_scales(reports)
    return reports


def _units_and_takes(rollouts: Rollouts, rows: Ints) -> tuple[Ints, Ints]:
    """For each of these rows, its unit and its take.

    A *unit* is what counts once: a rollout if rows have rollout ids, else a task's run, or a shard's report.
    A *take* is a set of rows that fills a unit: one row, one list, or all that one attempt gave.
    """
    plan, each, record = rollouts.plan, np.arange(len(rollouts.shard)), rollouts.record
    unit, take = [rollouts.shard, rollouts.task.code], [each]
    unit += [] if plan.repeats == "last" else [rollouts.run.code]
    if not plan.has_scores:
        unit = unit[:1]
    elif plan.repeats == "rollouts":
        unit = [each]
    elif plan.of("rollout"):  # a row with a blank id is one of a kind, and a list's id is that of all in it
        unit += [np.where(rollouts.rollout.where(bool), rollouts.rollout.code, -1 - each)]
        unit += [] if record is None else [each - first_rows(record)[record]]
    elif record is not None:
        take = [record]
    else:  # a task's rollouts are often dealt to several workers, but a batch goes to one
        take = [rollouts.attempt, *([rollouts.worker.code] if has_batches(plan) else [])]
        if plan.repeats == "last":
            take = [*take, rollouts.run.code] if plan.marks_reruns else [each]
    units = combined(*(code[rows] for code in unit))
    return units, combined(units, *(code[rows] for code in take))


def choose_rows(rollouts: Rollouts) -> Counted:
    """Fill each unit with one take: the last if the plan says so, else the first that has scores."""
    plan, table = rollouts.plan, rollouts.table
    rows = np.flatnonzero((rollouts.shard >= 0) & (rollouts.valid | plan.has_scores))
    unit, take = _units_and_takes(rollouts, rows)
    is_retry = (rollouts.attempt > plan.first_attempt) & (plan.repeats in (None, "apart"))
    conflicting = replaced = rows[:0]
    kept = rows
    if take.max() > unit.max():
        at = first_rows(take)
        head, values = rows[at], rollouts.values[rows]
        n = np.column_stack([np.bincount(take, own) for own in values[:, :, 2].T])
        total = np.column_stack([np.bincount(take, own) for own in values[:, :, 0].T])
        lacking = (n == 0).sum(axis=1) * plan.has_scores
        ranks = (
            [first_rows(take[::-1])] if plan.repeats == "last" else [head, rollouts.attempt[head], lacking]
        )
        # A harness lists the rollouts that it planned, and such an entry is no later run of one.
        order = np.lexsort([*ranks, ~n.any(axis=1) & (plan.format != PLAIN.format)])
        winner = order[first_rows(unit[at][order])][unit[at]]
        lost, both = winner != np.arange(len(at)), (n > 0) & (n[winner] > 0)
        unequal = (n != n[winner]) | ~np.isclose(total, total[winner], rtol=1e-12, atol=0)
        unequal |= values[at, :, 1] != values[at[winner], :, 1]
        differs = (unequal & (both | (not plan.has_scores))).any(axis=1)
        ambiguity.check_repeats(rollouts, head[lost], head[winner[lost]], differs[lost])
        is_empty = ~n.any(axis=1)
        if plan.format == PLAIN.format and plan.repeats != "last":
            is_retry[head[winner[lost & is_empty & (head < head[winner])]]] = True
        who = combined(rollouts.worker.code[head], rollouts.attempt[head])
        is_other = unequal.any(axis=1) | (who != who[winner])
        matters = lost & is_other & (~is_empty | is_retry[head[winner]] | (plan.format == PLAIN.format))
        conflicting, replaced = head[differs], head[differs | matters]
        if same := int((lost & ~differs & ~is_empty)[take].sum()):
            what = "rollout" if plan.of("rollout") else "shard"
            table.notes.append(f"left out {same:,} of the rows, because a repeated {what} counts once")
        if len(conflicting):
            _note_conflicts(rollouts, int(differs[take].sum()), conflicting[0], head[winner[differs]][0])
        kept = rows[~lost[take]]
    kept = kept[np.argsort(rollouts.shard[kept], kind="stable")]
    return Counted(kept, is_retry, conflicting, replaced, losses_of(rollouts, rows, unit, kept))


def _note_conflicts(rollouts: Rollouts, count: int, row: int, winner: int) -> None:
    table, what = rollouts.table, "rollout" if rollouts.plan.of("rollout") else "shard"
    why = f"differ from another row of the same {what}, as {table.place(row)} does from {table.place(winner)}"
    why += ". If a column tells such rows apart, name it with --group-by"
    why = "later rows replace" if rollouts.plan.repeats == "last" else why
    table.notes.append(f"left out {count:,} of the rows, which {why}")


def _provenance(
    rollouts: Rollouts, counted: Counted, starts: Ints, shards: int
) -> tuple[Ints, list[Provenance]]:
    """Each report's index into a list of who ran its rollouts, and which of them were retries.

    As in a job, a shard of single rollouts is charged to the worker of its first. Rows that are means cannot
    say who ran what, so their shard has a worker's name only if it ran most of it.
    """
    rows, names = counted.rows, rollouts.worker.texts
    worker, is_scored = rollouts.worker.code[rows], rollouts.values[rows, :, 2].max(axis=1) > 0
    is_retry = counted.is_retry[rows] & is_scored
    source, known = worker[starts], {Provenance(name): at for at, name in enumerate(names)}
    is_shared = np.minimum.reduceat(worker, starts) < np.maximum.reduceat(worker, starts)
    has_attempts = np.logical_or.reduceat(is_retry | (rollouts.attempt[rows] > 0), starts)
    ends = np.append(starts[1:], len(rows))
    has_draws = any(map(rollouts.plan.of, DRAW_ROLES)) or has_uris(rollouts)
    for at in np.flatnonzero(is_shared | has_attempts | has_draws).tolist():
        own = slice(starts[at], ends[at])
        in_order = [names[one] for one in worker[own][is_scored[own]].tolist()]
        ran, charged = sorted(filter(None, in_order)), ""
        if ran and rollouts.plan.has_scores:
            charged = in_order[0]
        elif ran and 2 * ran.count(ran[len(ran) // 2]) > len(ran):
            charged = ran[len(ran) // 2]
        lost = None
        if has_attempts[at]:
            retried = np.flatnonzero(is_retry[own]).tolist()
            lost = (RETRIED,) if is_retry[own].all() else tuple(LostDraw(one, "retried") for one in retried)
        others = tuple(name for name in dict.fromkeys(ran) if name != charged)
        told = Provenance(charged, others, lost=lost)
        told = with_draws(told, rollouts, rows[own], counted.losses, shards) if has_draws else told
        if is_shared[at] and rollouts.plan.has_scores:
            told = with_runners(told, rollouts, rows[own])
        source[at] = known.setdefault(told, len(known))
    return source, list(known)


def _note_unscored(rollouts: Rollouts, metric: int, unscored: Ints, count: int) -> None:
    table, names = rollouts.table, list(rollouts.plan.metrics)
    if len(unscored):
        whose = f" for {shown(names[metric])}" if len(names) > 1 else ""
        places = "; ".join(map(table.place, np.sort(unscored)[:_MAX_NAMED_ROWS].tolist()))
        table.notes.append(
            f"{len(unscored):,} of the {count:,} rollouts have no score{whose}: they are missing, "
            f"not zero ({places}{'; ...' if len(unscored) > _MAX_NAMED_ROWS else ''})"
        )


def _check_against_harness(reports: FileReports) -> None:
    """Compare our mean with the harness's figure, which differs if the team's metric is not a mean."""
    plan, figure = reports.plan, reports.rollouts.table.harness_mean
    estimates, _, ns = reports.rows["values"][:, 0].T
    if figure is not None and not plan.equal_groups and ns.any():
        mean = np.average(estimates, weights=(ns > 0) * (reports.sizes if plan.by_rollout else 1))
        if not math.isclose(figure, mean, rel_tol=1e-6, abs_tol=1e-12):
            reports.notes.append(f"the harness's own figure, {figure:g}, is not the mean of these scores")


def _note_scales(reports: FileReports) -> None:
    estimates, _, ns = reports.rows["values"][:, 0].T
    for code, names in reports.rollouts.group, reports.rollouts.table.labels(reports.plan.of("suite")):
        own = code[reports.firsts][ns > 0]
        means = np.bincount(own, estimates[ns > 0], len(names)) / np.bincount(own, None, len(names)).clip(1)
        if note := note_on_scales(dict(zip(names, means.tolist(), strict=True))):
            reports.notes.append(note)
            return


def _summaries(scores: Floats, sizes: Ints) -> Floats:
    """The (estimate, precision, n) of each run of `sizes` scores, of which the NaN are left out."""
    scored = ~np.isnan(scores)
    counts = np.bincount(np.repeat(np.arange(len(sizes)), sizes)[scored], minlength=len(sizes))
    scores, ends = scores[scored], np.cumsum(counts)
    summaries = np.tile(np.array(NO_SCORE), (len(sizes), 1))
    summaries[counts == 1, 0], summaries[counts == 1, 2] = scores[ends[counts == 1] - 1], 1
    several = distinct = np.flatnonzero(counts > 1)
    like: Any = slice(None)
    if ((scores == 0) | (scores == 1)).all():  # then runs with as many scores and passes are summarized once
        passes = np.diff(np.append(0, np.cumsum(scores))[np.append(0, ends)]).astype(np.int64)
        kinds = counts[several] * (len(scores) + 1) + passes[several]
        _, firsts, like = np.unique(kinds, return_index=True, return_inverse=True)
        distinct = several[firsts]
    values = scores.tolist()
    spans = zip((ends - counts)[distinct].tolist(), ends[distinct].tolist(), strict=True)
    summaries[several] = np.array([summarize(values[start:end]) for start, end in spans]).reshape(-1, 3)[like]
    return summaries
