"""Whether a candidate may ship: a test of non-inferiority on a comparison."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec

from clippool.analysis.compare import Comparison
from clippool.analysis.significance import LEVEL, Evidence, holm, overall_last
from clippool.model.errors import Invalid


class Verdict(msgspec.Struct, frozen=True, kw_only=True):
    """It is true only if the outcome is "pass"."""

    outcome: Literal["pass", "worse", "cannot_tell"]
    margin: float
    text: str
    groups: list[str] = []  # those that are worse, or else those that could not be cleared

    def __bool__(self) -> bool:
        return self.outcome == "pass"

    def __str__(self) -> str:
        return self.text


def gate(
    found: Comparison, margin: float, *, lower_is_better: bool = False, each_group: bool = False
) -> Verdict:
    """B passes if it is shown not to be worse than A by more than `margin`, and no group is shown to be.

    With `each_group`, every group must be shown not to be.
    """
    verdict = _verdict(found, margin, lower_is_better, each_group)
    return (
        msgspec.structs.replace(verdict, text=f"{verdict.text}; {found.unchecked}")
        if found.unchecked
        else verdict
    )


def _verdict(found: Comparison, margin: float, lower_is_better: bool, each_group: bool) -> Verdict:
    if not 0 <= margin < math.inf:
        raise Invalid(f"the margin must be a number from 0 up, in the metric's own unit, not {margin}")
    margin = float(margin)  # it may be numpy's
    lower_is_better = lower_is_better or found.lower_is_better
    parts, limit = [*found.by_group.values(), found], margin if lower_is_better else -margin
    evidence = Evidence.of(parts)
    is_worse = holm(evidence.p_values(limit), overall_last(len(found.by_group))) < LEVEL
    is_worse &= (evidence.difference > limit) == lower_is_better
    # To pass, all of these must hold. So more of them make a false pass no likelier, and need no correction.
    is_clear = [one.interval[1] <= limit if lower_is_better else one.interval[0] >= limit for one in parts]
    claim = f"worse than {found.a} by more than {margin:g}"

    def where(overall: bool, groups: list[str]) -> str:
        return ", ".join(["overall"] * overall + [f"in group {name!r}" for name in groups])

    def unclear(why: str, groups: Sequence[str] = ()) -> Verdict:
        return Verdict(outcome="cannot_tell", margin=margin, text=f"cannot tell: {why}", groups=list(groups))

    if found.uncompared_metric:  # the margin is in that one's unit, and the next may be a cost
        return unclear(
            f"{found.b} lacks {found.uncompared_metric!r}, the first metric of {found.a}. "
            "Name the one to test with --metric"
        )
    if is_worse.any():
        groups = [name for name, own in zip(found.by_group, is_worse, strict=False) if own]
        text = f"worse: {found.b} is {claim} ({where(bool(is_worse[-1]), groups)})"
        return Verdict(outcome="worse", margin=margin, text=text, groups=groups)
    for name in found.uncompared_groups:  # such as a task with a scorer of its own, whose unit may differ
        scored = [
            (metric, one.by_group[name]) for metric, one in found.metrics.items() if name in one.by_group
        ]
        for metric, part in scored[:1]:
            if part.interval[0] > limit if lower_is_better else part.interval[1] < limit:
                why = f"group {name!r} lacks the first metric, and in {metric!r} {found.b} is {claim}"
                return unclear(f"{why}. Name the one to test with --metric", [name])
    groups = [name for name, own in zip(found.by_group, is_clear, strict=False) if not own]
    groups = groups + found.uncompared_groups if each_group else []
    if groups or not is_clear[-1]:
        return unclear(f"{found.b} may be {claim} ({where(not is_clear[-1], groups)})", groups)
    if found.only_in_a:  # a run that crashed on its hardest tasks leaves just such a file
        return unclear(f"{found.b} lacks {found.only_in_a:,} of the tasks of {found.a}")
    may_hide = [abs(one.interval[lower_is_better] - limit) < one.absent_effect for one in parts]
    groups = [name for name, own in zip(found.by_group, may_hide, strict=False) if own and each_group]
    if groups or may_hide[-1]:
        why = f"{found.absent_rollouts:,} rollouts that only one has could hide a loss"
        return unclear(f"{why} ({where(may_hide[-1], groups)})", groups)
    if found.unbounded:
        return unclear(
            "some scores are missing or unknown, and could hide any loss. "
            "Declare the metric's value_range, or pass --value-range for files"
        )
    return Verdict(outcome="pass", margin=margin, text=f"pass: {found.b} is not {claim}")
