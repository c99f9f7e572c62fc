"""Which of a shard's reports counts: the one with the lowest attempt, and then the earliest stamp."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.provenance import Provenance, Source, source_key, workers_of
from clippool.protocol.reports.generations import by_generation
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.singles import are_rollouts
from clippool.protocol.reports.values import CONFLICTING, RedoDecision

Cells = NDArray[np.void]  # with no fields, since numpy copies such items far faster

# As `Outdated.generations`, for a job whose only such reports are inherited. The key stands for no name.
INHERITED = {2**64 - 1: 0}


class Outdated(NamedTuple):
    """A job's redone workers, each with the generation that its redo began. Older reports come last.

    A redo voids a worker's reports that count. But a replica that was away may hold others, whose attempts or
    stamps would win against the reruns. A report is a worker's if that worker ran any of its rollouts.
    One that a `from_job` has inherited as such says so in its source.
    """

    generations: dict[int, int]  # by the key of the worker's name
    source_of: Callable[[int], Source | None] = lambda key: None  # of the reports that it will rank
    start: int = 0  # the places of the job's cells
    end: int = 2**62

    @classmethod
    def by(cls, redos: Iterable[RedoDecision], first: int = 1, *, only_ending: bool = False) -> "Outdated":
        """`first` is the generation that the first of them began."""
        began = by_generation(redos, first)
        wanted = ((at, one) for at, one in began if (one.ends if only_ending else one.outdates))
        return cls({source_key(name): at for at, one in wanted for name in one.without})

    def knowing(self, source_of: Callable[[int], Source | None]) -> "Outdated":
        return self._replace(source_of=source_of)

    def _by_source(self, keys: NDArray[np.uint64]) -> dict[int, int]:
        """`generations`, with an entry also for each provenance among these that has a redone worker."""
        found, of_worker = dict(self.generations), self.generations.get
        for key in distinct(keys).tolist():
            if not isinstance(source := self.source_of(key), Provenance):
                continue
            if source.is_outdated:
                found[key] = limits.MAX_GENERATION + 1
            elif generation := max(of_worker(source_key(name), 0) for name in workers_of(source)):
                found[key] = generation
        return found

    def are_older(self, rows: NDArray[np.void]) -> NDArray[np.bool_]:
        keys, generations = np.array(sorted(self._by_source(workers := rows["worker"]).items()), np.uint64).T
        at = keys.searchsorted(workers).clip(max=len(keys) - 1)
        is_older: NDArray[np.bool_] = (keys[at] == workers) & (rows["generation"] < generations[at])
        return is_older

    def among(self, cells: NDArray[np.void], places: NDArray[np.int64]) -> NDArray[np.bool_]:
        return self.are_older(cells["row"]) & (places >= self.start) & (places < self.end)


def differ(ones: Cells, others: Cells) -> NDArray[np.bool_]:
    """For each pair of reports, whether they conflict. Only a single rollout's scores can."""
    unlike = ones["values"] != others["values"]
    differs: NDArray[np.bool_] = (ones["unscored"] != others["unscored"]) | unlike[:, :, 1].any(axis=1)
    differs &= ~are_rollouts(ones)
    differs |= unlike[:, :, ::2].any(axis=(1, 2))
    return differs


def are_alike(ones: Cells, others: Cells) -> NDArray[np.bool_]:
    """For each pair of one job's reports, whether they are rivals whose order no redo can change."""
    alike: NDArray[np.bool_] = (ones["worker"] == others["worker"]) & (ones["shard"] == others["shard"])
    alike &= ones["generation"] == others["generation"]
    return alike


def rank_keys(cells: Cells) -> tuple[Cells, Cells]:
    """For `np.lexsort`, of cells with their fields."""
    return cells["stamp"], cells["row"]["attempt"] & (CONFLICTING - 1)


def resolve(
    held: Cells,
    dtype: np.dtype[np.void],
    duplicates: Cells,
    bases: NDArray[np.int64] | int,
    outdated: Sequence[Outdated] = (),
) -> tuple[Cells, NDArray[np.int64]]:
    """Keep the winning report of each duplicated shard. `bases` is where each one's table starts.

    Gives the outranked reports that a redo could put first, and their places, which ascend. Of two in one
    batch the first wins, and the other gets the next stamp. So it still loses if a replay meets it first.
    """
    wanted = duplicates.view(dtype)["row"]["shard"].astype(np.int64) + bases
    contested = distinct(wanted)
    cells, places = (
        np.concatenate([held.take(contested), duplicates]),
        np.concatenate([contested, wanted]),
    )
    are_outdated = [one.among(cells.view(dtype), places) for one in outdated if one.generations]
    order = np.lexsort((*rank_keys(cells.view(dtype)), *are_outdated, places))
    cells, places = cells.take(order), places.take(order)
    rows, starts = cells.view(dtype)["row"], places.searchsorted(contested)
    winners = cells.take(starts)
    own_winners = winners.take(contested.searchsorted(places)).view(dtype)
    outranked_by, winner_stamps = own_winners["row"], own_winners["stamp"]
    differs = differ(rows, outranked_by) | (rows["attempt"] >= CONFLICTING)
    winners.view(dtype)["row"]["attempt"][np.logical_or.reduceat(differs, starts)] |= CONFLICTING
    held[contested] = winners
    may_win = ~are_alike(rows, outranked_by)
    stamps = cells.view(dtype)["stamp"]
    stamps += stamps == winner_stamps
    return cells.compress(may_win), places.compress(may_win)
