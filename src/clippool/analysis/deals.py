"""The exact permutation test of two sets of scores, which deals them between the two in every way."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate

MAX_STEPS = 4_000
ROUNDING = 1e-9  # of the scores' span


def p_of_fall(before: Sequence[float], after: Sequence[float]) -> float | None:
    """The share of deals that give the second set so low a sum. None if there are too many to count.

    A deal is made from the lowest scores up, and is dropped or counted as soon as its end is plain. So a
    small p takes few steps.

    >>> p_of_fall([3, 4, 5], [1, 2]), p_of_fall([0, 1, 1], [0, 0])
    (0.1, 0.3)
    """
    if len(after) > len(before):
        return p_of_fall([-one for one in after], [-one for one in before])
    least = min(*before, *after)
    scores = sorted(one - least for one in (*before, *after))
    sums, size = [0.0, *accumulate(scores)], len(scores)
    room = math.fsum(one - least for one in after) + ROUNDING * scores[-1] * len(after)
    open_deals, found, at, steps = Counter({(len(after), room): 1}), 0, 0, 0
    for score, copies in Counter(scores).items():
        deals, open_deals, at = open_deals, Counter(), at + copies
        if (steps := steps + len(deals) * (1 + min(copies, len(after)))) > MAX_STEPS:
            return None
        for (wanted, room), ways in deals.items():
            for taken in range(max(wanted - (size - at), 0), min(copies, wanted) + 1):
                left, rest, own = wanted - taken, room - taken * score, ways * math.comb(copies, taken)
                if sums[size] - sums[size - left] <= rest:
                    found += own * math.comb(size - at, left)
                elif sums[at + left] - sums[at] <= rest:
                    open_deals[left, rest] += own
    return found / math.comb(size, len(after))
