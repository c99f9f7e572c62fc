"""Whether the draws that were `cut_short` would have run on, as the correction for age takes them to.

Such a draw may instead have met its own end, and its stand-in is then the better guess. One draw does not
show which, but their ages together do.

- Machines that go at a steady rate take draws in proportion to the time that draws spend at each age.
  Draws that kill their workers as they end do so at the ages at which draws end.
- A draw that was running at its job's close had an age that draws reach, so some stand-ins get that old too.
  If it was hung, hardly any draw of either job ends anywhere near that age.

Everything here is rational arithmetic or a square root, which all processors round alike.
"""

import math

import numpy as np

from clippool.model.censoring import MIN_AGE_S
from clippool.pooling.reports import TINY, WITNESSES, Floats, Ints, count, total
from clippool.pooling.stand_ins import StandIns
from clippool.pooling.survey import fade

ERRORS, MAX_MARGIN = 1.5, 0.4  # a share so near to none, or to the most that is possible, is taken as that
AGE_ERROR = 0.05  # the share of killers that errors in the ages can feign
ONE_AGE = 0.2  # of the spread of the lengths. From twice that, ages are not those of one moment
BRIEF_S = 0.5  # draws of this mean length end between heartbeats, so each death is taken to have a killer
MAX_EFFECT = 4.0  # of correcting a killer, over that of correcting a draw that a machine took
HUNG = 2.0  # times the length that hardly any finished draw reaches, since a later job may run quicker
FEW_LONG = 0.25  # hardly any: of the stand-ins that should outlast their lost draws


def share_of_own_ends(stand_ins: StandIns) -> float:
    """Of the correction for the draws that are `in_doubt`, the part that is for those that met their ends."""
    draws = stand_ins.rollouts.draws
    lost, finished = draws.every, np.concatenate([draws.whole_seconds, draws.slot_seconds]).astype(float)
    finished, is_aged = np.sort(finished[finished > 0]), lost.age_s > MIN_AGE_S
    lives = np.sort(np.append(finished, lost.age_s[is_aged]))
    # One that outlasted every finished draw has most likely hung, and keeps its stand-in in any case.
    in_doubt, found = lost.in_doubt & is_aged & (lost.age_s <= finished.max(initial=0)), 0.0
    if deaths := count(in_doubt & draws.was_blamed):
        ages = np.sort(lost.age_s[in_doubt & ~draws.was_running])
        share = _killers(ages, deaths / len(ages), finished, lives)
        weighted = share * _effect_of_killers(stand_ins)
        found += len(ages) * weighted / (weighted + 1 - share)
    found += _hung(lost.age_s[in_doubt & draws.was_running], finished, lives)
    return found / max(count(in_doubt), 1)


def _band(seconds: Floats) -> Ints:
    """The bands of age grow by the root of 2. They are whole seconds, since heartbeats date a death."""
    found: Ints = np.frexp(np.square(np.floor(seconds)))[1]
    return found


def _spread(ascending: Floats) -> float:
    low, high = ascending[len(ascending) // 10], ascending[-1 - len(ascending) // 10]
    return float((high - low) / (high + low))


def _killers(ages: Floats, most: float, finished: Floats, lives: Floats) -> float:
    """The share of the draws that were lost at these ages that killed their workers as they ended.

    It is `most` if each death had such a draw. `lives` has the lengths and ages of all draws.
    """
    bands = int((band := _band(lives))[-1]) + 1
    edges = np.append(0, np.ceil(np.sqrt(np.ldexp(1.0, np.arange(bands)))))
    time_s = (len(lives) - np.bincount(band).cumsum()) * np.diff(edges) + np.bincount(
        band, lives - edges[band]
    )
    steady = time_s / total(time_s)
    ending, seen = (np.bincount(_band(own), None, bands) / len(own) - steady for own in (finished, ages))
    slope = ending / (steady + most / 2 * ending + TINY)  # of the log-likelihood, midway from none to `most`
    information = total(slope * ending) + TINY
    share, error = total(slope * seen) / information, 1 / math.sqrt(information * len(ages))
    margin = min(ERRORS * error, MAX_MARGIN * most)
    low = max(margin, AGE_ERROR, error * (1 - most))
    share = most * (1 - fade(share, low, max((most - margin) / low, 1.5)))
    if len(ages) >= WITNESSES:  # machines that go together take draws that began together at one age
        share *= 1 - fade(_spread(ages), ONE_AGE * _spread(finished) + TINY, 2.0)
    return float(share + (most - share) * fade(total(finished) / len(finished), BRIEF_S, 1.5))


def _effect_of_killers(stand_ins: StandIns) -> float:
    """How far the longer draws' scores are from the mean at a killer's age, over that at a steady loss's."""
    timed = stand_ins.timed.only(~stand_ins.timed.passes_on)
    order = timed.seconds.argsort(kind="stable")
    scores = (stand_ins.rollouts.reports.x[timed.report] + timed.residual)[order]
    if not (all_s := total(seconds := timed.seconds[order].astype(float))):
        return 1.0
    scores = scores - total(scores) / len(scores)
    of_killer = total(scores[::-1].cumsum() / np.arange(1, len(scores) + 1)) / len(scores)
    of_steady = total(scores * seconds) / all_s
    if of_killer * of_steady <= 0:
        return 1.0
    return min(max(abs(of_killer) / (abs(of_steady) + TINY), 1 / MAX_EFFECT), MAX_EFFECT)


def _hung(ages: Floats, finished: Floats, lives: Floats) -> float:
    """How many of the draws that ran at these ages were hung. The other two are as in `_killers`."""
    expected = total(1 - lives.searchsorted(ages) / len(lives)) + TINY  # stand-ins that outlast them
    near = len(finished) - finished.searchsorted(ages / HUNG)
    return total(fade(near, FEW_LONG * expected, 2.0))
