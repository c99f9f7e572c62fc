"""The two steps of `kaplan_meier.py` that must take the censored rollouts one at a time.

Each has a row for every censored rollout, from the shortest up. `links` has its place and its range as an
heir, first in its block and then in its stratum. `figures` has its own weight or value, its claim, the share
that it keeps, and its two rates. The server runs these loops in `_chain.c`, which the client lacks.
"""

import numpy as np

from clippool.pooling.reports import Floats, Ints

try:
    from clippool.pooling import _chain
except ImportError:
    _chain = None  # type: ignore[assignment]


def held(links: Ints, figures: Floats) -> Floats:
    """Each one's own weight plus what it inherited."""
    if _chain:
        return np.frombuffer(_chain.held(links, figures))
    (near, far), found = _sums(links), []
    for (i, i_start, i_end, j, j_start, j_end), (weight, claim, kept, rate_near, rate_far) in zip(
        links.tolist(), figures.tolist(), strict=True
    ):
        found.append(own := weight + claim * (near[i_end] - near[i_start] + far[j_end] - far[j_start]))
        near[i + 1] = near[i] + kept * own * rate_near
        far[j + 1] = far[j] + kept * own * rate_far
    return np.array(found)


def onward(links: Ints, figures: Floats) -> Floats:
    """Each one's V: its own part plus that of its censored heirs."""
    if _chain:
        return np.frombuffer(_chain.onward(links, figures))
    (near, far), found = _sums(links), []
    for (i, i_start, i_end, j, j_start, j_end), (own, claim, kept, rate_near, rate_far) in zip(
        links[::-1].tolist(), figures[::-1].tolist(), strict=True
    ):
        found.append(value := own + rate_near * near[i + 1] + rate_far * far[j + 1])
        for sums, place, start, end in (near, i, i_start, i_end), (far, j, j_start, j_end):
            sums[place] += sums[place + 1]
            sums[end] += claim * kept * value
            sums[start] -= claim * kept * value
    return np.array(found[::-1])


def _sums(links: Ints) -> list[list[float]]:
    return np.zeros((2, links.max(initial=0) + 2)).tolist()
