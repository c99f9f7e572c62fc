"""Step 3: judge each worker across all its groups and metrics. Each report is compared with its own group."""

import numpy as np
from msgspec import Struct

from clippool.pooling.fence import NEAR_TYPICALS, TOUCHED, Fence
from clippool.pooling.reports import MIN_WORKERS, WITNESSES
from clippool.pooling.spans import (
    HI,
    HUGE,
    LO,
    MID,
    SIDES,
    Floats,
    Segments,
    Span,
    fade,
    loosened,
    middle_rank,
)

PAIR_TYPICALS, LONE_TYPICALS, ALL_FAR_END = 1.8, 2.5, 1.3
LEAN_DEVIATIONS, LEAN_MEDIANS, LEAN_CLIPS, LEAN_END = 4.0, 5.0, 2.4, 1.35
PRIOR_REPORTS = 10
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
        return Trust(
            *(np.minimum(getattr(self, name), getattr(other, name)) for name in self.__struct_fields__)
        )


def judge(fence: Fence) -> Trust:
    reports = fence.survey.reports
    if reports.sent.max() == 1:
        ones = np.ones((3, reports.workers))
        return Trust(ones, ones, *ones)
    trust = _all_far(fence).least(_leaning(fence))
    return Trust(*(np.maximum(getattr(trust, name), LEAST_TRUST) for name in trust.__struct_fields__))


