"""How long each group's draws take, from histograms of the finished ones and of the running ones' ages."""

import math
from typing import NamedTuple

import numpy as np

from clippool.scheduler import loads
from clippool.scheduler.columns import Array, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import BINS, BINS_AN_OCTAVE, LEAST_OCTAVE, OPEN
from clippool.wire.fleet import Happened

TAIL_DRAWS, TAIL_POWER = 2, 3
RIPE_HAZARD = 3.5
_LEAST_S = np.float32(2.0**LEAST_OCTAVE)


class Running(NamedTuple):
    """The open draws that were heard to start. Those that run together count as their first."""

    rows: Array
    worker: Array
    group: Array  # its row in `State.groups`
    age_s: Array
    bins: Array

    @classmethod
    def of(cls, state: State) -> "Running":
        ages_s = state.draws.age.take(rows := cls.timed(state))
        if state.has_affinities:
            ages_s = loads.own_ages_s(state, rows)
            rows, ages_s = rows.compress(ages_s >= 0), ages_s.compress(ages_s >= 0)
        return cls(rows, state.draws.worker[rows], state.group_rows(rows), ages_s, bins_of(ages_s))

    @staticmethod
    def timed(state: State) -> Array:
        """Their rows, with those that `of` leaves out since they may be loading."""
        draws = state.draws
        return where((draws.phase == OPEN) & (draws.told == Happened.STARTED.value) & ~draws.is_along)

    @classmethod
    def at(cls, state: State, rows: Array) -> "Running":
        """Of any draws, even those that have just ended."""
        ages_s = state.draws.age.take(rows)
        return cls(rows, state.draws.worker.take(rows), state.group_rows(rows), ages_s, bins_of(ages_s))

    def only(self, at: Array) -> "Running":
        return Running(*(one.take(at) for one in self))


def bins_of(seconds: Array) -> Array:
    """
    >>> bins_of(np.array([0, 1, 2, 1e9], np.float32)).tolist()
    [0, 32, 36, 99]
    """
    octaves = np.log2(np.maximum(seconds, _LEAST_S)) - LEAST_OCTAVE
    bins: Array = np.minimum((octaves * BINS_AN_OCTAVE).astype(np.intp), BINS - 1)
    return bins


def start_of(bins: Array) -> Array:
    seconds: Array = 2.0 ** (bins / BINS_AN_OCTAVE + LEAST_OCTAVE)
    return seconds


def tally(state: State, groups: Array, seconds: Array, weight: Array | float = 1.0) -> None:
    np.add.at(state.groups.finished.reshape(-1), groups * BINS + bins_of(seconds), np.float32(weight))
    state.overdue.note(groups, seconds, weight)


def review(state: State, running: Running) -> int:
    """Bring the groups that have running draws up to date, and return how many there are.

    The hazard is Nelson and Aalen's. It leaves out the draws of workers that may be slow. Past the
    longest finished draw it would stay flat, so that a small job could show no worker slow. There it supposes
    `TAIL_DRAWS` more draws, whose share that runs on falls with the `TAIL_POWER` of their age.
    """
    groups = state.groups
    active = where(np.bincount(running.group))
    place = np.zeros(groups.capacity, np.intp)
    place[active] = np.arange(0, len(active) * BINS, BINS)
    is_sound = ~state.workers.is_odd.take(running.worker)
    ages = np.bincount((place[running.group] + running.bins).compress(is_sound), minlength=len(active) * BINS)
    finished = groups.finished[active]
    at_risk = (finished + ages.reshape(-1, BINS).astype(np.float32))[:, ::-1].cumsum(1)[:, ::-1]
    # Many may end within one bin, and each leaves one fewer at risk.
    steps = np.log((at_risk + 0.5) / (np.maximum(at_risk - finished, 0) + 0.5))
    sums = finished.cumsum(1)
    groups.count[active] = count = sums[:, -1]
    is_tail = (sums == count[:, None]) & (finished == 0) & (sums >= TAIL_DRAWS)
    steps += (
        is_tail * np.float32(TAIL_DRAWS * TAIL_POWER * math.log(2) / BINS_AN_OCTAVE) / (at_risk + TAIL_DRAWS)
    )
    groups.hazard[active, 1:] = steps.cumsum(1)[:, :-1]
    last = (sums >= 0.99 * count[:, None]).argmax(1)
    groups.p99_s[active] = np.where((count > 0) & (last < BINS - 1), start_of(last + 1), math.inf)
    is_ripe = groups.hazard[active] >= RIPE_HAZARD
    groups.ripe_s[active] = np.where(is_ripe[:, -1], start_of(is_ripe.argmax(1)), math.inf)
    return len(active)
