"""How long a job's finished draws took, in few rows, for a leader that did not see them end.

A draw is overdue by the 99th percentile, which a sample would miss by far. So the longest are all kept.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import DrawRows

LENGTH = np.dtype([("rollout", "<u4"), ("seconds", "<f4"), ("weight", "<f4")])  # it stands for so many
LONGEST_SHARE, MIN_LONGEST, SAMPLED = 0.02, 32, 256

Lengths = NDArray[np.void]
NO_LENGTHS: Lengths = np.zeros(0, LENGTH)


def are_timed(scored: DrawRows) -> NDArray[np.bool_]:
    """Declared scores say nothing of lengths, and an earlier job's fleet may have been far quicker."""
    flags: NDArray[np.bool_] = (scored["cause"] == 0) & (scored["seconds"] >= 0) & (scored["epoch"] > 0)
    return flags


def lengths_of(scored: DrawRows) -> Lengths:
    timed = are_timed(scored).nonzero()[0]
    timed = timed.take(scored["seconds"].take(timed).argsort())
    shorter = max(len(timed) - MIN_LONGEST - int(LONGEST_SHARE * len(timed)), 0)
    edges = np.append(np.arange(0, shorter, shorter // SAMPLED + 1), np.arange(shorter, len(timed) + 1))
    kept, lengths = timed.take((edges[:-1] + edges[1:]) // 2), np.empty(len(edges) - 1, LENGTH)
    lengths["rollout"], lengths["seconds"] = scored["rollout"].take(kept), scored["seconds"].take(kept)
    lengths["weight"] = np.diff(edges)
    return lengths
