"""What a job's redos make of its draws.

A redo voids the draws that were granted before it, to a worker that it names or in a shard that it names.
That depends only on the row and the decision. So a table keeps its void rows as they came, and a row that
turns up after the redo is void on every replica alike.

No sent row is void, since a table drops those that would be. See `sifting`.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import DrawRows, Draws, Runner, Stage, are_sent
from clippool.protocol.reports.generations import by_generation
from clippool.protocol.reports.redone import shards_of
from clippool.protocol.reports.values import RedoDecision

Flags = NDArray[np.bool_]

_CENSORING = Cause.PREEMPTED, Cause.SLOW_WORKER
_MIN_AGE_S = np.float32(MIN_AGE_S)


def _of_redone_workers(rows: DrawRows, runners: Mapping[int, Runner], redos: Sequence[RedoDecision]) -> Flags:
    redone_in = {name: at for at, one in by_generation(redos) for name in one.without}
    named = runners.items() if redone_in else ()
    latest = ((key, max(redone_in.get(name, 0) for name in one.workers)) for key, one in named)
    if not (pairs := sorted(pair for pair in latest if pair[1])):
        return np.zeros(len(rows), bool)
    keys, generations = np.array(pairs, np.uint64).T
    at = keys.searchsorted(rows["runner"]).clip(max=len(keys) - 1)
    found: Flags = (keys.take(at) == rows["runner"]) & (rows["generation"] < generations.take(at))
    return found & ~are_sent(rows)


def _in_redone_shards(rows: DrawRows, redos: Sequence[RedoDecision], per_shard: int) -> Flags:
    found = np.zeros(len(rows), bool)
    for generation, redo in by_generation(redos) if len(rows) else ():
        if redo.shards or redo.packed:
            (firsts, lasts), shards = shards_of(redo).edges.T, rows["rollout"] // per_shard
            at = firsts.searchsorted(shards, "right") - 1
            found |= (at >= 0) & (shards <= lasts.take(at)) & (rows["generation"] < generation)
    return found & ~are_sent(rows)


def void_rows(
    rows: DrawRows, runners: Mapping[int, Runner], redos: Sequence[RedoDecision], per_shard: int
) -> Flags:
    """Whether each row is void. `redos` are the job's decisions so far, one for each step."""
    return _of_redone_workers(rows, runners, redos) | _in_redone_shards(rows, redos, per_shard)


def without_ages(rows: DrawRows, which: Flags, *, as_unknown: bool = False) -> None:
    """Change these of the lost draws as `censoring.ageless` does, or so that their outcomes are unknown."""
    are_censored = np.isin(rows["cause"], _CENSORING)
    have_ages = (rows["seconds"] > _MIN_AGE_S) & (are_censored | rows["cut_short"])
    have_ages &= which & (rows["stage"] == int(Stage.LOST))
    rows["seconds"][have_ages] = 0 if as_unknown else _MIN_AGE_S * are_censored[have_ages]


def are_cut_off(rows: DrawRows) -> Flags:
    """Whether each may have begun, and was cut off before its code had returned or raised."""
    stage, cause = rows["stage"], rows["cause"]
    found: Flags = (stage == int(Stage.GRANTED)) | (stage == int(Stage.LOST)) & (cause != int(Cause.ERROR))
    found |= (stage == int(Stage.SCORED)) & (cause == int(Cause.TIMEOUT))
    found |= (stage == int(Stage.DENIED)) & rows["cut_short"] & ((cause == 0) | (cause == int(Cause.RETRIED)))
    return found


def follow(are_such: Flags, are_alike: Flags) -> Flags:
    """Whether each row comes after such a row in its run. `are_alike` says which neighbours share a run."""
    before = are_such.cumsum() - are_such
    found: Flags = before > np.maximum.accumulate(before * np.append(True, ~are_alike))
    return found


def _are_behind_scores(rows: DrawRows) -> Flags:
    """Of their own generations. Such a copy had no say, and was stopped whatever its own outcome."""
    are_alike = (np.diff(rows["rollout"]) == 0) & (np.diff(rows["generation"]) == 0)
    return follow((rows["stage"] == int(Stage.SCORED)) & ~are_sent(rows), are_alike)


def after_redos(draws: Draws, redos: Sequence[RedoDecision], per_shard: int) -> Draws:
    """The draws as a reader that knows nothing of the redos must see them.

    A void draw becomes DENIED, with the cause RETRIED if it was heard to start, and `cut_short` if it was
    cut off. But a lost one stays where `Redos.outlasting` would keep it, with the age that this leaves it.
    A shard may have been named for being slow, so its open draws are lost too, and unknown, unless the
    redo spared no report, or they are copies behind a score.
    """
    if not any(one.request for one in redos):
        return draws
    rows = draws.array
    of_workers, are_named = (
        _of_redone_workers(rows, draws.runners, redos),
        _in_redone_shards(rows, redos, per_shard),
    )
    if not len(places := (of_workers | are_named).nonzero()[0]):
        return draws
    void, are_named = rows.take(places), are_named.take(places)
    seconds, are_censored = void["seconds"], np.isin(void["cause"], _CENSORING)
    restarted_in = max((at for at, one in by_generation(redos) if not one.kept), default=0)
    are_afresh = are_named & are_censored & ((seconds == _MIN_AGE_S) | (void["generation"] < restarted_in))
    are_spare = are_named & _are_behind_scores(rows).take(places)
    were_cut = are_named & ~are_spare & ~of_workers.take(places) & (void["stage"] == Stage.GRANTED)
    were_cut &= void["generation"] >= restarted_in
    void["stage"][were_cut], void["cause"][were_cut], seconds[were_cut] = Stage.LOST, Cause.RETRIED, 0
    stay = (void["stage"] == Stage.LOST) & ~(are_afresh | are_spare)
    have_ages = stay & (seconds > _MIN_AGE_S) & (are_censored | void["cut_short"])
    seconds[have_ages] = _MIN_AGE_S * (are_censored & ~are_named)[have_ages]
    void["cut_short"][~stay] = are_cut_off(void)[~stay]
    have_run = (void["stage"] >= Stage.LOST) | (void["stage"] == Stage.GRANTED) & (seconds != 0)
    void["cause"][~stay & have_run] = Cause.RETRIED
    seconds[~stay], void["stage"][~stay] = 0, Stage.DENIED
    (rows := rows.copy())[places] = void
    return replace(draws, rows=rows.tobytes())
