"""From a job's reports so far: whether its goal is met, and how far into the order to deal."""

import copy
from collections.abc import Callable, Collection
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.spec import Spec
from clippool.pooling.reports import ESTIMATOR_VERSION, ONE_WORKER_VERSION
from clippool.pooling.sides import Side
from clippool.stopping.baseline import unpacked
from clippool.stopping.look import Ints, Look, Scores
from clippool.stopping.order import MIN_LOOK_COVERAGE, looks_of, order_of, z_of

# Dealing pauses at an unfinished look if its reports so far meet the goal with z scaled by this.
EARLY_Z_SCALE = 0.75


class Advice(NamedTuple):
    is_met: bool  # these reports meet the goal, so the job will close
    deal_to: int  # run the shards of `order[:deal_to]` that have no report. It can fall as well as rise.


class Rule:
    """Each answer follows from its arguments. Keep one for a job, to pool only the looks that change."""

    def __init__(
        self, spec: Spec, doubted: frozenset[str] = frozenset(), version: int = ESTIMATOR_VERSION
    ) -> None:
        self._version = version  # of the estimator
        self.doubted = doubted  # workers, by their record. It may be changed between two calls
        self.spec, self.order, self.looks, self.z = spec, order_of(spec), looks_of(spec), z_of(spec)
        self.place = np.empty(spec.shards, np.int64)  # each shard's, in the order
        self.place[self.order] = np.arange(spec.shards)
        self._known: dict[tuple[int, bool], tuple[int, bool]] = {}

    def twin(self) -> "Rule":
        """One that knows what this one does, for another thread."""
        twin = copy.copy(self)
        twin._known = dict(self._known)
        return twin

    def advise(self, scores: Scores, lost: Collection[int] = ()) -> Advice:
        """Deal past a look only once stopping there seems unlikely. A `lost` shard will never report."""
        if size := self.met_at(scores):
            return Advice(True, size)
        is_settled = np.zeros(self.spec.shards, bool)
        is_settled[scores.shard] = is_settled[list(lost)] = True
        for size in self.looks[:-1]:
            settled = self.order[:size][is_settled[self.order[:size]]]
            if len(settled) < MIN_LOOK_COVERAGE * size or (
                len(settled) < size and self._meets(size, settled, scores)
            ):
                return Advice(False, size)
        return Advice(False, self.spec.shards)

    def met_at(self, scores: Scores) -> int | None:
        """The size of the first look, short of the whole job, at which these reports meet the goal."""
        for size in self.readable(self.place[scores.shard]):
            if self._meets(size, self.order[:size], scores):
                return size
        return None

    def readable(self, places: NDArray[np.int64], spare: int = 0) -> list[int]:
        """The looks, short of the whole job, that have enough reports, or would with `spare` more."""
        sizes = np.array(self.looks[:-1], np.int64)
        counts = np.bincount(sizes.searchsorted(places, "right"), minlength=len(self.looks)).cumsum()[:-1]
        needed = max(self.spec.min_coverage, MIN_LOOK_COVERAGE)
        return list(sizes[(counts + spare) / sizes >= needed].tolist())

    def look(
        self, shards: Ints, scores: Scores, name_of: Callable[[int], str] = str, z_scale: float = 1.0
    ) -> Look:
        """At these shards alone."""
        is_in = np.zeros(self.spec.shards, bool)
        is_in[shards] = True
        own = scores.where(is_in[scores.shard])
        return Look(
            self.spec,
            is_in.nonzero()[0],
            own,
            self.z * z_scale,
            self._baseline,
            name_of,
            self.doubted,
            self._version,
        )

    @property
    def unchecked(self) -> tuple[str, ...]:
        """The baseline's workers that no other checked."""
        return self._baseline.unchecked if self._baseline else ()

    @cached_property
    def _baseline(self) -> Side | None:
        side = unpacked(self.spec)
        return (
            side._replace(parts=None, unchecked=()) if side and self._version < ONE_WORKER_VERSION else side
        )

    def _meets(self, size: int, shards: Ints, scores: Scores) -> bool:
        """Whether these of that look's shards meet the goal, were they all that it had planned."""
        own = scores.where(self.place[scores.shard] < size)
        key = size, len(shards) < size
        draws = own.provenance and own.provenance.fingerprint()
        state = hash((self.doubted, draws, shards.tobytes(), *(part.tobytes() for part in own[:-1])))
        if self._known.get(key, (None,))[0] != state:
            z_scale = EARLY_Z_SCALE if len(shards) < size else 1.0
            self._known[key] = state, self.look(shards, own, z_scale=z_scale).is_met
        return self._known[key][1]
