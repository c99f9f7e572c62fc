"""What a job's redos make of its sent rows. A replica sifts them at each redo, and as they come.

A row is dropped if a redo has voided its rollout or its shard, or has ended the job token that sent its
scores. Any other that a redone worker sent with an earlier generation is OUTDATED, and so comes last.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.draws import Draws, Runner, Sent, Stage, are_sent
from clippool.model.grants import why_ended
from clippool.model.provenance import source_key
from clippool.model.rollouts import Layout
from clippool.protocol.reports.draws.sent import have_flag, only
from clippool.protocol.reports.draws.table import DrawTable
from clippool.protocol.reports.names import distinct

Flags = NDArray[np.bool_]


class Sieve(NamedTuple):
    layout: Layout
    floors: Callable[[NDArray[np.uint32]], NDArray[np.uint32] | int]  # by cell, the least valid generation
    outdated: Mapping[int, int]  # as `Outdated.generations`
    ending: Mapping[int, int]  # the same, of the redos that end job tokens

    def _redone_in(self, runner: Runner) -> int:
        return max(self.outdated.get(source_key(name), 0) for name in runner.workers)

    def _has_ended(self, runner: Runner) -> bool:
        return bool(why_ended(runner.token.partition("/")[2], runner.name, dict(self.ending)))

    def judge(self, draws: Draws) -> tuple[Flags, Flags]:
        """Whether each row must go, and whether it must be marked as outdated."""
        rows, layout = draws.array, self.layout
        sent, is_scored = are_sent(rows), rows["stage"] == int(Stage.SCORED)
        cells = rows["rollout"] + np.where(is_scored, layout.shards, layout.losses_from).astype(np.uint32)
        are_void, are_outdated = rows["generation"] < self.floors(cells), np.zeros(len(rows), bool)
        for key in distinct(rows["runner"]).tolist() if self.outdated else ():
            if generation := self._redone_in(runner := draws.runners[key]):
                are_own = (rows["runner"] == key) & is_scored
                are_outdated |= are_own & (rows["generation"] < generation)
                are_void |= are_own & self._has_ended(runner)
        return are_void & sent, are_outdated & sent & ~have_flag(rows, Sent.OUTDATED)

    def sifted(self, draws: Draws) -> Draws:
        are_void, are_outdated = self.judge(draws)
        return only(as_outdated(draws, are_outdated), ~are_void)

    def sift(self, table: DrawTable) -> None:
        for numbers in list(table.slices()) if table.sent_count else ():
            bare = table.sent(numbers, with_text=False)
            if len(numbers := distinct(bare.array["rollout"][np.logical_or(*self.judge(bare))])):
                table.replace_sent(numbers, self.sifted(table.sent(numbers)))


def as_outdated(draws: Draws, which: Flags) -> Draws:
    if not which.any():
        return draws
    rows = draws.array.copy()
    rows["suspect"][which] |= np.uint8(Sent.OUTDATED)
    return replace(draws, rows=rows.tobytes())