def _all_far(fence: Fence) -> Trust:
    """Cut a worker whose every report is farther out than sound workers' often are. Few reports suffice."""
    survey, reports = fence.survey, fence.survey.reports
    cells, typical, count = reports.cells, survey.typical_stray, reports.groups.counts - SIDES
    votes = cells.sorted(reports.cell_max(survey.stray) * fence.sound)

    def vote(rank: Span) -> Span:
        return loosened(cells.at(votes, rank, TOUCHED), survey.stray_slack)

    several = np.maximum(vote(WITNESSES + count // 25), NEAR_TYPICALS * typical)
    pair = np.maximum(vote(WITNESSES + count // 200), PAIR_TYPICALS * typical)
    lone = np.maximum(np.maximum(1.2 * vote(fence.quorum), LONE_TYPICALS * typical), pair)
    levels = np.array([np.where(fence.has_liars[::-1], lone, HUGE), pair, several])
    levels = np.where(reports.judged[::-1], levels, 1e30 * HUGE)

    sent, nearest = reports.to_cells(reports.sent), -reports.cell_max(-survey.stray)
    nearest = loosened(nearest, cells.each(survey.stray_slack))
    for_lone, for_pair, for_several = cells.each(levels)
    level = np.where(sent > 2, for_several, np.where(sent == 2, for_pair, for_lone))
    trust = reports.worker_max(fade(nearest, level, ALL_FAR_END), 0.0)
    trust[:, reports.sent == 0] = 1.0  # with no score for this metric
    if_gaining = reports.worker_max(fade(nearest[HI:], for_several[:MID], ALL_FAR_END)[0], 0.0)
    safe = np.where(cells.each(reports.judged[HI]), fence.near[LO], reports.cell_sent)
    # A worker with no score yet may be judged on the one that it gains.
    return Trust(trust, np.ones((3, 1)), 1.0 * (reports.worker_sum(safe) >= 2), if_gaining, np.ones(1))


def _leaning(fence: Fence) -> Trust:
    """Cut a worker whose pulls add up to more than chance allows. With many reports, a small shift shows."""
    survey, reports = fence.survey, fence.survey.reports
    excess, clip, step, touched_excess = _excess(fence)
    total, count = survey.heft.sum(), reports.count  # exact, since hefts are whole numbers
    per_heft = (count + SIDES) / np.maximum(total - SIDES * survey.cap, 1)
    heft = reports.worker_sum(reports.cell_sum(survey.heft))
    load = np.sqrt(np.maximum(np.maximum(reports.sent, 1), heft * per_heft))
    fleet = Segments(np.array([reports.workers]))
    # Workers who all differ accuse nobody. Those with no score for this metric would not be on a neighbour.
    present = np.count_nonzero(reports.sent)
    usual = fleet.nth(excess / load[::-1], middle_rank(present), 2)
    deviations = np.maximum(LEAN_DEVIATIONS, LEAN_MEDIANS * usual)

    def allowed(load: Span) -> Span:
        return deviations * load + LEAN_CLIPS * np.maximum(clip - 1.5, 1.0)

    usual_allowance = allowed(load)
    level = np.maximum(fade(excess, usual_allowance, LEAN_END), reports.sent < WITNESSES)
    touched_load = np.sqrt(np.maximum(reports.sent + SIDES, (heft + SIDES * survey.cap) * per_heft).clip(1))
    touched_allowance = allowed(touched_load)
    touched = fade(touched_excess, touched_allowance, LEAN_END)
    if_gaining = fade(excess[HI:] + step, usual_allowance[:MID], LEAN_END)[0]

    # A suite takes three workers, so none of them can lean far more than the third.
    third = fleet.nth(np.array([excess[LO], excess[MID], touched_excess[HI]]), WITNESSES, TOUCHED)
    in_suite = np.maximum(fade(excess, 2 * third + 1e-9, LEAN_END), level)
    most = np.maximum(touched[HI], reports.sent <= WITNESSES)
    if fence.settings.assignment == "unknown":
        most = np.maximum(most, fade(touched_excess[:MID], 2 * third[HI:] + 1e-9, LEAN_END)[0])
    return Trust(level, in_suite, touched[LO], if_gaining, most)


def _excess(fence: Fence) -> tuple[Span, Span, float, Span]:
    """Each worker's total of clipped pulls beyond the usual, the clip, and the most that one report adds.

    All are in standard deviations of the group's clipped pulls. There are two usual rates, the mean and the
    median worker's: liars drag the one and skew the other, so the nearer counts.
    """
    survey, reports = fence.survey, fence.survey.reports
    groups, cells, reference, changes = reports.groups, reports.cells, reports.reference, reports.changes
    clip = np.maximum(3 * survey.typical, fence.common)
    pull = np.copysign(np.minimum(survey.pull, groups.each(clip[MID])), survey.offset)
    drift = groups.each(survey.pull_slack)
    slack = drift + groups.each(clip[HI] - clip[LO]) * (survey.pull + drift > groups.each(clip[LO]))

    def usual_sum(values: Floats) -> Floats:
        return reference.sum(values[reports.in_reference])

    def squares(here: Floats, each: Floats) -> Span:
        length = loosened(np.sqrt(np.maximum(here, 0.0)), blur + 1e-7 * np.sqrt(overall))
        return loosened(length * length, changes * each * each)

    # The deviation within workers, which liars do not inflate. With few repeats, it is the deviation overall.
    overall, blur = usual_sum(pull * pull), np.sqrt(usual_sum(slack * slack))
    counted = np.zeros(reports.count)
    counted[reports.in_reference] = 1.0
    between = cells.sum(reports.cell_sum(pull * counted) ** 2 / reports.cell_sum(counted))
    prior = PRIOR_REPORTS * squares(overall, clip[HI]) / np.maximum(reference.counts - SIDES * changes, 1)
    freedom = np.maximum(reference.counts - cells.counts - SIDES * changes, 0) + PRIOR_REPORTS
    deviation = np.sqrt((squares(overall - between, 2 * clip[HI]) + prior) / freedom)
    deviation = np.maximum(np.maximum(deviation, survey.typical / 2), fence.unit / 4 * fence.tied)
    scale = (cells.counts + SIDES >= MIN_WORKERS) / deviation[::-1]

    heft = usual_sum(survey.heft)
    mean = usual_sum(pull) / heft
    moved = usual_sum(slack) + changes * (2 * clip[HI] + survey.cap * np.abs(mean))
    mean = mean + SIDES * moved / np.maximum(heft - changes * survey.heaviest, 1)
    totals, hefts = reports.cell_sum(pull) + SIDES * reports.cell_sum(slack), reports.cell_sum(survey.heft)
    median = cells.nth(totals / hefts, middle_rank(cells.counts), 2, -HUGE)
    highest, lowest = (pick(mean, median).clip(-clip[HI], clip[HI]) for pick in (np.maximum, np.minimum))

    def by_worker(lean: Span) -> Span:
        lean = lean * np.where(lean > 0, cells.each(scale), cells.each(scale[::-1]))
        if reports.cells_are_workers:
            return lean
        # A change lies in one group, and all of the above depends only on a group's own reports.
        return reports.worker_sum(lean[MID]) + SIDES * reports.worker_max(np.abs(lean - lean[MID]), 0.0)

    up = by_worker(totals - cells.each(highest[::-1]) * hefts)
    down = by_worker(cells.each(lowest) * hefts - totals[::-1])
    step = (clip[HI] + survey.cap * np.maximum(highest[HI], -lowest[LO])) * scale[HI]
    # Taking a report away moves a total by that report's own pull, which skew keeps small on one side.
    taken_up = ((groups.max(slack - pull) + survey.cap * np.maximum(highest[HI], 0)) * scale[HI]).max()
    taken_down = ((groups.max(slack + pull) + survey.cap * np.maximum(-lowest[LO], 0)) * scale[HI]).max()
    taken = np.maximum([[taken_down], [0], [taken_up]], 0)
    touched = np.maximum(up + SIDES * (step.max() + taken), down + SIDES * (step.max() + taken[::-1]))
    excess = np.maximum(np.maximum(up, down), 0.0)
    return (
        excess,
        (np.minimum(clip, fence.vouched) * scale).max(axis=1, keepdims=True),
        step.max(),
        np.maximum(touched, 0.0),
    )
