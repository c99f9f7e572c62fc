"""From per-rollout scores to reports. Rows are rivals only if the file shows that they are of one rollout."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.formats import unlike
from clippool.formats.checker import Checker, Floats, Ints, Mask
from clippool.formats.rules import Rules
from clippool.formats.table import EXTRA_IDS, shown
from clippool.model.errors import Invalid
from clippool.model.report import summarize, why_invalid
from clippool.model.rows import Rows, are_valid
from clippool.model.scores import NO_SCORE

_MAX_NAMED_ROWS = 3
_TASK_IDS = ("sample", "item")  # the other ids may be a row's own


def fill_from_scores(check: Checker, rows: Rows, worker: Ints, rules: Rules) -> tuple[Ints, Ints, list[bool]]:
    """Put the summary of each report's scores in the first of its rows, and its worker too: -1 for none.

    Returns those rows, the rows that differ from another worker's of the same rollout, and for each metric
    whether its scores are all 0 or 1.
    """
    table = check.table
    placed = np.flatnonzero(check.valid)  # these have a shard, so one that has no valid score is unscored
    names = [table.column("score", metric) for metric in range(rows["values"].shape[1])]
    ranges = rules.ranges(table.metrics)
    scores = np.array([_read_scores(check, name, ends) for name, ends in zip(names, ranges, strict=True)])
    scores[:, ~check.valid] = math.nan
    keys = [rows["job"], rows["shard"]]
    differing, has_rollouts = placed[:0], "rollout" in table.columns
    runs = None if has_rollouts else _runs(check, placed, rows, worker)
    if not (table.origins or rules.repeats):
        unlike.check_no_arms(check, *group(placed, keys))
    if rules.repeats == "last":
        placed = _last_of_each(check, placed, keys, runs)
    elif has_rollouts and rules.repeats != "rollouts":
        placed, differing = _one_per_rollout(check, placed, rows, scores, worker)
    elif runs is not None and rules.repeats != "rollouts":
        keys.append(runs)  # `check_rivals` refuses those of one shard that differ
    order, starts = group(placed, keys)
    if not (has_rollouts or table.origins or rules.repeats):
        unlike.check_further_rollouts(check, order, starts, scores)
    firsts, sizes = order[starts], np.diff(starts, append=len(order))
    for metric, column in enumerate(scores):
        rows["values"][firsts, metric] = _summaries(column[order], sizes)
        _note_unscored(check, metric, placed[(check.valid & np.isnan(column))[placed]], len(placed))
    n = rows["values"][firsts, :, 2]
    rows["unscored"][firsts] = sizes - n[:, 0]
    is_pass_fail = ((scores == 0) | (scores == 1) | np.isnan(scores)).all(axis=1)
    _name_workers(check, worker, order, firsts, ~np.isnan(scores[:, order]).all(axis=0))
    return np.sort(firsts[n.any(axis=1)]), differing, is_pass_fail.tolist()


def _name_workers(check: Checker, worker: Ints, order: Ints, firsts: Ints, is_scored: Mask) -> None:
    """A report has one worker's name, which is judged by all its scores. So most must be that one's."""
    if len(names := check.labels("worker")[1]) < 2:
        return
    first = firsts[np.cumsum(np.isin(order, firsts)) - 1]
    among = is_scored & np.array([bool(name) for name in names])[worker[order]]
    pairs, counts = np.unique(first[among] * len(names) + worker[order[among]], return_counts=True)
    rows, workers = np.divmod(pairs, len(names))
    totals = np.bincount(rows, counts, len(worker))[rows]
    worker[rows] = -1
    worker[rows[2 * counts > totals]] = workers[2 * counts > totals]
    if len(shared := np.unique(rows[counts < totals])):
        check.table.notes.append(
            f"{len(shared):,} of the shards have rollouts of several workers, as that of "
            f"{check.table.place(int(shared[0]))} has. Each has the name of a worker that ran most of them, "
            "or none, so to redo all of a worker's, name the shards"
        )


def _note_unscored(check: Checker, metric: int, unscored: Ints, rollouts: int) -> None:
    table = check.table
    if len(unscored):
        whose = f" for {shown(table.metrics[metric])}" if len(table.metrics) > 1 else ""
        places = "; ".join(map(table.place, unscored[:_MAX_NAMED_ROWS].tolist()))
        table.notes.append(
            f"{len(unscored):,} of the {rollouts:,} rollouts have no score{whose}: they are missing, "
            f"not zero ({places}{'; ...' if len(unscored) > _MAX_NAMED_ROWS else ''})"
        )


def _read_scores(check: Checker, name: str, value_range: tuple[float, float] | None) -> Floats:
    """NaN where a rollout has no score."""
    score = check.numbers(name).values
    ones = np.ones(len(score))
    check.refuse(
        ~np.isnan(score) & ~are_valid(score, ones, ones, *(value_range or (-math.inf, math.inf))),
        lambda row: str(why_invalid(score[row], 1, 1, value_range)).replace("estimate", name),
    )
    return score


def _runs(check: Checker, among: Ints, rows: Rows, worker: Ints) -> Ints | None:
    """What may be a whole run of a shard: a list, an attempt, or one worker's part of a numbered batch.

    None if no shard has two. A task's rollouts are often dealt to several workers, so those are one run.
    So are the first lists of a shard's several tasks.
    """
    table, keys = check.table, [rows["job"], rows["shard"]]
    tasks = [check.labels(column)[0] for column in _ids_within_shards(check) if column in _TASK_IDS]
    if table.origins and not _splits(among, keys, tasks):
        return np.array(table.origins)
    if not (table.origins or {"attempt", "worker"} & table.columns.keys()):
        return None
    runs: Ints = rows["attempt"].astype(np.int64)
    if "shard" in table.columns:
        runs = runs * (worker.max() + 1) + worker
    if table.origins:
        order, starts = group(among, [*keys, runs, *tasks])
        lists = np.cumsum(np.diff(np.array(table.origins)[order], prepend=-1) != 0)
        runs = runs * len(rows)
        runs[order] += lists - np.repeat(lists[starts], np.diff(starts, append=len(order)))
    return runs if table.origins or _splits(among, keys, [runs]) else None


def _splits(among: Ints, keys: list[NDArray[Any]], more: list[Ints]) -> bool:
    """Whether rows that are alike in `keys` differ in `more`."""
    return bool(more) and len(group(among, [*keys, *more])[1]) > len(group(among, keys)[1])


def _ids_within_shards(check: Checker) -> list[str]:
    table = check.table
    columns = ("sample", *EXTRA_IDS) if "shard" in table.columns else EXTRA_IDS
    return [column for column in columns if column in table.columns and not table.is_log]


def _task_ids(check: Checker) -> dict[str, Ints]:
    """The columns that tell a shard's tasks apart."""
    if not (ids := {column: check.labels(column)[0] for column in _ids_within_shards(check)}):
        return {}
    shard = check.labels("shard" if "shard" in check.table.columns else "sample")[0]
    rollout = check.labels("rollout")[0]
    return {
        column: task
        for column, task in ids.items()
        if not _marks_reruns(shard, task, rollout, is_task_id=column in _TASK_IDS)
    }


