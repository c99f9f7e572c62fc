"""What a digest takes in of a job's draws: for each block of rollouts, the sum of its rows' hashes.

A table keeps those sums as its rows come, so a seal reads no rows. They are no defence against forgery.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import Draws
from clippool.protocol.reports.draws._rows import leaves

LEAF = np.dtype([("block", "<u8"), ("sum", "<u8"), ("size_bytes", "<u8")])

Leaves = NDArray[np.void]


def leaves_of(draws: Draws) -> Leaves:
    """Raises `ValueError` unless its columns fit each other."""
    if not isinstance(draws, Draws):  # it is `SealedDraws`
        return draws.leaves
    return np.frombuffer(leaves(draws.rows, draws.scores, draws.text, draws.metrics), LEAF)


def for_digest(draws: Draws) -> Iterator[bytes]:
    try:
        yield leaves_of(draws).tobytes()
    except ValueError:  # damaged, so any other digest will do
        yield from (b"%d %d " % (len(draws.rows), len(draws.scores)), draws.rows, draws.scores, draws.text)
