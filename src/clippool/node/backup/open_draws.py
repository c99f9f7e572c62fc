"""An open job's draws in a series. They are saved as they are, and a restore gives them back as sent rows.

A cluster whose disks went back numbers its new draws as the forgotten ones were numbered. A leader's rows
cannot settle which of two scores came first, but a sent row always counts in place of its rollout's draws.
"""

from collections.abc import Container, Iterable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.draws import DRAW, Draws, Stage, draw_keys
from clippool.model.spec import Spec
from clippool.protocol.reports.drawn import STILL_RUNNING
from clippool.protocol.reports.drawn_cells import as_cells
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
    found: Flags = np.isin(draws.array["runner"], keys) & (draws.array["stage"] == Stage.SCORED)
    return found


def with_first_scores(sets: Iterable[Reports]) -> Iterator[Reports]:
    """Given from the oldest on. Each lacks the draws that an earlier one has a score for."""
    scored = set[int]()
    for reports in sets:
        keys = draw_keys(rows := reports.draws.array)
        yield only_draws(reports, ~np.fromiter(map(scored.__contains__, keys.tolist()), bool, len(keys)))
        scored.update(keys[rows["stage"] == Stage.SCORED].tolist())


def in_cells(spec: Spec, table: Table) -> Iterator[Reports]:
    """All that the table holds, some shards at a time."""
    layout = table.layout
    step = max(SLICE_CELLS // layout.per_shard, 1) * layout.per_shard
    for first in range(0, layout.rollouts, step):
        end = min(first + step, layout.rollouts)
        reports = table.copy_parts(table.tables.names, layout.parts(first, end))
        draws = table.draws.shown(np.arange(first, end))
        yield as_cells(spec, with_draws(reports, draws), STILL_RUNNING, with_uris=True)
