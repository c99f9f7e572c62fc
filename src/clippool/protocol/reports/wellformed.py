"""What every stored report must be, whatever its job and whichever way it came.

`is_well_formed` in `_place.c` finds the rows that break the rule, for senders, gates and merges alike.
`why_malformed` gives the same rule in words.
"""

from collections.abc import Sequence
from typing import Any

from clippool.model import limits
from clippool.model.report import why_invalid
from clippool.protocol._place import malformed

__all__ = ["Row", "malformed", "why_malformed"]

Row = Sequence[Any]  # as `model.report.packed` unpacks it

_ATTEMPT, FIRST_VALUE = 2, 6


def why_malformed(row: Row, metrics: tuple[str, ...]) -> str:
    """Empty for a well-formed row. A named metric may have no score, if another has one."""
    for at, name in enumerate(metrics or [None]):
        estimate, precision, n = row[FIRST_VALUE + 3 * at :][:3]
        if problem := why_invalid(estimate, precision, n if n or name is None else 1):
            return problem if name is None else f"metric {name!r}: {problem}"
    if row[_ATTEMPT] > limits.MAX_ATTEMPT:
        return f"attempt must be from 0 to {limits.MAX_ATTEMPT}, not {row[_ATTEMPT]}"
    return "" if any(row[FIRST_VALUE + 2 :: 3]) else "metrics: a report needs a score for some metric"
