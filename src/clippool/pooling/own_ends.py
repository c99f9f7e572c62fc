"""Whether the draws that were `cut_short` would have run on, as the correction for age takes them to.

Such a draw may instead have met its own end, and its stand-in is then the better guess. One draw does not
show which, but their ages together do.

- Machines that go at a steady rate take draws in proportion to the time that draws spend at each age.
  They may go only for a while, so that is judged between the least and the greatest age of a death.
  Draws that kill their workers as they end do so at the ages at which draws end.
- A draw that was running at its job's close had an age that draws reach, so some stand-ins get that old too.
  As far as they fall short of that, such draws were hung, unless others were still ending at that age.

Everything here is rational arithmetic or a square root, which all processors round alike.
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.model.censoring import MIN_AGE_S
from clippool.pooling.draws import Draws
from clippool.pooling.kaplan_meier import length_keys
from clippool.pooling.reports import TINY, WITNESSES, Floats, Ints, Mask, count, total
from clippool.pooling.stand_ins import StandIns
from clippool.pooling.survey import fade

ERRORS, MAX_MARGIN = 1.5, 0.4  # a share so near to none, or to the most that is possible, is taken as that
AGE_ERROR = 0.05  # the share of killers that errors in the ages can feign
ONE_AGE = 0.2  # of the spread of the lengths. From twice that, ages are not those of one moment
LATE = 0.25  # of the time over which machines go. Deaths that begin at a lesser age are hardly late
BRIEF_S = 0.5  # if most time goes to such draws, and hardly any death is older, each is taken for a killing
MAX_EFFECT = 4.0  # of correcting a killer, over that of correcting a draw that a machine took
HUNG = 2.0  # a length counts as near an age within this factor, since a later job may run quicker
LAST_ENDS, CLOSE_ENDS = 6, 0.9  # if so many took that share of the longest's time, draws were still ending
SLOWER = 1.5  # from this factor, the later job is taken to run more slowly
MAX_DILUTION = 1.5  # more would mostly raise the noise in a hung share
FEW_LONG = 0.25  # draws that were still ending, for each stand-in that should outlast its lost draw


class _Lengths(NamedTuple):
    """Of some draws, in the order of their groups and then of their lengths."""

    group: Ints
    seconds: Floats

    @classmethod
    def of(cls, group: Ints, seconds: Floats) -> "_Lengths":
        """Leaves out those of the group -1, and those whose lengths say nothing."""
        at = ((group >= 0) & (seconds > MIN_AGE_S)).nonzero()[0]
        at = at[length_keys(group[at], seconds[at]).argsort(kind="stable")]
        return cls(group[at], seconds[at].astype(float))

    def quick_s(self, group: Ints) -> Floats:
        """The length that a tenth of each of these groups stay under, or 0 if it has none."""
        start, end = self.group.searchsorted(group), self.group.searchsorted(group, "right")
        return np.append(self.seconds, 0)[start + (end - start) // 10] * (end > start)

    def reaching(self, group: Ints, seconds: Floats) -> Ints:
        """How many of each of these groups ran so long."""
        keys = length_keys(self.group, self.seconds)
        return self.group.searchsorted(group, "right") - keys.searchsorted(length_keys(group, seconds))


def has_hung(group: Ints, age_s: Floats, finished_group: Ints, finished_s: Floats, draws: Draws) -> Mask:
    """Which of these draws outlasted every finished one, or by far all of their groups'."""
    longest = np.zeros(max(group.max(initial=0), finished_group.max(initial=0)) + 1, finished_s.dtype)
    np.maximum.at(longest, finished_group, finished_s)
    found: Mask = age_s > np.minimum(HUNG * longest[group], longest.max() + _next_end_s(finished_s, draws))
    return found


def _next_end_s(finished_s: Floats, draws: Draws) -> float:
    """How soon after the longest draw another was due to end, if their job was closed while they were ending.

    That matters only where the later job ran so quickly that no stand-in shows how long draws can take.
    """
    again_s = draws.stand_in_seconds[draws.was_running]
    if len(finished_s) < LAST_ENDS or not len(again_s):
        return 0.0
    first, *_, last = np.sort(finished_s)[-LAST_ENDS:].tolist()
    is_sudden = first > CLOSE_ENDS * last and not count(again_s > CLOSE_ENDS * last)
    return float(last - first) * is_sudden


def share_of_own_ends(stand_ins: StandIns) -> Floats:
    """By group: of the correction for the draws `in_doubt`, the part for those that met their own ends."""
    draws, reports = stand_ins.rollouts.draws, stand_ins.rollouts.reports
    lost, groups, group = draws.every, len(reports.groups.present), np.full(len(draws.slots), -1)
    group[reports.rows] = np.arange(groups).repeat(reports.groups.counts)
    finished = _Lengths.of(
        np.append(group, group[draws.slot_report]), np.append(draws.whole_seconds, draws.slot_seconds)
    )
    group = group[lost.owner]
    lives = _Lengths.of(np.append(finished.group, group), np.append(finished.seconds, lost.age_s))
    # One that has hung keeps its stand-in in any case.
    in_doubt = (
        lost.in_doubt
        & (group >= 0)
        & (lost.age_s > MIN_AGE_S)
        & ~has_hung(group, lost.age_s, *finished, draws)
    )
    at = in_doubt & draws.was_running
    hung = _hung(group[at], lost.age_s[at], draws.stand_in_seconds[at], finished, lives)
    found: Floats = np.bincount(group[at], hung, groups)
    in_death = in_doubt & ~at
    if count(in_death) and (deaths := count(in_doubt & draws.was_blamed)):
        # Machines that go for a while also take a few stand-ins, which began later than the other draws.
        first_s = lost.age_s[in_death & draws.was_first]
        is_judged = in_death & (lost.age_s >= (first_s.min() if len(first_s) else 0))
        judged = _Lengths.of(group[is_judged], lost.age_s[is_judged])
        share = _killers(judged, deaths / count(in_death), finished, lives)
        weighted = share * _effect_of_killers(stand_ins)
        found = found + np.bincount(group[in_death], None, groups) * weighted / (weighted + 1 - share)
    found = found / np.maximum(np.bincount(group[in_doubt], None, groups), 1)
    return found if reports.groups.several else float(found[0])


