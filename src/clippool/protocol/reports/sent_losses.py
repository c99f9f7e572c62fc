"""The lost draws of a team's sent rows, as columns. `singles.losses_in` has the same rules for packed ones.

A rollout's own list is believed. Without one, the longest pending list applies, and else an attempt above 0
counts as one lost draw. A `seeded` job loses nothing by a rerun, unless its scores differ.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.draws import Draws, Sent, Stage, are_sent
from clippool.model.provenance import EVERY_ROLLOUT
from clippool.model.spans import Ints
from clippool.model.spec import Spec
from clippool.pooling.provenances import LOST, NOBODY, Ragged
from clippool.protocol.reports.draws.sent import listed_losses
from clippool.protocol.reports.reruns import Failed, have_failed
from clippool.protocol.reports.singles import Flags, sizes_of

_RARE = int(Sent.AVERAGED | Sent.DETAILED)


def are_plain(draws: Draws) -> bool:
    """Whether a team sent all these rows as they are. A `from_job` makes others out of whole reports."""
    flags = np.ascontiguousarray(draws.array["suspect"])
    is_plain = flags.min() >= int(Sent.ROW) and not np.bitwise_or.reduce(flags) & _RARE
    return bool(is_plain) and not any(one.source for one in draws.runners.values())


def _joined(*parts: NDArray[np.void]) -> NDArray[np.void]:
    """`np.concatenate` would first compare their fields, which takes longer than the copy."""
    return np.frombuffer(b"".join([part.tobytes() for part in parts]), LOST)


class SentLosses:
    """Of the shards that count, in their order. `counted` has the places of their rollouts' scores.

    `numbers` are those rollouts.
    """

    def __init__(
        self, spec: Spec, draws: Draws, counted: Ints, numbers: Ints, shards: Ints, sizes: Ints
    ) -> None:
        rows, self._spec, self._shards = draws.array, spec, shards
        self._size, self._starts = spec.most_rollouts or 1, sizes.cumsum() - sizes
        self._numbers = numbers
        do_all_count = len(counted) == len(rows)  # so no list is pending
        places: Ints | slice = slice(None) if do_all_count else counted
        flags, is_later = np.ascontiguousarray(rows["suspect"][places]), rows["draw"][places] > 0
        is_conflicting, is_told = flags & int(Sent.CONFLICTING) > 0, flags & int(Sent.TOLD) > 0
        pending = counted[:0]
        if not do_all_count:
            pending = ((rows["stage"] == int(Stage.DENIED)) & are_sent(rows)).nonzero()[0]
            pending = pending[np.isin(rows["rollout"][pending] // self._size, shards)]
        awaited = rows["rollout"][pending].astype(np.intp)
        self.are_conflicting, self._are_later = self._any(is_conflicting), ~self._any(~is_later)
        self.sizes = self._sizes(awaited)

        counts, own = listed_losses(draws, counted)
        if spec.seeded:
            is_told, counts, own, pending = is_told & (counts == 0), 0 * counts, own[:0], pending[:0]
        at = (counts > 0).nonzero()[0]
        self._parts = [self._lost(numbers[at].repeat(counts[at]), own["cause"], own["age_s"])]
        if len(pending):
            counts, own = listed_losses(draws, pending := pending[~np.isin(awaited, numbers[is_told])])
            awaited = rows["rollout"][pending].astype(np.intp)
            self._parts.append(self._lost(awaited.repeat(counts), own["cause"], own["age_s"]))
            is_told = is_told | np.isin(numbers, awaited[counts > 0])
        is_implied = ~is_told & is_later & (is_conflicting | (not spec.seeded))
        self._parts.append(self._lost(numbers[is_implied]))
        # A shard of nothing but reruns that say nothing is such a rerun itself, by its attempt.
        self._have_lists = self._any(is_told | is_implied) & self._any(~is_implied)
        self._is_untold = ~(is_told | is_implied) & self._have_lists.repeat(sizes)

    def _any(self, by_rollout: Flags) -> Flags:
        if (count := np.count_nonzero(by_rollout)) in (0, len(by_rollout)):
            return np.full(len(self._starts), count > 0)
        found: Flags = np.logical_or.reduceat(by_rollout, self._starts)
        return found

    def _sizes(self, awaited: Ints) -> Ints:
        if self._spec.planned_rollouts:
            return np.full(len(self._shards), self._size)
        are_known = np.zeros(self._spec.shards * self._size, bool)
        are_known[self._numbers] = are_known[awaited] = True
        return sizes_of(self._spec, are_known.reshape(-1, self._size)[self._shards])

    def _lost(
        self,
        numbers: Ints,
        cause: NDArray[np.uint8] | Cause = Cause.RETRIED,
        age_s: NDArray[np.float64] | float = 0,
    ) -> tuple[Ints, NDArray[np.void]]:
        """With the place of each one's report."""
        lost, (shards, rollouts) = np.zeros(len(numbers), LOST), np.divmod(numbers, self._size)
        lost["rollout"], lost["cause"], lost["age_s"], lost["lost_by"] = rollouts, cause, age_s, NOBODY
        return self._shards.searchsorted(shards), lost

    def listed(self, failed: Failed) -> tuple[Ragged, Flags]:
        """Each report's lost draws, as `reruns.with_reruns` leaves them, and whether it lists its scores."""
        places, listed = zip(*self._parts, strict=True)
        reports, lost = np.concatenate(places), _joined(*listed)
        order = (reports << 32 | lost["rollout"]).argsort(kind="stable")
        order = order[self._have_lists[reports[order]]]
        reports, lost, count = reports[order], lost.take(order), len(self._shards)
        is_listed = self._any(self._is_untold) | (np.bincount(reports, minlength=count) > 0)
        if failed is not None:
            is_rerun = self._are_later | have_failed(failed, self._spec.shards).take(self._shards)
            is_rerun &= self.are_conflicting | (not self._spec.seeded)
            at, unseen = self._lost(self._numbers[self._is_untold])
            whole, every = self._lost(self._shards[is_rerun & ~self._have_lists] * self._size)
            every["rollout"] = EVERY_ROLLOUT
            reports = np.concatenate([whole, at[is_rerun[at]], reports])
            lost = _joined(every, unseen[is_rerun[at]], lost).take(reports.argsort(kind="stable"))
        return Ragged(np.bincount(reports, minlength=count), lost), is_listed
