"""The values of options: shards, labels and metrics."""

import re
from typing import Any

import typer

from clippool.model.ranges import Ranges

_RANGE = re.compile(r"(\d{1,9})(?:-(\d{1,9})(?::(\d{1,9}))?)?", re.ASCII)


def shards_in(text: str, option: str) -> Ranges:
    """
    >>> shards_in("3, 10-19, 100-199:10", "--shards")
    [3, [10, 19], [100, 199, 10]]
    """
    ranges: Ranges = []
    for part in filter(None, map(str.strip, text.split(","))):
        if not (match := _RANGE.fullmatch(part)):
            raise typer.BadParameter(f"{part!r} must be ID, FIRST-LAST or FIRST-LAST:STEP", param_hint=option)
        numbers = [int(number) for number in match.groups() if number]
        ranges.append(numbers if len(numbers) > 1 else numbers[0])
    return ranges


def _pair(text: str, option: str, form: str) -> tuple[str, str]:
    name, equals, value = text.partition("=")
    if not equals or not name:
        raise typer.BadParameter(f"{text!r} must be {form}", param_hint=option)
    return name, value


def labels_in(pairs: list[str]) -> dict[str, str]:
    return dict(_pair(pair, "--label", "KEY=VALUE") for pair in pairs)


def named_shards_in(pairs: list[str], option: str) -> dict[str, Ranges]:
    named: dict[str, Ranges] = {}
    for name, shards in (_pair(pair, option, "NAME=SHARDS") for pair in pairs):
        named.setdefault(name, []).extend(shards_in(shards, option))
    return named


def metrics_in(texts: list[str]) -> dict[str, dict[str, Any]]:
    metrics: dict[str, dict[str, Any]] = {}
    for text in texts:
        name, equals, ends = text.partition("=")
        try:
            low, high = map(float, ends.split(":")) if equals else (None, None)
        except ValueError:
            raise typer.BadParameter(
                f"{text!r} must be NAME or NAME=LOW:HIGH", param_hint="--metric"
            ) from None
        metrics[name] = {"value_range": [low, high]} if equals else {}
    return metrics