def _band(seconds: Floats) -> Ints:
    """The bands of age grow by a fifth. They are whole seconds, since heartbeats date a death."""
    found: Ints = np.frexp(np.square(np.square(np.floor(seconds))))[1]
    return found


def _spread(seconds: Floats) -> float:
    ascending = np.sort(seconds)
    low, high = ascending[len(ascending) // 10], ascending[-1 - len(ascending) // 10]
    return float((high - low) / (high + low))


def _killers(lost: _Lengths, most: float, finished: _Lengths, lives: _Lengths) -> float:
    """The share of these lost draws that killed their workers as they ended.

    It is `most` if each death had such a draw. `lives` has all draws. Each group weighs as its losses do.
    """
    ages, groups = lost.seconds, int(lives.group[-1]) + 1
    weight = np.bincount(lost.group, None, groups) / len(ages)
    each_life = (weight / (np.bincount(lives.group, lives.seconds) + TINY))[lives.group]
    each_end = (weight / np.maximum(np.bincount(finished.group, None, groups), 1))[finished.group]
    bands = int((band := _band(lives.seconds)).max()) + 1
    older = np.append(np.bincount(band, each_life)[:0:-1].cumsum()[::-1], 0)

    def share_if_machines_go(start_s: float, end_s: float) -> float:
        edges = np.append(0, np.ceil(np.sqrt(np.sqrt(np.ldexp(1.0, np.arange(bands)))))).clip(start_s, end_s)
        spent = np.clip(lives.seconds, edges[band], edges[band + 1]) - edges[band]
        steady = older * np.diff(edges) + np.bincount(band, each_life * spent)
        steady = steady / (total(steady) + TINY)
        ending = np.bincount(_band(finished.seconds), each_end, bands) - steady
        seen = np.bincount(_band(ages), None, bands) / len(ages) - steady
        # Of the log-likelihood, midway from none to `most`.
        slope = ending / (steady + most / 2 * ending + TINY)
        information = total(slope * ending) + TINY
        share, error = total(slope * seen) / information, 1 / math.sqrt(information * len(ages))
        margin = min(ERRORS * error, MAX_MARGIN * most)
        low = max(margin, AGE_ERROR, error * (1 - most))
        return float(most * (1 - fade(share, low, max((most - margin) / low, 1.5))))

    # If the draws began together, machines that go for a while take them only at some ages.
    beyond_s = np.ptp(ages) / max(len(ages) - 1, 1)
    start_s, end_s = np.floor(ages.min() - beyond_s), np.floor(ages.max() + beyond_s) + 1
    share = share_if_machines_go(start_s, end_s)
    if ages.min() - beyond_s > 1 + LATE * np.ptp(ages):  # they may have begun to go at that second's very end
        share = min(share, share_if_machines_go(start_s + 1, end_s))
    if len(ages) >= WITNESSES:  # machines that go together take draws that began together at one age
        share *= 1 - fade(_spread(ages), ONE_AGE * _spread(finished.seconds[each_end > 0]) + TINY, 2.0)
    order = finished.seconds.argsort()
    time_s = (each_end * finished.seconds)[order].cumsum()  # machines take draws in proportion to this
    usual_s = finished.seconds[order[time_s.searchsorted(time_s[-1] / 2)]]
    is_undated = fade(usual_s, BRIEF_S, 1.5) * fade(float(count(ages >= 1)), 1.0, WITNESSES)
    return float(share + (most - share) * is_undated)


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


def _hung(group: Ints, age_s: Floats, again_s: Floats, finished: _Lengths, lives: _Lengths) -> Floats:
    """For each draw that ran at its job's close, the chance that it was hung. Its stand-in took `again_s`."""
    near_s, again = age_s / HUNG, _Lengths.of(group, again_s)
    as_old, first = (lives.reaching(group, own) - again.reaching(group, own) for own in (near_s, 0 * age_s))
    expected = np.bincount(group, np.clip(as_old / np.maximum(first, 1), 0, 1))[group] + TINY
    ending = np.subtract(
        *(finished.reaching(group, own) - again.reaching(group, own) for own in (near_s, age_s))
    )
    # If even the quickest stand-ins are slow, the later job ran more slowly, and their lengths say less.
    slowness = again.quick_s(group) / (finished.quick_s(group) + TINY)
    again_s = again_s / np.where(slowness > SLOWER, slowness, 1.0)
    missing = np.maximum(expected - np.bincount(group, ~(again_s < near_s))[group], 0.0)
    is_clear = 1 - fade(missing / np.sqrt(expected), ERRORS, 1.5)
    # Of the first draws that got so old, those that have ended were not hung. Most are the later job's.
    running = _Lengths.of(group, age_s).reaching(group, near_s)
    hung = np.minimum(missing / expected * np.clip(as_old / running, 1, MAX_DILUTION), 1.0)
    return hung * is_clear * fade(ending, FEW_LONG * expected, 2.0)
