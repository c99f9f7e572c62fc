"""The rows of a leader's that a `from_job` inherits. They keep their numbers, and get epoch and generation 0.

So a redo in the new job voids them as it does its own, and its leader numbers the next draws after them.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.draws import IS_SHORT, DrawRows, Draws, Stage, are_withdrawals, text_sizes
from clippool.model.errors import Invalid
from clippool.model.ranges import ids_in
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec
from clippool.model.text_spans import gather_text
from clippool.protocol.consensus.state import column_ranges
from clippool.protocol.reports.drawn import RESUMED, drawn_of
from clippool.protocol.reports.draws.sent import only
from clippool.protocol.reports.draws.voiding import follow, without_ages
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.summed import are_absent

Flags = NDArray[np.bool_]


class Inherited(NamedTuple):
    """In the numbers of the old job's rollouts."""

    draws: Draws
    is_complete: Flags  # by rollout

    @classmethod
    def of(cls, old: Spec, draws: Draws) -> "Inherited":
        is_complete, rows = np.zeros(Layout.of(old).rollouts, bool), draws.array
        is_complete[rows["rollout"][rows["stage"] == int(Stage.SCORED)]] = True
        return cls(draws, is_complete)


def as_proved(spec: Spec, draws: Draws) -> Spec:
    """A job is not `seeded` if two of its `from_job`'s draws have differed."""
    return replace(spec, seeded=False) if spec.seeded and are_withdrawals(draws.array).any() else spec


def inherited(spec: Spec, old: Spec, draws: Draws, has_score: Flags) -> Inherited:
    """`has_score` has the shards for which some report or sent row has a score.

    A rollout must run again if its worker is left out, or if it was given up. It keeps the draws that it had
    lost, even waived ones, and a draw that was open is one. So is a draw that must run again for its own
    outcome: its score is out of range, or its shard has no score at all.
    """
    if not draws.rows:
        return Inherited.of(old, draws)
    layout, rows = Layout.of(old), draws.array.copy()
    rows["suspect"][rows["stage"] == int(Stage.SCORED)] &= IS_SHORT
    counted, lost = drawn_of(rows, RESUMED)
    if spec.seeded:
        rows["suspect"] = draws.array["suspect"]
    are_left_out = _are_run_by(draws, set(spec.without_workers or ()))
    shards, scores = rows["rollout"] // layout.per_shard, draws.score_matrix.take(counted, axis=0)
    is_unscored, has_score = np.isnan(scores).all(axis=1), has_score.copy()
    has_score[shards[counted[~is_unscored]]] = True
    stays = has_score[shards[counted]]
    for column, value_range in enumerate(column_ranges(spec)):
        if value_range:
            stays &= ~((scores[:, column] < value_range[0]) | (scores[:, column] > value_range[1]))
    has_run = ~(is_unscored & np.isnan(rows["seconds"][counted])) & (stays | ~are_absent(rows)[counted])
    is_kept = np.zeros(len(rows), bool)
    is_kept[counted[has_run & ~are_left_out[counted]]] = is_kept[lost.place] = True
    is_kept &= ~_follow_open(rows)

    if len(failed := counted[~stays]):
        rows["stage"][failed], rows["cause"][failed] = Stage.LOST, Cause.ERROR
        rows["cut_short"][failed] = rows["suspect"][failed] = 0
        (matrix := draws.score_matrix.copy())[failed] = np.nan
        draws = replace(draws, scores=matrix.tobytes())
    rows["cause"][lost.place], rows["cut_short"][lost.place] = lost.cause, lost.cut_short
    rows["seconds"][lost.place] = lost.age_s
    rows["stage"][lost.place] = Stage.LOST
    without_ages(rows, are_left_out)
    if spec.without_workers:  # an earlier release did not name every draw's worker
        without_ages(rows, _are_run_by(draws, {""}), as_unknown=True)
    is_wanted = np.ones(spec.shards, bool)
    is_wanted[ids_in(spec.without_shards or [], spec.shards, "without_shards")] = False
    is_kept &= is_wanted[shards]
    rows["epoch"] = rows["session"] = rows["generation"] = 0
    kept = only(replace(draws, rows=rows.tobytes()), is_kept)
    return Inherited.of(old, _without_versions(_without_traces(kept)))


def _follow_open(rows: DrawRows) -> Flags:
    """A copy behind an open draw is dropped if it has scored. To keep the rest would favour slow ones."""
    is_open: Flags = rows["stage"] == int(Stage.GRANTED)
    return follow(is_open, np.diff(rows["rollout"]) == 0) if is_open.any() else is_open


def _are_run_by(draws: Draws, names: set[str]) -> Flags:
    keys = [key for key, one in draws.runners.items() if one.is_among(names)]
    return np.isin(draws.array["runner"], np.array(keys, np.uint64))


def _without_traces(draws: Draws) -> Draws:
    """Of the lost draws. Those were the old job's failures."""
    rows, sizes = draws.array, text_sizes(draws.array)
    if not (have_traces := (rows["stage"] == int(Stage.LOST)) & (rows["trace_bytes"] > 0)).any():
        return draws
    (rows := rows.copy())["trace_bytes"][have_traces] = 0
    text = gather_text(draws.text, sizes.cumsum() - sizes, text_sizes(rows))
    return replace(draws, rows=rows.tobytes(), text=text)


def _without_versions(draws: Draws) -> Draws:
    """The new job's entry says what code they ran, and its own workers' version may be another."""
    rows: DrawRows = draws.array.copy()
    keys = distinct(rows["runner"])
    runners = [replace(draws.runners[key], version="") for key in keys.tolist()]
    own = [one.key for one in runners]
    rows["runner"] = np.array(own, np.uint64).take(keys.searchsorted(rows["runner"]))
    return replace(draws, rows=rows.tobytes(), runners=dict(zip(own, runners, strict=True)))


def in_new_numbers(spec: Spec, old: Spec, draws: Draws) -> Draws:
    if not draws.rows or Layout.of(spec).per_shard == (before := Layout.of(old)).per_shard:
        return draws
    (rows := draws.array.copy())["rollout"] = renumbered(spec, before, draws.array["rollout"])
    return replace(draws, rows=rows.tobytes())


def renumbered(spec: Spec, before: Layout, numbers: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """These rollouts of the old job, in the new one."""
    shards, rollouts = np.divmod(numbers, before.per_shard)
    if rollouts.max(initial=0) >= (per_shard := Layout.of(spec).per_shard):
        raise Invalid(
            f"from_job: job {spec.from_job} has rollouts up to number {rollouts.max()} of a shard, which a "
            f"rollouts_per_shard of {per_shard:,} would drop"
        )
    found: NDArray[np.uint32] = shards * per_shard + rollouts
    return found
