"""Step 3: judge each worker across all its groups and metrics. Each report is compared with its own group."""

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from clippool.pooling.fence import NEAR_TYPICALS, TOUCHED, Fence
from clippool.pooling.lean import Lean
from clippool.pooling.reports import WITNESSES
from clippool.pooling.spans import (
    HI,
    HUGE,
    LO,
    MID,
    SIDES,
    Floats,
    Span,
    fade,
    loosened,
    middle_rank,
    some,
    total,
)

LONE_TYPICALS, ALL_FAR_END = 2.5, 1.3
LEAN_DEVIATIONS, LEAN_MEDIANS, LEAN_EVENTS, LEAN_END = 4.0, 5.0, 2.4, 1.35
LEAST_TRUST = 1e-30  # so that a group whose workers are all cut still has a mean


class Trust(Struct, frozen=True):
    """From 0 to 1, for each worker."""

    level: Span
    in_suite: Span  # the most that it regains if its shards prove to be a suite
    # For the two workers that a neighbour's change touches: the least for each, and the most for either.
    if_losing: Floats
    if_gaining: Floats
    if_touched: Floats

    def least(self, other: "Trust") -> "Trust":
        return Trust(*map(np.minimum, astuple(self), astuple(other)))


def judge(fence: Fence) -> Trust:
    reports = fence.survey.reports
    if reports.most_sent == 1:
        ones = np.ones((3, reports.workers))
        return Trust(ones, ones, *ones)
    trust = _all_far(fence).least(_leaning(fence))
    return Trust(*(np.maximum(values, LEAST_TRUST) for values in astuple(trust)))


def _all_far(fence: Fence) -> Trust:
    """Cut a worker whose every report is farther out than sound workers' often are. Few reports suffice."""
    survey, reports = fence.survey, fence.survey.reports
    cells, typical, count = reports.cells, survey.typical_stray, reports.groups.counts - SIDES
    votes = cells.sorted(reports.cell_max(survey.stray) * fence.sound)

    def vote(rank: Span | int) -> Span:
        return loosened(cells.at(votes, rank, TOUCHED), survey.stray_slack)

    # The fewer reports a worker has, the farther out they must all be.
    several = np.maximum(vote(WITNESSES + count // 25), NEAR_TYPICALS * typical)
    pair = np.maximum(vote(WITNESSES + count // 200), NEAR_TYPICALS * typical)
    lone = np.full(pair.shape, HUGE)
    if some(fence.has_liars):
        among_liars = np.maximum(np.maximum(1.2 * vote(fence.quorum), LONE_TYPICALS * typical), pair)
        lone = np.where(fence.has_liars[::-1], among_liars, HUGE)
    levels = np.where(reports.judged[::-1], np.array([lone, pair, several]), HUGE)

    sent, nearest = reports.to_cells(reports.sent), -reports.cell_max(-survey.stray)
    nearest = loosened(nearest, cells.each(survey.stray_slack))
    for_lone, for_pair, for_several = cells.each(levels)
    level = np.where(sent > 2, for_several, np.where(sent == 2, for_pair, for_lone))
    trust = reports.worker_max(fade(nearest, level, ALL_FAR_END), 0.0)
    trust[:, reports.sent == 0] = 1.0  # with no score for this metric
    if_gaining = reports.worker_max(fade(nearest[HI:], for_several[:MID], ALL_FAR_END)[0], 0.0)
    # A worker with two near reports keeps one, whichever it loses.
    safe = np.where(cells.each(reports.judged[HI]), fence.near[LO], reports.cell_sent)
    return Trust(trust, np.ones((3, 1)), 1.0 * (reports.worker_sum(safe) >= 2), if_gaining, np.ones(1))


def _leaning(fence: Fence) -> Trust:
    """Cut a worker whose pulls add up to more than chance allows. With many reports, a small shift shows."""
    survey, reports, lean = fence.survey, fence.survey.reports, Lean(fence)
    fleet, sent = reports.fleet, reports.sent
    # A worker with large shards counts as having its share of the rollouts' worth of reports.
    per_heft = (reports.count + SIDES) / np.maximum(total(survey.heft) - SIDES * survey.cap, 1)
    heft = reports.worker_sum(lean.hefts)
    root = np.sqrt(np.maximum(np.maximum(sent, 1), heft * per_heft))

    usual = fleet.nth(lean.excess / root[::-1], middle_rank(np.count_nonzero(sent)), 2)
    deviations = np.maximum(LEAN_DEVIATIONS, LEAN_MEDIANS * usual)  # workers who all differ accuse nobody
    room = LEAN_EVENTS * np.maximum(lean.event - 1.5, 1.0)  # for a few rare events at one worker
    allowed = deviations * root + room
    level = np.maximum(fade(lean.excess, allowed, LEAN_END), sent < WITNESSES)
    if_gaining = fade(lean.excess[HI:] + lean.step, allowed[:MID], LEAN_END)[0]

    def if_touched(side: int) -> Floats:
        row, step = slice(side, side + 1), side - MID
        root = np.sqrt(np.maximum(np.maximum(sent + step, 1), (heft + step * survey.cap) * per_heft[side]))
        return fade(lean.if_touched(-step)[None], deviations[row] * root + room[row], LEAN_END)[0]

    if level[MID].min() == 1:  # nobody is cut, so nobody has anything to regain
        return Trust(level, level, if_touched(LO), if_gaining, level[HI])
    if_losing, most = if_touched(LO), np.maximum(if_touched(HI), sent <= WITNESSES)
    if fence.settings.assignment == "random":
        return Trust(level, level, if_losing, if_gaining, most)

    # A suite takes three workers, so none of them leans more than twice as far as the third, but by volume.
    third = fleet.nth(np.array([*lean.excess[:HI], lean.if_touched(1)]), WITNESSES, TOUCHED) + 1e-9
    in_suite = np.maximum(np.maximum(fade(lean.excess, 2 * third, LEAN_END), level), reports.busy)
    most = np.maximum(most, fade(lean.if_touched(-1)[None], 2 * third[HI:], LEAN_END)[0])
    most = np.maximum(most, reports.busy[HI])
    return Trust(level, in_suite, if_losing, if_gaining, most)