def _rollout_ids(check: Checker) -> list[Ints]:
    """A shard may hold several tasks, which each count their own. A row with a blank id is one of a kind."""
    rollout, texts = check.labels("rollout")
    unnamed = np.array([not text for text in texts])[rollout]
    return [np.where(unnamed, -1 - np.arange(len(rollout)), rollout), *_task_ids(check).values()]


def _marks_reruns(shard: Ints, task: Ints, rollout: Ints, is_task_id: bool) -> bool:
    """Whether a column may be new in a rerun, as a row's id or a mended prompt is, and so tells no tasks."""
    rows = np.arange(len(shard))
    order, starts = group(rows, [shard, task])
    if rollout.max() > 0 and len(starts) == len(group(rows, [shard, task, rollout])[1]):
        return True  # no value of it has two epochs
    firsts = np.sort(order[starts])
    is_further = np.ones(len(firsts), bool)
    is_further[np.unique(shard[firsts], return_index=True)[1]] = False
    is_appended = (
        is_further.any() and shard.max() > 0 and firsts[is_further].min() > firsts[~is_further].max()
    )
    return bool(is_appended and not is_task_id)


def _last_of_each(check: Checker, among: Ints, keys: list[NDArray[Any]], runs: Ints | None) -> Ints:
    """The last row of each rollout. With no such column, each task's last run, or else its last row."""
    table = check.table
    ids = _rollout_ids(check) if "rollout" in table.columns else _ids_of_reruns(check, among, keys, runs)
    order, starts = group(among[::-1], [*keys, *ids])
    latest = np.repeat(order[starts], np.diff(starts, append=len(order)))
    last = np.sort(order[starts] if runs is None else order[runs[order] == runs[latest]])
    if replaced := len(among) - len(last):
        table.has_reruns = True
        table.notes.append(f"left out {replaced:,} of the rows, which later rows replace")
    return last


