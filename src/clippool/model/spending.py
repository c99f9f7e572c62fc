"""What rollouts spend, such as tokens or dollars.

Whoever runs a job's rollouts keeps a *meter* for it: a running total of each unit. It sends the meter's
*reading*, and never an amount to add. Replicas keep the highest reading of each meter, so one that is sent
twice, or to two leaders, counts once. A job has spent the sum of its meters.
"""

import math
import re
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from clippool.model.codec import text_like
from clippool.model.errors import Invalid

MAX_UNITS = 16  # of one meter
MAX_AMOUNT = 1e15  # of one unit of one meter. Whole numbers up to it are exact
MAX_METERS = 10_000  # that a team may give one job
CARRIED = 0  # the meter that has what a job's `from_job` spent
DECIMALS = 9

_UNIT = r"^[a-z][a-z0-9_]{0,31}(?![\s\S])"
_is_unit = re.compile(_UNIT).match

Unit = Annotated[str, text_like(_UNIT, "a lower-case letter and up to 31 more, or digits or `_`")]
Amounts = dict[str, float]
Meters = dict[int, Amounts]  # readings, by their meters' keys
Reading = Annotated[dict[Unit, Annotated[float, Meta(ge=0, le=MAX_AMOUNT)]], Meta(max_length=MAX_UNITS)]
Budget = Annotated[
    dict[Unit, Annotated[float, Meta(gt=0, le=MAX_AMOUNT)]], Meta(min_length=1, max_length=MAX_UNITS)
]


class MeterReading(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A team's, for a job whose rollouts it runs itself."""

    meter: Annotated[str, Meta(min_length=1, max_length=128)]
    spent: Reading  # all that this meter has counted for the job so far


def checked(amounts: Mapping[str, Any]) -> Amounts:
    """
    >>> checked({"tokens": 1200, "dollars": 0.02, "gpu_s": None})
    {'tokens': 1200.0, 'dollars': 0.02}
    """
    if len(amounts) > MAX_UNITS:
        raise Invalid(f"spend takes {MAX_UNITS} units at most, not {len(amounts)}")
    return {unit: _amount(unit, given) for unit, given in amounts.items() if given is not None}


def _amount(unit: str, given: Any) -> float:
    if not _is_unit(unit):
        raise Invalid(f"a unit is a-z and then up to 31 of a-z, 0-9 and '_', not {unit!r:.80}")
    with suppress(TypeError, ValueError, OverflowError):
        if not isinstance(given, str | bytes | bool) and 0 <= (amount := float(given)) <= MAX_AMOUNT:
            return amount + 0.0
    raise Invalid(f"{unit} must be a number from 0 to {MAX_AMOUNT:g}, not {given!r:.80}")


def added(reading: Amounts, more: Amounts) -> Amounts:
    """Raises `Invalid` if a meter cannot hold that."""
    total = reading | {unit: reading.get(unit, 0) + amount for unit, amount in more.items()}
    if len(total) > MAX_UNITS or max(total.values(), default=0) > MAX_AMOUNT:
        raise Invalid(f"one process may spend {MAX_UNITS} units on a job, and {MAX_AMOUNT:g} of each")
    return total


def highest(old: Amounts | None, new: Amounts) -> Amounts:
    """Of two readings of one meter."""
    return old | {unit: one for unit, one in new.items() if one > old.get(unit, -1)} if old else new


def total_of(meters: Meters) -> Amounts:
    """
    >>> total_of({1: {"dollars": 0.1}, 2: {"dollars": 0.2, "calls": 3}})
    {'calls': 3.0, 'dollars': 0.3}
    """
    parts = defaultdict[str, list[float]](list)
    for reading in meters.values():
        for unit, amount in reading.items():
            parts[unit].append(amount)
    return {unit: round(math.fsum(parts[unit]), DECIMALS) for unit in sorted(parts)}


def has_reached(spent: Amounts, budget: Amounts) -> bool:
    return any(round(spent.get(unit, 0), DECIMALS) >= most for unit, most in budget.items())
