"""An Inspect AI sample's scores as numbers, and the one score to which its epochs are reduced."""

import math
import re
import statistics
from collections import defaultdict
from typing import Any

from clippool.formats.readers.inspect_metrics import Log
from clippool.formats.table import shown
from clippool.model.errors import Invalid

Scores = dict[str, Any]  # by metric: a scorer's name, or "scorer/key" where the scorer gives several values
Key = tuple[str, str]  # a sample's id, and a metric

_GRADES = {"C": 1.0, "P": 0.5, "I": 0.0, "N": 0.0}
_ANSWERS = {"yes": 1.0, "true": 1.0, "no": 0.0, "false": 0.0}
_FAULT = "grader_failed"  # not "scoring_failed", which a panel also gives if all its judges decline
_WITH_K = re.compile(r"(at_least|pass_at|pass_k)_(\d+)")


def scores_of(by_scorer: dict[str, Any]) -> Scores:
    return {name: _number(value) for name, value in _values_of(by_scorer).items()}


def _values_of(by_scorer: dict[str, Any]) -> Scores:
    """As the scorers gave them. A reducer may tell apart two that are one number here, such as I and N."""
    values: Scores = {}
    for scorer, score in by_scorer.items():
        if type(value := score["value"]) is dict:
            values |= {f"{scorer}/{key}": part for key, part in value.items()}
        else:
            values[scorer] = value
    # NaN is unscored.
    return {
        name: one for name, one in values.items() if (number := _number(one)) is not None and number == number
    }


def _number(value: Any) -> Any:
    """As Inspect's `value_to_float`, except that what it cannot read stays as it is, to be refused."""
    if type(value) is not str:
        return float(value) if type(value) is bool else value
    try:
        return float(_GRADES.get(value, _ANSWERS.get(value.lower(), value)))
    except ValueError:
        return value


def has_fault(entry: dict[str, Any], scorer: str | None = None) -> bool:
    """Whether a run crashed, or a grader failed. A score that is absent with no fault is so on purpose."""
    scores = entry.get("scores") or {}
    asked = [scores[scorer]] if scorer in scores else [] if scorer else scores.values()
    is_unreached = bool(entry.get("error")) and scorer not in scores
    return is_unreached or any(score.get("reason") == _FAULT for score in asked)


def run_of(entry: dict[str, Any]) -> tuple[str, Any]:
    return str(entry["id"]), entry["epoch"]


def _reduce(reducer: str, scores: list[Any]) -> float | None:
    """As Inspect's reducer of this name does by default; None for one that is not known here."""
    values = [score if type(score) in (int, float) else 0.0 for score in map(_number, scores)]
    if reducer == "mode":
        return float(values[scores.index(max(scores, key=scores.count))])
    plain: dict[str, Any] = {"mean": statistics.fmean, "median": statistics.median, "max": max}
    if reduce := plain.get(reducer):
        return float(reduce(values))
    if not (named := _WITH_K.fullmatch(reducer)):
        return None
    k, passed = int(named[2]), sum(value >= 1 for value in values)
    if named[1] == "at_least":
        return float(passed >= k)
    if k > len(values):
        return None
    if named[1] == "pass_k":
        return math.comb(passed, k) / math.comb(len(values), k)
    return 1 - math.comb(len(values) - passed, k) / math.comb(len(values), k)


class Reduction:
    """The reduced scores that a log stores, compared with those that its samples' scores give now.

    They differ if the reducer has options, which the log does not record, or if a score was edited since.
    """

    def __init__(self, log: Log, reducer: str) -> None:
        self._reducer = reducer
        self._is_finished = log.get("status") == "success"
        self._has_options = bool(log.get("converts_epochs"))
        self._stored: dict[Key, Any] = {
            (str(sample["sample_id"]), metric): value
            for reduction in log.get("reductions") or []
            if (reduction.get("reducer") or "mean") == reducer
            for sample in reduction["samples"]
            for metric, value in scores_of({reduction["scorer"]: sample}).items()
        }
        self._epochs: dict[Key, list[Any]] = defaultdict(list)
        self._edited: set[Key] = set()
        for (id, _), entry in sorted({run_of(one): one for one in log.get("samples") or []}.items()):
            for scorer, score in (entry.get("scores") or {}).items():
                for metric, value in _values_of({scorer: score}).items():
                    self._epochs[id, metric].append(value)
                    if score.get("history"):
                        self._edited.add((id, metric))
        self._fresh = {key: _reduce(reducer, scores) for key, scores in self._epochs.items()}
        self.differing = {
            key for key, fresh in self._fresh.items() if key in self._stored and not self._agrees(key, fresh)
        }
        # Equal scores reduce equally, so this also finds an edit that left no history.
        usual = {self._pattern(key) for key in self._stored.keys() & self._fresh.keys() - self.differing}
        self._edited |= {key for key in self.differing if self._pattern(key) in usual}

    def _agrees(self, key: Key, fresh: float | None) -> bool:
        stored = self._stored[key]
        return fresh is not None and type(stored) in (int, float) and math.isclose(fresh, stored)

    def _pattern(self, key: Key) -> tuple[str, str]:
        return key[1], repr(self._epochs[key])

    @property
    def is_default(self) -> bool:
        """Whether the reducer is Inspect's own, with no options."""
        return self.differing <= self._edited

    def by_sample(self, notes: list[str]) -> dict[str, Scores]:
        """A failed run stores no reduced scores, and one that was scored again may store only the new.

        A sample that lacks an epoch is reduced too, so the caller must leave it out.
        """
        scores = dict(self._stored)
        stored = {metric for _, metric in scores}
        if lacking := [key for key in self._fresh if key[1] not in stored]:
            is_plain = self.is_default and not self._has_options
            fresh = {key: self._fresh[key] for key in lacking if is_plain and self._fresh[key] is not None}
            if self._is_finished and not fresh:
                raise Invalid(
                    f"the log has no scores of {shown(lacking[0][1])} reduced by {shown(self._reducer)}; "
                    "--reducer mean pools its epochs"
                )
            if fresh:
                notes.append(
                    f"the log lacks reduced scores, so {shown(self._reducer)} is applied with no options"
                )
            else:
                notes.append(f"none is reduced by {shown(self._reducer)}; --reducer mean pools its epochs")
            scores |= fresh
        for key in sorted(self._edited & self._stored.keys()):
            if self._fresh[key] is None or not self.is_default:
                raise Invalid(
                    f"a score of sample {shown(key[0])} was edited, and its reduced score may be stale. "
                    "Pass --reducer mean to pool the epochs"
                )
            scores[key] = self._fresh[key]
        reduced: dict[str, Scores] = defaultdict(dict)
        for (id, metric), value in scores.items():
            reduced[id][metric] = value
        return reduced
