"""Reads a job's table of draws: which rows count, and which are lost draws. `model.draws` has the rule.

The job's redos have been applied to these rows already, so none is void.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import IS_SHORT, WAIVES, DrawRows, Draws, Stage, are_withdrawals, text_sizes
from clippool.model.rows import rounded_seconds
from clippool.model.spans import Ints
from clippool.pooling.passes import searched
from clippool.protocol.reports.scans import up_to_scores
from clippool.protocol.reports.uris import decoded

# What a draw that is still open is lost to: nothing yet, its job's close, or the close of an earlier job.
STILL_RUNNING, AT_CLOSE, RESUMED = Cause.NONE, Cause.OVERDUE, Cause.RETRIED
_LAST_CAUSE = int(max(Cause))


class LostRows(NamedTuple):
    """Lost draws, by rollout and then in the order of their starts."""

    place: Ints  # among the rows
    rollout: Ints
    cause: NDArray[np.uint8]
    age_s: NDArray[np.float64]
    cut_short: NDArray[np.bool_]
    suspect: NDArray[np.uint8]

    def only(self, chosen: NDArray[np.bool_]) -> "LostRows":
        return self if chosen.all() else LostRows._make(np.compress(chosen, column) for column in self)


class Drawn(NamedTuple):
    counted: Ints  # the place of each complete rollout's counted draw
    lost: LostRows  # of those rollouts, and of the others so far


def drawn_of(rows: DrawRows, open_as: Cause = AT_CLOSE) -> Drawn:
    """Rows after a rollout's first score have no say. That score counts only if no earlier draw is open."""
    counted, lost = up_to_scores(rows, bool(open_as))
    if len(lost):
        # A stand-in is the next score after its rollout's losses.
        after = counted.take(searched(counted, lost), mode="clip") if len(counted) else counted
        if len(waivers := after[rows["suspect"][after] | IS_SHORT == WAIVES | IS_SHORT]):
            rollout = rows["rollout"]
            is_later = np.append(False, rollout[1:] == rollout[:-1])
            waived = np.setdiff1d(rollout[waivers], rollout[is_later & are_withdrawals(rows)])
            lost = lost[~np.isin(rollout[lost], waived)]
    return Drawn(counted, _lost_rows(rows, lost, open_as))


def _lost_rows(rows: DrawRows, places: Ints, open_as: Cause) -> LostRows:
    """An open draw that was not heard to start is dropped whatever its outcome, so its rerun is fair."""
    own = rows.take(places)
    seconds, cause, cut_short = own["seconds"], own["cause"].copy(), own["cut_short"].copy()
    age_s = rounded_seconds(np.minimum(np.fmax(seconds, 0), limits.MAX_DEADLINE_S))
    if (is_open := own["stage"] == int(Stage.GRANTED)).any():
        has_run, is_unheard = is_open & (age_s > MIN_AGE_S), is_open & (seconds <= np.float32(MIN_AGE_S))
        cause[is_open], cut_short[is_open] = Cause.UNACCOUNTED, False
        cause[has_run], cut_short[has_run] = open_as, open_as == RESUMED
        cause[is_unheard], age_s[is_unheard] = Cause.PREEMPTED, MIN_AGE_S
    cause[(cause == 0) | (cause > _LAST_CAUSE)] = Cause.UNACCOUNTED
    suspect = own["suspect"] * (own["suspect"] < len(SUSPICIONS))
    return LostRows(places, own["rollout"].astype(np.intp), cause, age_s, cut_short, suspect)


def draws_between(draws: Draws, first: int, end: int) -> Draws:
    """Those of the rollouts with the numbers from `first` up to `end`."""
    return draws.between(first, end)


def texts_of(draws: Draws, places: Ints, field: str) -> list[str]:
    """The `uri` of each of these rows, or its `trace`."""
    rows, text = draws.array, draws.text
    ends = text_sizes(rows).cumsum().take(places)
    if field == "uri":
        ends -= rows["trace_bytes"][places]
    sizes = rows[f"{field}_bytes"][places].astype(np.intp)
    return decoded(text, ends - sizes, sizes)
