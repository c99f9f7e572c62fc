"""What a job's redos make of its sent rows. A replica sifts them at each redo, and as they come.

A row is dropped if a redo has voided its rollout or its shard, or has ended the job token that sent its
scores. Any other that a redone worker sent with an earlier generation is OUTDATED, and so comes last.

A job with a task has sent rows only from release 0.15 or from a backup. Those name the workers of their lost
draws, and a redo of such a worker takes away the ages, as it does in a leader's rows.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.censoring import Redos, losses_of
from clippool.model.draws import Draws, Runner, Sent, Stage, are_sent
from clippool.model.grants import why_ended
from clippool.model.provenance import Provenance, source_key
from clippool.model.rollouts import Layout
from clippool.protocol.reports.draws.sent import have_flag, only
from clippool.protocol.reports.draws.table import DrawTable
from clippool.protocol.reports.generations import by_generation
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.values import RedoDecision

Flags = NDArray[np.bool_]


class Sieve(NamedTuple):
    layout: Layout
    floors: Callable[[NDArray[np.uint32]], NDArray[np.uint32] | int]  # by cell, the least valid generation
    outdated: Mapping[int, int]  # as `Outdated.generations`
    ending: Mapping[int, int]  # the same, of the redos that end job tokens
    redos: Sequence[RedoDecision]

    def _redone_in(self, runner: Runner) -> int:
        return max(self.outdated.get(source_key(name), 0) for name in runner.workers)

    def _has_ended(self, runner: Runner) -> bool:
        return bool(why_ended(runner.token.partition("/")[2], runner.name, self.ending))

    def judge(self, draws: Draws) -> tuple[Flags, Flags]:
        """Whether each row must go, and whether it must be marked as outdated."""
        rows, layout = draws.array, self.layout
        sent, is_scored = are_sent(rows), rows["stage"] == int(Stage.SCORED)
        cells = rows["rollout"] + np.where(is_scored, layout.shards, layout.losses_from).astype(np.uint32)
        are_void, are_outdated = rows["generation"] < self.floors(cells), np.zeros(len(rows), bool)
        if self.outdated:
            keys, whose = np.unique(rows["runner"], return_inverse=True)
            runners = list(map(draws.runners.__getitem__, keys.tolist()))
            redone_in = list(map(self._redone_in, runners))
            have_ended = [
                bool(at) and self._has_ended(one) for at, one in zip(redone_in, runners, strict=True)
            ]
            are_outdated = is_scored & (rows["generation"] < np.array(redone_in, np.int64)[whose])
            are_void |= is_scored & np.array(have_ended, bool)[whose]
        return are_void & sent, are_outdated & sent & ~have_flag(rows, Sent.OUTDATED)

    def _without_ages(self, draws: Draws) -> Draws:
        began = by_generation(self.redos)
        redos = Redos({name: at for at, one in began if one.takes_ages for name in one.without})
        if not (redos.workers and draws.rows):
            return draws
        rows, runners = draws.array.copy(), dict(draws.runners)
        listing = [key for key, one in runners.items() if one.source and one.source.lost]
        for place in np.isin(rows["runner"], np.array(listing, np.uint64)).nonzero()[0].tolist():
            source = (runner := runners[rows["runner"].item(place)]).source or Provenance("")
            standing = redos.of_workers(losses_of(source), rows["generation"].item(place))
            lost = tuple(
                replace(own, age_s=new.age_s) for own, new in zip(source.lost or (), standing, strict=True)
            )
            runner = replace(runner, source=replace(source, lost=lost))
            rows["runner"][place], runners[runner.key] = runner.key, runner
        return replace(draws, rows=rows.tobytes(), runners=runners)

    def sifted(self, draws: Draws) -> Draws:
        are_void, are_outdated = self.judge(draws)
        return self._without_ages(only(as_outdated(draws, are_outdated), ~are_void))

    def sift(self, table: DrawTable) -> None:
        for numbers in list(table.slices()) if table.sent_count else ():
            bare = table.sent(numbers, with_text=False)
            must_change = np.logical_or(*self.judge(bare))
            must_change |= self._without_ages(bare).array["runner"] != bare.array["runner"]
            if len(numbers := distinct(bare.array["rollout"][must_change])):
                table.replace_sent(numbers, self.sifted(table.sent(numbers)))


def as_outdated(draws: Draws, which: Flags) -> Draws:
    if not which.any():
        return draws
    rows = draws.array.copy()
    rows["suspect"][which] |= np.uint8(Sent.OUTDATED)
    return replace(draws, rows=rows.tobytes())
