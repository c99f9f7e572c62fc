"""An open job's draws in a series. They are saved and given back as they are, so none loses a detail.

A cluster whose disks went back numbers its new draws as the forgotten ones were numbered. Of two scores for
one draw, the one that the series had first counts.
"""

from collections.abc import Container, Iterable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.draws import DRAW, DrawRows, Draws, Stage, draw_keys
from clippool.protocol.reports.draws.sent import only, with_sent_packed
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.tables import Table, with_draws
from clippool.protocol.reports.values import Reports
from clippool.server.changes import SLICE_CELLS
from clippool.storage.index import Keys, row_hashes

Flags = NDArray[np.bool_]


def draw_hashes(draws: Draws) -> Keys:
    """Of each row with its scores."""
    rows = np.frombuffer(draws.rows, np.uint64).reshape(-1, DRAW.itemsize // 8)
    words = np.hstack([rows, draws.score_matrix.view(np.uint64)])
    return row_hashes(words.view((np.void, 8 * words.shape[1]))[:, 0])


def only_draws(reports: Reports, which: Flags) -> Reports:
    if which.all():
        return reports
    draws = reports.draws.take(which.nonzero()[0])
    runners = {key: draws.runners[key] for key in distinct(draws.array["runner"]).tolist()}
    return replace(reports, draws=replace(draws, runners=runners))


def are_scored_by(draws: Draws, workers: Container[str]) -> Flags:
    keys = np.array([key for key, one in draws.runners.items() if one.is_among(workers)], np.uint64)
    found: Flags = np.isin(draws.array["runner"], keys) & are_scored(draws)
    return found


def with_first_scores(sets: Iterable[Reports]) -> Iterator[Reports]:
    """Given from the oldest on. Each lacks the draws that an earlier one has a score for."""
    scored = set[int]()
    for reports in sets:
        keys = draw_keys(rows := reports.draws.array)
        yield only_draws(reports, ~np.fromiter(map(scored.__contains__, keys.tolist()), bool, len(keys)))
        scored.update(keys[rows["stage"] == Stage.SCORED].tolist())


def in_slices(table: Table) -> Iterator[Reports]:
    """All that the table holds, some shards at a time, with its redos applied."""
    layout = table.layout
    step = max(SLICE_CELLS // layout.per_shard, 1) * layout.per_shard
    for first in range(0, layout.rollouts, step):
        end = min(first + step, layout.rollouts)
        reports = table.copy_parts(table.tables.names, layout.parts(first, end))
        yield with_sent_packed(layout, with_draws(reports, table.draws.shown(np.arange(first, end))))


def _end_hashes(draws: Draws) -> Keys:
    """Of what stays in an ended row when a later leader writes it again, or a redo makes it void."""
    words = np.column_stack([draw_keys(draws.array), draws.array["runner"], draws.score_matrix.view("<u8")])
    return row_hashes(words.view((np.void, 8 * words.shape[1]))[:, 0])


def _have_ended(rows: DrawRows) -> Flags:
    is_void = (rows["stage"] == int(Stage.DENIED)) & (rows["cause"] == int(Cause.RETRIED))
    found: Flags = (rows["stage"] >= int(Stage.LOST)) | is_void
    return found


def _distinct(parts: Iterable[Keys]) -> Keys:
    return np.unique(np.concatenate([np.zeros(0, np.uint64), *parts]))


def _are_in(wanted: Keys, ascending: Keys) -> Flags:
    found: Flags = ascending.searchsorted(wanted) != ascending.searchsorted(wanted, "right")
    return found


class Held:
    """What some copies of a job have of its draws."""

    def __init__(self, sets: Iterable[Draws]) -> None:
        sets = [one for one in sets if one.rows]
        self._keys = _distinct(draw_keys(one.array) for one in sets)
        self._ended = _distinct(draw_keys(one.array)[_have_ended(one.array)] for one in sets)
        self._ends = _distinct(_end_hashes(one)[_have_ended(one.array)] for one in sets)
        self._scored = _distinct(draw_keys(one.array)[are_scored(one)] for one in sets)
        self.versions = versions_in(sets)

    def lacks(self, saved: Draws) -> Flags:
        """Whether each is a score or a loss that they lack. A redo's and a `from_job`'s losses follow."""
        if not len(rows := saved.array):
            return np.zeros(0, bool)
        is_loss = (rows["stage"] == int(Stage.LOST)) & (rows["cause"] != int(Cause.RETRIED))
        found = are_scored(saved) & ~_are_in(_end_hashes(saved), self._ends)
        found |= is_loss & ~_are_in(draw_keys(rows), self._ended)
        lacked: Flags = found & (rows["epoch"] > 0)
        return lacked

    def to_give(self, saved: Draws) -> Draws:
        """Those rows, and any others of their rollouts that these have no row for."""
        rows, lacked = saved.array, self.lacks(saved)
        are_beside = np.isin(rows["rollout"], rows["rollout"][lacked]) & (rows["epoch"] > 0)
        return only(saved, lacked | (are_beside & ~_are_in(draw_keys(rows), self._keys)))

    def outrank(self, given: Draws) -> Flags:
        """Whether these have a score for an earlier draw of each one's rollout, which counts instead."""
        keys = draw_keys(given.array)
        firsts = keys >> np.uint64(32) << np.uint64(32)
        found: Flags = self._scored.searchsorted(firsts) < self._scored.searchsorted(keys)
        return found


def are_scored(draws: Draws) -> Flags:
    found: Flags = draws.array["stage"] == int(Stage.SCORED)
    return found


def versions_in(sets: Iterable[Draws]) -> set[str]:
    """Of the code that gave their scores."""
    keys = ((one, distinct(one.array["runner"][are_scored(one)]).tolist()) for one in sets)
    return {draws.runners[key].version for draws, some in keys for key in some} - {""}
