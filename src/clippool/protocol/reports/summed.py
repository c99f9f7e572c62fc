"""Reads the rows that do not stand for one rollout each. `model.summaries` says what they are."""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import DrawRows, Draws, Stage, are_sent, text_sizes
from clippool.model.rollouts import SUMMED, Layout
from clippool.model.rows import Rows
from clippool.model.spans import Ints
from clippool.model.spec import Spec
from clippool.model.summaries import ABSENT, Summary

Flags = NDArray[np.bool_]
Floats = NDArray[np.float64]

_decode = msgspec.json.Decoder(Summary).decode


class Counts(NamedTuple):
    """By row, and the matrices by metric too."""

    rollouts: Ints
    n: Floats
    squares: Floats
    lost: dict[int, dict[int, int]]  # as in `Summary`, for the rows that have any


def are_summaries(rows: DrawRows) -> Flags:
    found: Flags = rows["cut_short"] & (rows["stage"] == int(Stage.SCORED))
    return found & ~are_sent(rows) if found.any() else found


def are_absent(rows: DrawRows) -> Flags:
    """Their shards ended before them."""
    found: Flags = are_summaries(rows) & (rows["trace_bytes"] == len(ABSENT))
    return found


def planned_sizes(spec: Spec) -> Ints:
    """How many rollouts each of a shard's rows is meant for."""
    rows = Layout.of(spec).per_shard
    return np.diff(np.arange(rows + 1) * (spec.most_rollouts or 1) // rows)


def counts_of(sizes: Ints, draws: Draws, places: Ints) -> Counts:
    """Of these rows, given the `planned_sizes`. A summary that does not fit is read as a plain row."""
    rows, has_score = draws.array.take(places), ~np.isnan(draws.score_matrix.take(places, axis=0))
    is_absent = are_absent(rows) & ~has_score.any(axis=1)
    rollouts = sizes.take(rows["rollout"] % len(sizes)) * ~is_absent
    found = Counts(rollouts, has_score * rollouts[:, None].astype(float), np.zeros(has_score.shape), {})
    if not len(at := (are_summaries(rows) & ~is_absent).nonzero()[0]):
        return found
    ends = text_sizes(draws.array).cumsum().take(places.take(at))
    traces = map(draws.text.__getitem__, map(slice, (ends - rows["trace_bytes"][at]).tolist(), ends.tolist()))
    read = [(place, one) for place, one in zip(at.tolist(), map(_read, traces), strict=True) if one]
    if read := [(place, one) for place, one in read if len(one.n) == len(one.squares) == draws.metrics]:
        at, given = np.array([place for place, _ in read]), np.array([one.rollouts for _, one in read])
        n, squares = np.array([one.n for _, one in read]), np.array([one.squares for _, one in read])
        fits = ((n <= given[:, None]) & ((n > 0) == has_score[at])).all(axis=1)
        at = at[fits]
        found.rollouts[at], found.n[at], found.squares[at] = given[fits], n[fits], (squares * (n > 1))[fits]
        found.lost.update((place, one.lost) for place, one in read if one.lost)
    return found


def _read(trace: bytes) -> Summary | None:
    try:
        return _decode(trace)
    except ValueError:
        return None


def give_counts(short: Rows, shards: int, summaries: Draws) -> None:
    """To these summaries' packed rollouts, as `SUMMED` says."""
    cells = shards + summaries.array["rollout"]
    counts = counts_of(np.ones(1, np.intp), summaries, places := np.isin(cells, short["shard"]).nonzero()[0])
    figures = np.broadcast_arrays(counts.n, counts.rollouts[:, None], SUMMED)
    short["values"][short["shard"].searchsorted(cells.take(places))] = np.stack(figures, 2)


def without_absent(draws: Draws) -> Draws:
    """With no row of the rollouts that their shards ended before."""
    if not (is_absent := are_absent(rows := draws.array)).any():
        return draws
    return draws.take((~np.isin(rows["rollout"], rows["rollout"][is_absent])).nonzero()[0])


def further_runs(spec: Spec, draws: Draws) -> int:
    """How many more rollouts than one each its own leaders' ended draws ran."""
    rows = draws.array
    has_run = (rows["epoch"] > 0) & (rows["stage"] >= int(Stage.LOST)) & ~np.isnan(rows["seconds"])
    counts = counts_of(planned_sizes(spec), draws, (has_run & ~are_sent(rows)).nonzero()[0])
    return int((counts.rollouts - 1).sum()) + sum(sum(one.values()) for one in counts.lost.values())
