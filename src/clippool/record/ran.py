"""Who ran each of a job's reports, and each rollout of the shared ones."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain, count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import (
    Provenance,
    Source,
    source_key,
    teams_of,
    token_of,
    worker_of,
    workers_of,
)
from clippool.model.spans import Ints
from clippool.pooling.provenances import Provenances, Ragged, column_of


class Ran(NamedTuple):
    """The first four have a value for each of some workers, which the next two number."""

    names: Sequence[str]
    keys: NDArray[np.uint64]
    tokens: Sequence[str]  # that sent its own reports
    teams: Sequence[str]  # or tokens, for the rollouts that it ran of shared ones
    of_report: Ints
    of_rollout: Ragged
    told: Provenances | None

    def only(self, places: Ints) -> "Ran":
        return self._replace(
            of_report=self.of_report.take(places),
            of_rollout=self.of_rollout.take(places),
            told=self.told and self.told.only(places),
        )

    @classmethod
    def of(cls, keys: NDArray[np.uint64], sources: Mapping[int, Source]) -> "Ran":
        """Of the reports whose sources have these keys."""
        stored, places = np.unique(keys, return_inverse=True)
        own, sizes = list(map(sources.__getitem__, stored.tolist())), np.zeros(len(keys), np.intp)
        names = list(map(worker_of, own))
        if names == own:
            return cls(
                names, stored, [""] * len(own), [""] * len(own), places, Ragged(sizes, sizes[:0]), None
            )
        number = defaultdict[tuple[str, str], int](count().__next__)
        of_report = np.fromiter(map(number.__getitem__, zip(names, map(token_of, own), strict=True)), np.intp)
        told = [one if isinstance(one, Provenance) else None for one in map(own.__getitem__, places.tolist())]
        shared = {at: one for at, one in enumerate(told) if one and one.ran_by}
        sizes[list(shared)] = [len(one.ran_by) // 4 for one in shared.values()]
        crews = (zip(workers_of(one), teams_of(one), strict=True) for one in shared.values())
        members = np.fromiter(map(number.__getitem__, chain.from_iterable(crews)), np.intp)
        crew_sizes = np.array([1 + len(one.others) for one in shared.values()], np.intp)
        index = np.frombuffer(b"".join(one.ran_by for one in shared.values()), "<u4")
        of_rollout = members.take(index + (crew_sizes.cumsum() - crew_sizes).repeat(sizes[sizes > 0]))
        workers, teams = zip(*number, strict=True)
        worker_keys = np.fromiter(map(source_key, workers), np.uint64)
        return cls(
            workers,
            worker_keys,
            teams,
            teams,
            of_report.take(places),
            Ragged(sizes, of_rollout),
            column_of(told),
        )
