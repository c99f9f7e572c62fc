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
    key: str | None = None  # in a finished log, where it may be longer than the name

    def is_named(self, key: str) -> bool:
        if self.key is None and self.name == "grouped":
            return key.removeprefix("grouped_") == (self.params.get("all_label") or "all")
        return key == (self.name if self.key is None else self.key)

    @property
    def is_mean(self) -> bool:
        """Whether it is the mean of all samples, or of all groups."""
        if type(inner := self.params.get("metric")) is dict:
            is_total = self.name in ("grouped", self.params.get("all_label") or "all")
            is_total &= self.params.get("all") is not False
            return is_total and str(inner.get("name")).rpartition("/")[2] in _MEANS
        return self.name in _MEANS


class Headline(NamedTuple):
    """What the log leads with. A field is None if the task leaves that to the order of its declarations."""

    metric: str | None = None
    figure: str | None = None
    reducer: str | None = None


def headline_of(log: Log) -> Headline:
    """A finished log says. Before then it follows from the task's declaration, if all of that matches."""
    if found := (log.get("results") or {}).get("headline"):
        summary = {"scorer": found.get("scorer"), "name": found.get("score") or found.get("scorer")}
        return Headline(metric_of(summary), found.get("metric"), found.get("reducer"))
    asked = log["eval"].get("headline_metric") or {}
    figure, reducer = asked.get("metric"), asked.get("reducer")
    if not asked or reducer not in (None, *(_declared_reducers(log) or ["mean"])):
        return Headline()
    for scorer, key in declared_scores(log):
        score = asked.get("score") or key or scorer
        metric = metric_of({"scorer": scorer, "name": score})
        has_figure = not figure or any(one.is_named(figure) for one in _planned_figures(log, metric))
        if has_figure and asked.get("scorer") in (None, scorer) and fnmatchcase(score, key or scorer):
            return Headline(metric, figure, reducer)
    return Headline()


def scorer_name(scorer: dict[str, Any]) -> str:
    return str(scorer.get("score_name") or scorer["name"].rpartition("/")[2])


def declared_scores(log: Log) -> Iterator[tuple[str, str]]:
    """Each scorer's name with each pattern of keys that it declares metrics for, or else with ""."""
    for scorer in log["eval"].get("scorers") or []:
        name = scorer_name(scorer)
        declared = scorer.get("metrics") or []
        parts: list[Any] = declared if type(declared) is list else [declared]
        keys = [key for part in parts if type(part.get("name")) is not str for key in part]
        yield from ((name, key) for key in keys or [""])


def _declared_reducers(log: Log) -> list[str]:
    return list(log["eval"].get("config", {}).get("epochs_reducer") or [])


def reducers_of(log: Log) -> list[str]:
    """Those that the task names, led by its headline's."""
    first = headline_of(log).reducer
    return sorted(_declared_reducers(log), key=lambda name: name != first)


def metric_of(summary: dict[str, Any]) -> str:
    scorer, name = summary.get("scorer"), summary["name"]
    return str(name) if scorer in (name, None) else f"{scorer}/{name}"


def figures_of(log: Log, metric: str, reducer: str) -> list[Figure]:
    """Inspect's own figures for a metric, or those that it would have had, led by the headline's."""
    figures, headline = _finished_figures(log, metric, reducer), headline_of(log)
    if figures is None:
        figures = _planned_figures(log, metric)
    if headline.metric == metric and (first := headline.figure):
        figures.sort(key=lambda one: not one.is_named(first))
    return figures


def _finished_figures(log: Log, metric: str, reducer: str) -> list[Figure] | None:
    for summary in (log.get("results") or {}).get("scores") or []:
        if metric_of(summary) == metric and (summary.get("reducer") or "mean") == reducer:
            return [_figure(key, one) for key, one in summary["metrics"].items()]
    return None


def _figure(key: str, entry: dict[str, Any]) -> Figure:
    """The key of a group's figure may have a prefix or a number, and its name is the group's alone."""
    params = entry.get("params") or {}
    return Figure(entry.get("name", key) if "metric" in params else key, params, entry.get("value"), key)


def _planned_figures(log: Log, metric: str) -> list[Figure]:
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


def group_key(figures: list[Figure]) -> Any:
    """That of the first mean, since the headline is of its groups, or else any figure's."""
    return option([[one for one in figures if one.is_mean][:1], figures], "group_key")


def weighs_groups_alike(figures: list[Figure]) -> bool:
    return next((one.params.get("all") == "groups" for one in figures if one.is_mean), False)