def _ids_of_reruns(check: Checker, among: Ints, keys: list[NDArray[Any]], runs: Ints | None) -> list[Ints]:
    """A later run replaces a whole shard, unless ids show that it is of some of the shard's tasks."""
    passes = np.arange(len(check.table)) if runs is None else runs
    return [
        task
        for column, task in _task_ids(check).items()
        if (runs is None and column in _TASK_IDS) or _splits(among, [*keys, task], [passes])
    ]


def _one_per_rollout(
    check: Checker, among: Ints, rows: Rows, scores: Floats, worker: Ints
) -> tuple[Ints, Ints]:
    """Each rollout's row (the most scores, the lowest attempt, the earliest), and rivals that differ."""
    lacking, attempt = np.isnan(scores).sum(axis=0), rows["attempt"]
    ranked = among[np.lexsort([attempt[among], lacking[among]])]
    order, starts = group(ranked, [rows["job"], rows["shard"], *_rollout_ids(check)])
    rival = np.repeat(order[starts], np.diff(starts, append=len(order)))
    differs = (np.abs(scores[:, order] - scores[:, rival]) > 0).any(axis=0)
    is_same_run = (worker[order] == worker[rival]) & (attempt[order] == attempt[rival])
    if len(unclear := np.flatnonzero(differs & is_same_run)):
        raise unlike.rerun_or_not(check.table, int(order[unclear[0]]), int(rival[unclear[0]]))
    check.table.has_reruns |= bool((lacking[order] != lacking[rival]).any())
    repeats = int(((order != rival) & (lacking[order] < len(scores))).sum())
    note_repeats(check, "rollout", repeats, order[differs], rival[differs])
    return np.sort(order[starts]), order[differs]


def check_rivals(check: Checker, order: Ints, rival: Ints, differs: Mask, rules: Rules) -> None:
    """Raise unless each report in `order` is surely a repeat of its `rival`, which counts in its place."""
    table = check.table
    if table.has_scores:
        is_report = bool(table.origins) and "shard" in table.columns  # as `report_scores` takes them
        unclear = differs & (not is_report)
        for column, task in _task_ids(check).items() if table.origins else ():
            is_of_several = _splits(np.arange(len(table)), [check.labels("shard")[0]], [task])
            unclear |= (differs & is_of_several) | ((task[order] != task[rival]) & (column in _TASK_IDS))
        if unclear.any():
            raise unlike.runs_or_rollouts(table, int(order[unclear][0]), int(rival[unclear][0]))
        return
    for column in set(_TASK_IDS).intersection(_ids_within_shards(check)):
        task = check.labels(column)[0]
        has_reruns = len(group(order, [check.labels("shard")[0], task])[1]) < len(order)
        if (others := task[order] != task[rival]).any() and (rules.repeats != "last" or has_reruns):
            raise Invalid(
                f"{table.place(int(order[others][0]))} reports another task of the shard of "
                f"{table.place(int(rival[others][0]))}, and a shard has one report. Name the column of tasks "
                "with --shard-by, or pass --repeats last if the later report is a rerun under a new id"
            )
    unlike_ones = differs & (rules.repeats == "rollouts")
    if rules.repeats != "last":
        rollout = check.labels("rollout")[0]
        unlike_ones |= rollout[order] != rollout[rival]
    if unlike_ones.any():
        row, first = int(order[unlike_ones][0]), int(rival[unlike_ones][0])
        raise Invalid(
            f"{table.place(row)} reports other rollouts of the shard of {table.place(first)}, and a shard "
            "has one report. Give each rollout's score, or pass --repeats last if the later report is a rerun"
        )


def note_repeats(check: Checker, what: str, repeats: int, differing: Ints, rivals: Ints) -> None:
    """`differing` are the repeats that differ from the rows that count in their place, the `rivals`."""
    table = check.table
    if same := repeats - len(differing):
        table.notes.append(f"left out {same:,} of the rows, because a repeated {what} counts once")
    if len(differing):
        table.has_reruns = True
        table.notes.append(
            f"left out {len(differing):,} of the rows, which differ from another row of the same {what}, as "
            f"{table.place(int(differing[0]))} does from {table.place(int(rivals[0]))}. If a column tells "
            "such rows apart, name it with --group-by"
        )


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


def group(among: Ints, keys: list[NDArray[Any]]) -> tuple[Ints, Ints]:
    """The rows in the order of the keys, ties as given, and where each run of equal keys starts."""
    order = among[np.lexsort([key[among] for key in reversed(keys)])]
    differs = np.ones(len(order), bool)
    differs[1:] = np.any([key[order[1:]] != key[order[:-1]] for key in keys], axis=0)
    return order, np.flatnonzero(differs)
