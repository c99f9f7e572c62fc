"""Files with a row for each draw: `lost` says why one gave no score, and `seconds` how long it ran."""

import math
from collections import defaultdict
from typing import cast, get_args

import numpy as np
from msgspec.structs import replace

from clippool.formats.running.rollouts import Rollouts
from clippool.formats.table import Ints
from clippool.model.errors import Invalid
from clippool.model.provenance import (
    RETRIED,
    LossCause,
    LostDraw,
    Provenance,
    fitted,
    pack_ran_by,
    pack_seconds,
    workers_of,
)
from clippool.model.uri import checked_uri

Losses = dict[int, list[tuple[LossCause, float]]]  # by counted row: its lost draws' causes and ages, in order


def losses_of(rollouts: Rollouts, rows: Ints, unit: Ints, counted: Ints) -> Losses:
    """Of the counted rows that fill a unit alone. `unit` is that of each of `rows`, which includes them."""
    if not rollouts.plan.of("lost"):
        return {}
    order = np.lexsort((rows, rollouts.attempt[rows]))
    rows, unit = rows[order], unit[order]
    is_counted, is_scored = np.isin(rows, counted), rollouts.values[rows, :, 2].max(axis=1) > 0
    is_alone = np.bincount(unit, is_counted)[unit] == 1
    earlier, losses = defaultdict[int, dict[object, tuple[LossCause, float]]](dict), Losses()
    for at in np.flatnonzero(is_alone & np.isin(unit, unit[~is_scored])).tolist():
        row, own = int(rows[at]), earlier[int(unit[at])]
        attempt, age_s = int(rollouts.attempt[row]), float(rollouts.seconds[row])
        if not is_scored[at]:
            loss = _cause(rollouts.lost.texts[rollouts.lost.code[row]]), 0.0 if math.isnan(age_s) else age_s
            own[attempt, loss] = loss  # a copy of a row is no further draw
        elif is_counted[at] and own:
            has_unlisted = attempt - rollouts.plan.first_attempt > len(own)
            losses[row] = [("retried", 0.0), *own.values()] if has_unlisted else list(own.values())
    return losses


def _cause(text: str) -> LossCause:
    """A cause that we do not know may go with the outcome, as an error may."""
    cause = text.strip().casefold() or "retried"
    return cast(LossCause, cause) if cause in get_args(LossCause) else "error"


def with_draws(
    provenance: Provenance, rollouts: Rollouts, rows: Ints, losses: Losses, shards: int
) -> Provenance:
    """The provenance of the report of these rows, with what the `lost`, `seconds` and `uri` columns add."""
    retried = (
        range(len(rows)) if provenance.lost == (RETRIED,) else {one.rollout for one in provenance.lost or ()}
    )
    if not losses.keys().isdisjoint(listed := rows.tolist()):
        lost = (
            LostDraw(place, *loss)
            for place, row in enumerate(listed)
            for loss in losses.get(row) or ([("retried", 0.0)] if place in retried else [])
        )
        provenance = replace(provenance, lost=tuple(lost))
    if rollouts.plan.of("seconds"):
        provenance = replace(provenance, seconds=pack_seconds(rollouts.seconds[rows].tolist()))
    if has_uris(rollouts):
        uris = (_as_uri(rollouts.uri.texts[at]) for at in rollouts.uri.code[rows].tolist())
        provenance = replace(provenance, uris=tuple(uris))
    if not (provenance.seconds or provenance.uris):
        return provenance
    return fitted(replace(provenance, scores=_scores(rollouts, rows)), shards)


def with_runners(provenance: Provenance, rollouts: Rollouts, rows: Ints) -> Provenance:
    """The same, with who ran each row, so that the estimator can compare workers within their tasks."""
    place = {name: at for at, name in enumerate(workers_of(provenance))}
    ran_by = pack_ran_by(place.get(name, 0) for name in rollouts.worker.at(rows))
    return replace(provenance, scores=_scores(rollouts, rows), ran_by=ran_by) if ran_by else provenance


def _scores(rollouts: Rollouts, rows: Ints) -> bytes:
    values = rollouts.values[rows][:, np.argsort(list(rollouts.plan.metrics))]
    return np.where(values[:, :, 2] > 0, values[:, :, 0], math.nan).astype("<f8").tobytes()


def has_uris(rollouts: Rollouts) -> bool:
    """Whether each row is one rollout, and has a cell for its transcript's address."""
    return bool(rollouts.plan.of("uri")) and rollouts.plan.has_scores and rollouts.record is None


def _as_uri(text: str) -> str:
    """A score counts even if a job cannot keep its address."""
    try:
        return checked_uri(text)
    except Invalid:
        return ""
