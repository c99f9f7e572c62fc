"""From per-rollout scores to one report for each attempt at a shard."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.formats.checker import Checker, Floats, Ints
from clippool.model.report import summarize, why_invalid
from clippool.model.rows import Rows, are_valid
from clippool.model.scores import NO_SCORE


def fill_from_scores(
    check: Checker, rows: Rows, worker: Ints, value_range: tuple[float, float] | None
) -> tuple[Ints, Ints, list[bool]]:
    """Put the summary of each attempt's scores in the first of its rows.

    Returns those rows, the rows that differ from an earlier row of the same rollout, and for each metric
    whether its scores are all 0 or 1.
    """
    table = check.table
    placed = np.flatnonzero(check.valid)  # these have a shard, so one that has no valid score is unscored
    names = [table.column("score", metric) for metric in range(rows["values"].shape[1])]
    scores = np.array([_read_scores(check, name, value_range if name == "score" else None) for name in names])
    scores[:, ~check.valid] = math.nan
    attempt = [rows["job"], rows["shard"], rows["attempt"]]
    differing = placed[:0]
    if "rollout" in table.columns:
        placed, differing = _one_per_rollout(check, placed, attempt, scores)
    else:
        attempt.append(np.array(table.origins) if table.origins else worker)
    order, starts = group(placed, attempt)
    firsts, sizes = order[starts], np.diff(starts, append=len(order))
    for metric, column in enumerate(scores):
        rows["values"][firsts, metric] = _summaries(column[order], sizes)
    scored = rows["values"][firsts, 0, 2]
    rows["unscored"][firsts] = sizes - scored
    if unscored := int((check.valid & np.isnan(scores[0]))[placed].sum()):
        table.notes.append(
            f"{unscored:,} of the {len(placed):,} rollouts have no score: they are missing, not zero"
        )
    is_pass_fail = ((scores == 0) | (scores == 1) | np.isnan(scores)).all(axis=1)
    return np.sort(firsts[scored > 0]), differing, is_pass_fail.tolist()


def _read_scores(check: Checker, name: str, value_range: tuple[float, float] | None) -> Floats:
    """NaN where a rollout has no score."""
    score = check.numbers(name).values
    ones = np.ones(len(score))
    check.refuse(
        ~np.isnan(score) & ~are_valid(score, ones, ones, *(value_range or (-math.inf, math.inf))),
        lambda row: str(why_invalid(score[row], 1, 1, value_range)).replace("estimate", name),
    )
    return score


def _one_per_rollout(
    check: Checker, among: Ints, attempt: list[NDArray[Any]], scores: Floats
) -> tuple[Ints, Ints]:
    """The first row with a score of each rollout, and the later rows whose scores differ from it."""
    table, unscored = check.table, np.isnan(scores[0])
    rollout, texts = check.labels("rollout")
    unnamed = np.array([not text for text in texts])[rollout]
    scored_first = among[np.argsort(unscored[among], kind="stable")]
    order, starts = group(scored_first, [*attempt, np.where(unnamed, -1 - np.arange(len(table)), rollout)])
    rival = np.repeat(order[starts], np.diff(starts, append=len(order)))
    differs = (np.abs(scores[:, order] - scores[:, rival]) > 0).any(axis=0)
    repeats = int(((order != rival) & ~unscored[order]).sum())
    note_repeats(check, "rollout", repeats, order[differs], rival[differs])
    return np.sort(order[starts]), order[differs]


def note_repeats(check: Checker, what: str, repeats: int, differing: Ints, rivals: Ints) -> None:
    """`differing` are the repeats that differ from the rows that count in their place, the `rivals`."""
    table = check.table
    if same := repeats - len(differing):
        table.notes.append(f"left out {same:,} of the rows, because a repeated {what} counts once")
    if len(differing):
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
    several, values = counts > 1, scores.tolist()
    spans = zip((ends - counts)[several].tolist(), ends[several].tolist(), strict=True)
    summaries[several] = np.array([summarize(values[start:end]) for start, end in spans]).reshape(-1, 3)
    return summaries


def group(among: Ints, keys: list[NDArray[Any]]) -> tuple[Ints, Ints]:
    """The rows in the order of the keys, ties as given, and where each run of equal keys starts."""
    order = among[np.lexsort([key[among] for key in reversed(keys)])]
    differs = np.ones(len(order), bool)
    differs[1:] = np.any([key[order[1:]] != key[order[:-1]] for key in keys], axis=0)
    return order, np.flatnonzero(differs)
