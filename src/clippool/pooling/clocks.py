"""Two tests for workers whose lengths or lost draws cannot be true. The correction for age leaves them out.

Being slow or often preempted is no fault, and nor is running other workers' stand-ins.

1. *Lengths.* Three quarters of the worker's rollouts are over 32 times as long or as short as their group's
   median, and yet it is preempted about as often as the rest. Truly long draws are preempted far more.
2. *Losses.* A lost draw and its stand-in are draws of one task, so about half of all rollouts at most can be
   censored. Of the worker's r rollouts, over max(2 r / 3, r / 2 + 1.5 sqrt(r)) are. They also outnumber all
   other workers' rollouts of such ages, and a clearly smaller share of those workers' stand-ins are censored.

One report adds at most 1 to a worker's counts in the first test, and 4 in the second. So the workers that a
neighbour could fail are those that come within that much of failing.
"""

from typing import NamedTuple

import numpy as np

from clippool.pooling.kaplan_meier import lasts, length_keys
from clippool.pooling.passes import parts_of, picked, picked_flags, sum_by
from clippool.pooling.reports import WITNESSES, Floats, Ints, Mask, count, total
from clippool.pooling.stand_ins import StandIns

FAR, FAR_SHARE, MIN_GROUP = 32.0, 0.75, 8
MORE_OFTEN = 8.0  # a draw that is truly `FAR` times as long is preempted at least this times as often
MAX_SAY, DEVIATIONS, CENSORED_SHARE = 4.0, 3.0, 2 / 3


class Clocks(NamedTuple):
    """The first two have a value for each rollout of `StandIns.timed`."""

    is_false: Mask
    may_be_false: Mask  # on some neighbour
    accused: Ints  # the `Runners` that failed a test on ample evidence


def clocks_of(stand_ins: StandIns) -> Clocks:
    timed, runners, reports = stand_ins.timed, stand_ins.rollouts.runners, stand_ins.rollouts.reports
    part, of_part = timed.report, runners.of_report[reports.rows]  # a part is one worker's, of one report
    if count(runners.is_shared):
        runner = picked(runners.of_slot, timed.slot)
        if count(is_whole := timed.slot < 0):
            runner = np.where(is_whole, of_part[part], runner)
        slots = stand_ins.rollouts.slots
        if isinstance(slots.shared, slice) and len(runner) == len(slots.report) and not count(is_whole):
            part, _, of_part, size = slots.crews.parts  # of the same rollouts, in another order
            part = picked(part, timed.slot)
        else:
            part, _, of_part, size = parts_of(timed.report, runner)
    else:
        runner, size = of_part[part], sum_by(part, None, len(of_part))

    def of_runner(among: Mask, weighs_size: bool = False) -> Floats:
        """The sum of these rollouts' shares of their parts. A part weighs 1, or its size up to `MAX_SAY`."""
        if not count(among):
            return np.zeros(runners.count)
        hit = np.sort(part.compress(among).astype(np.int32)).astype(np.int64)
        ends = lasts(hit)
        rollouts, hit = ends - np.append(-1, ends[:-1]), hit[ends]
        shares = rollouts * (np.minimum(size[hit], MAX_SAY) if weighs_size else 1) / size[hit]
        return sum_by(of_part[hit], shares, runners.count) * runners.is_named

    sent, ran = (
        sum_by(of_part, own, runners.count) * runners.is_named
        for own in (size > 0, np.minimum(size, MAX_SAY))
    )
    is_long, is_short, may_be_far = _far_lengths(stand_ins)
    long, short, at_most = map(of_runner, (is_long, is_short, may_be_far))
    is_usual, own_rate = ~(is_long | is_short), of_runner(timed.was_cut_short) / np.maximum(sent, 1)
    rate = count(timed.was_cut_short & is_usual) / max(count(is_usual), 1)
    is_false = (long + short >= np.maximum(FAR_SHARE * sent, WITNESSES)) & np.where(
        long >= short, own_rate < min(MORE_OFTEN * rate, FAR_SHARE), MORE_OFTEN * own_rate > rate
    )
    may_be_false = at_most + 1.001 >= np.maximum(FAR_SHARE * sent, WITNESSES)

    censored = of_runner(timed.is_censored, weighs_size=True)
    limit = np.maximum(CENSORED_SHARE * ran, (ran + DEVIATIONS * np.sqrt(ran)) / 2)
    limit = np.maximum(limit, DEVIATIONS * DEVIATIONS)
    # A worker that joined late may have run nothing but the stand-ins of stragglers.
    are_many = (censored > limit) & (2 * ran * count(ran) >= total(ran))
    if count(are_many) and (others := count(timed.was_cut_short & ~are_many[runner])) >= MIN_GROUP:
        # After a wave that took only the longest draws, most stand-ins are censored, whoever runs them.
        excess = censored - ran * count(timed.is_censored & ~are_many[runner]) / others
        are_many &= 2 * excess > DEVIATIONS * np.sqrt(ran + ran * ran / others)
        is_false |= are_many & _outnumber(stand_ins, runner, are_many)
    may_be_false |= censored + MAX_SAY + 0.001 > limit
    accused = is_false & (sent >= MIN_GROUP) & (own_rate > 0)
    return Clocks(picked_flags(is_false, runner), picked_flags(may_be_false, runner), accused.nonzero()[0])


def _outnumber(stand_ins: StandIns, runner: Ints, suspects: Mask) -> Mask:
    """The suspects whose claimed ages fewer of a group's other rollouts reach than it has suspect ones."""
    timed, groups = stand_ins.timed, stand_ins.rollouts.reports.groups
    group, is_suspect = np.arange(len(groups.present)).repeat(groups.counts)[timed.report], suspects[runner]
    keys, own = length_keys(group, timed.seconds), group[is_suspect]
    others = np.sort(keys[~is_suspect])
    longer = others.searchsorted((own + 1) << 32) - others.searchsorted(keys[is_suspect])
    found: Mask = np.bincount(runner[is_suspect], np.sign(np.bincount(own)[own] - longer), len(suspects)) > 0
    return found


def _far_lengths(stand_ins: StandIns) -> tuple[Mask, Mask, Mask]:
    """Which rollouts are far longer than their group's median, far shorter, or far on a neighbour."""
    timed, groups = stand_ins.timed, stand_ins.rollouts.reports.groups
    sizes = stand_ins.rollouts.sum(timed.report, None)
    group = np.arange(len(groups.present)).repeat(groups.counts)[sizes > 0]
    medians = timed.seconds[(sizes.cumsum() - (sizes + 1) // 2)[sizes > 0]]
    medians, counts = medians[length_keys(group, medians).argsort()], np.bincount(group)
    middle, rollouts = (
        counts.cumsum() - (counts + 1) // 2,
        np.bincount(group, sizes[sizes > 0]).astype(np.int64),
    )

    def level(rank: int) -> Floats:
        found = medians.take(middle + rank, mode="clip")
        found = np.where(counts + abs(rank) >= MIN_GROUP, found, np.nan)
        return found.repeat(rollouts) if len(found) > 1 else found

    seconds, median = timed.seconds, level(0)
    may_be_far = (seconds > FAR * level(-1)) | (FAR * seconds < level(1))
    return seconds > FAR * median, FAR * seconds < median, may_be_far
