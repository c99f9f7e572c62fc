"""The 95% interval of bounded scores: each end allows for one more task, at that end of the range.

This is Gaffke's bound. The tasks seen and the unseen one get random weights, uniform over all that add up to
1, and the end is the 97.5% quantile of their mean. On single passes it is Clopper and Pearson's. It needs no
other room for skew or ties. The quantile comes from three moments here, so it takes no random numbers.

    high = quantile(sum(D_i * x_i) + D_0 * top, 0.975),    D ~ Dirichlet(1, ..., 1)
"""

from typing import Any

from clippool.pooling.reports import TINY, Z_975, Floats


def room(ops: Any, tasks: Floats, variance: Floats, third: Floats, distance: Floats) -> Floats:
    """How far above the mean of so many tasks its interval ends, if the unseen task lies `distance` above it.

    `variance` is that mean's, and `third` is the sum of the cubes of its terms. `ops` is as in `Groups`.

    >>> import numpy as np
    >>> round(float(room(np, 100, 0, 0, 1)), 3)  # no pass in 100
    0.036
    """
    more = tasks + 1
    shift, kept = distance / more, tasks / more
    second = ((tasks - 1) * kept * variance + tasks * shift * shift) / (tasks + 2)
    cubes = kept * (tasks * tasks * third + (tasks - 1) * shift * (more * shift * shift - 3 * variance))
    error = ops.sqrt(second)
    skew = 2 * cubes / ((tasks + 2) * (tasks + 3) * second * error + TINY * TINY)
    skew = ops.maximum(ops.minimum(skew, 2.0), -2.0)
    # Wilson and Hilferty's cube for a gamma quantile, multiplied out so that a skew of 0 is no special case.
    root = Z_975 / 6 - skew / 36
    bent = skew * root
    return ops.minimum(shift + 2 * error * root * (3 + bent * (3 + bent)), distance)
