"""What an Inspect AI log says about how its scores add up: its metrics, their options and their figures."""

from collections.abc import Iterator
from fnmatch import fnmatchcase
from typing import Any, NamedTuple

Log = dict[str, Any]

_MEANS = ("accuracy", "mean")
_SPREADS = ("stderr", "bootstrap_stderr", "std", "var")


class Figure(NamedTuple):
    name: str
    params: dict[str, Any]
    value: Any = None  # an unfinished run has none

    @property
    def is_mean(self) -> bool:
        """Whether it is the mean of all samples, or of all groups."""
        if type(inner := self.params.get("metric")) is dict:
            is_total = self.name in ("grouped", self.params.get("all_label") or "all")
            return is_total and str(inner.get("name")).rpartition("/")[2] in _MEANS
        return self.name in _MEANS


def reducers_of(log: Log) -> list[str]:
    """Those that the task names."""
    return list(log["eval"].get("config", {}).get("epochs_reducer") or [])


def metric_of(summary: dict[str, Any]) -> str:
    scorer, name = summary.get("scorer"), summary["name"]
    return str(name) if scorer in (name, None) else f"{scorer}/{name}"


def figures_of(log: Log, metric: str, reducer: str) -> list[Figure]:
    """Inspect's own figures for a metric, or those that the header says it would have had."""
    for summary in (log.get("results") or {}).get("scores") or []:
        if metric_of(summary) == metric and (summary.get("reducer") or "mean") == reducer:
            found = summary["metrics"].items()
            return [Figure(name, one.get("params") or {}, one.get("value")) for name, one in found]
    name, _, key = metric.partition("/")
    for scorer in log["eval"].get("scorers") or []:
        if name in (scorer.get("score_name"), scorer["name"].rpartition("/")[2]):
            return list(_planned(log["eval"].get("metrics") or scorer.get("metrics") or [], key))
    return []


def _planned(declared: Any, key: str) -> Iterator[Figure]:
    """`declared` is a metric, a list, or a dict of those by a pattern of a score's keys."""
    if type(declared) is list:
        for part in declared:
            yield from _planned(part, key)
    elif type(declared.get("name")) is str:
        yield Figure(declared["name"].rpartition("/")[2], declared.get("options") or {})
    else:
        yield from _planned([part for pattern, part in declared.items() if fnmatchcase(key, pattern)], key)


def options_in(value: Any, name: str) -> Iterator[Any]:
    """Each value that an option has, however deeply metrics are nested, as they are in `grouped`."""
    if isinstance(value, Figure):
        value = {"params": value.params}
    if type(value) is dict:
        for holder in ("params", "options"):
            if type(value.get(holder)) is dict and value[holder].get(name):
                yield value[holder][name]
        value = list(value.values())
    for part in value if type(value) is list else ():
        yield from options_in(part, name)


def option(value: Any, name: str) -> Any:
    return next(options_in(value, name), None)


def all_declared(log: Log) -> list[Any]:
    """Every metric of every scorer, for `options_in`."""
    scorers = [scorer.get("metrics") for scorer in log["eval"].get("scorers") or []]
    summaries = [summary.get("metrics") for summary in (log.get("results") or {}).get("scores") or []]
    return [log["eval"].get("metrics"), scorers, summaries]


def own_mean(figures: list[Figure]) -> float | None:
    values = (one.value for one in figures if one.is_mean)
    return next((float(value) for value in values if isinstance(value, int | float)), None)


def own_headline(log: Log, metric: str, figures: list[Figure]) -> Figure | None:
    """The figure that the log leads with for this metric, or for its scorer, if that is no mean."""
    if all(one.value is None for one in figures):
        summaries = (log.get("results") or {}).get("scores") or []
        whole: Log = next((one for one in summaries if metric_of(one) == metric.partition("/")[0]), {})
        figures = [Figure(name, {}, one.get("value")) for name, one in whole.get("metrics", {}).items()]
    if any(one.is_mean and "metric" in one.params for one in figures):
        return None  # each group's figure comes before the total
    values = (one for one in figures if isinstance(one.value, int | float) and one.name not in _SPREADS)
    first = next(values, None)
    return None if first and first.is_mean else first


def converts_scores(figures: list[Figure]) -> bool:
    """Whether its mean turns scores into numbers with the team's own function, which no log holds."""
    return option([one for one in figures if one.is_mean], "to_float") is not None


def weighs_groups_alike(figures: list[Figure]) -> bool:
    return next((one.params.get("all") == "groups" for one in figures if one.is_mean), False)
