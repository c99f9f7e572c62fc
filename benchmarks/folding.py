"""Folds one shard's draws into a whole report, for the simulated jobs of `sweeps` and `awkward`."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from clippool.model.censoring import has_age
from clippool.model.fleet import Subject
from clippool.model.provenance import (
    LostDraw,
    Provenance,
    pack_ran_by,
    pack_scores,
    pack_seconds,
)
from clippool.model.report import summarize
from clippool.model.scores import NO_SCORE


class CountedDraw(NamedTuple):
    worker: Subject
    seconds: float
    scores: Sequence[float | None]  # in the declared order of the job's metrics
    uri: str = ""


class Folded(NamedTuple):
    values: Sequence[float]  # estimate, precision and n of each metric, by sorted name
    unscored: int
    provenance: Provenance


def losers_in(lost: Iterable[LostDraw]) -> set[tuple[str, str]]:
    """A whole report lists these among its `others`, since a redo of one must take its draws' ages away."""
    return {one.lost_by for one in lost if one.lost_by and has_age(one)}


def fold(
    draws: Mapping[int, CountedDraw],
    lost: Sequence[LostDraw],
    rollouts: int,
    metrics: Sequence[str],
    worker: Subject,
    token: str = "",
) -> Folded:
    """The report of a shard that was dealt to `worker`. A rollout that is not in `draws` is unscored.

    The figures are those that `summarize_rollouts` gives for the same scores, and so are the errors.

    >>> a, b = ("a", None), ("b", None)
    >>> folded = fold({0: CountedDraw(a, 2, [1]), 2: CountedDraw(b, 3, [0])}, [], 3, [], a)
    >>> folded.values, folded.unscored, folded.provenance.others, list(folded.provenance.ran_by[::4])
    ([0.5, 4.0, 2], 1, ('b',), [0, 0, 1])
    """
    columns = sorted(range(len(metrics)), key=metrics.__getitem__) or [0]
    in_order = [draws.get(rollout) for rollout in range(rollouts)]
    rows = [draw.scores if draw else [None] * len(columns) for draw in in_order]
    values: list[float] = []
    for column in columns:
        scores = [score for row in rows if (score := row[column]) is not None]
        values += summarize(scores) if scores else NO_SCORE
    others = sorted(
        (name, team or "") for name, team in {draw.worker for draw in in_order if draw} - {worker}
    )
    others += sorted(losers_in(lost) - {(worker[0], worker[1] or ""), *others})
    index = {(name, team or None): at for at, (name, team) in enumerate(others, 1)}
    uris = tuple(draw.uri if draw else "" for draw in in_order)
    provenance = Provenance(
        worker[0],
        others=tuple(name for name, _ in others),
        teams=(worker[1] or "", *(team for _, team in others)),
        token=token,
        ran_by=pack_ran_by((index.get(draw.worker, 0) if draw else 0 for draw in in_order), bool(others)),
        lost=tuple(lost),
        seconds=pack_seconds([draw.seconds if draw else None for draw in in_order]),
        scores=pack_scores([row[column] for row in rows for column in columns]),
        uris=uris if any(uris) else (),
    )
    return Folded(values, sum(row[0] is None for row in rows), provenance)
