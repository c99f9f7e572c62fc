"""From a shard's rollouts to its report. A rollout gives a number, a dict of numbers by metric, or None."""

import math
import sys
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from clippool.model.errors import Invalid
from clippool.model.report import summarize

Score = float | Mapping[str, float | None] | None

NO_SCORE = (0.0, math.inf, 0)  # the (estimate, precision, n) of a metric that no rollout scored


class Summary(NamedTuple):
    metrics: tuple[str, ...]  # sorted, or empty for the one unnamed metric
    values: tuple[float, ...]  # estimate, precision and n of each metric in turn
    unscored: int
    unscored_of: str = ""  # the metric that those rollouts lack


def summarize_rollouts(scores: Iterable[Score], headline: str | None = None) -> Summary | None:
    """None if no rollout has a score for any metric.

    A rollout is unscored if it has no value for `headline`, by default the fullest dict's first key.

    >>> summarize_rollouts([{"pass": 1, "cost": 2}, None, {"pass": 0, "cost": None}])
    Summary(metrics=('cost', 'pass'), values=(2.0, inf, 1, 0.5, 4.0, 2), unscored=1, unscored_of='pass')
    """
    return summary_of(read_rollouts(scores), headline)


def read_rollouts(scores: Iterable[Score]) -> list[Any]:
    """A copy of the scores in plain floats, dicts and None."""
    check_not_a_frame(scores)
    try:
        rollouts = [_as_it_stands(score) for score in scores]
    except TypeError:
        raise Invalid(f"scores must be a list with one item for each rollout, not {scores!r}") from None
    if not rollouts or isinstance(scores, Mapping | str | bytes | bytearray):
        raise Invalid("scores is empty, or not a list: a shard with no score is missing, not zero")
    return rollouts


def summary_of(rollouts: list[Any], headline: str | None = None) -> Summary | None:
    """`summarize_rollouts`, of what `read_rollouts` gave."""
    scored: list[Any] = [score for score in rollouts if score is not None]
    if not scored:
        return None
    if not isinstance(scored[0], Mapping):
        return Summary((), summarize(scored), len(rollouts) - len(scored))
    columns = _by_metric(scored)
    if not any(columns.values()):
        return None
    headline = next(iter(max(scored, key=len))) if headline is None else headline
    names = tuple(sorted(columns))
    values = [value for name in names for value in _summarize_metric(name, columns[name])]
    return Summary(names, tuple(values), len(rollouts) - len(columns.get(headline, [])), headline)


def _as_it_stands(score: Any) -> Any:
    """A copy, since a generator may go on to change the dict or array that it has yielded."""
    if isinstance(score, Mapping):
        return {name: _value(value) for name, value in score.items()}
    return _value(score)


def _value(score: Any) -> Any:
    if not is_score(score):
        return None
    try:
        return float(score)
    except (TypeError, ValueError, OverflowError):
        return score  # which `summarize` refuses


def check_not_a_frame(scores: object) -> None:
    if hasattr(scores, "columns"):  # it would iterate over their labels
        raise Invalid('scores is a data frame: give one column, or frame.to_dict("records") for several')


def is_score(value: object) -> bool:
    """False for None, and for what numpy and pandas have in its place. Neither is loaded to find out."""
    if isinstance(value, float | int):
        return True
    masked, na = (
        getattr(sys.modules.get("numpy.ma"), "masked", None),
        getattr(sys.modules.get("pandas"), "NA", None),
    )
    return not (value is None or value is masked or value is na)


def _by_metric(rollouts: list[Any]) -> dict[str, list[float]]:
    columns: dict[str, list[float]] = {}
    for rollout in rollouts:
        if not isinstance(rollout, Mapping):
            raise Invalid(f"scores must be all numbers or all dicts, and {rollout!r} is among dicts")
        for name, value in rollout.items():
            if not isinstance(name, str):
                raise Invalid(f"a metric's name must be text, not {name!r}")
            column = columns.setdefault(name, [])
            if value is not None:
                column.append(value)
    return columns


def _summarize_metric(name: str, scores: list[float]) -> tuple[float, float, int]:
    try:
        return summarize(scores) if scores else NO_SCORE
    except Invalid as error:
        raise Invalid(f"metric {name!r}: {error}") from None
