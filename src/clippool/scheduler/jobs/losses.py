"""A list of lost draws that finds one rollout's at once, since an attempt may lose a million."""

from collections.abc import Iterable, Iterator
from functools import cached_property

from clippool.model.provenance import EVERY_ROLLOUT, LostDraw

Dated = tuple[float, LostDraw]  # with the time at which the draw started


class Losses:
    """It never changes.

    >>> lost = Losses([(1, LostDraw(EVERY_ROLLOUT, "error")), (2, LostDraw(5, "crashed"))])
    >>> [loss.cause for _, loss in lost.of(5)], len(lost.of(6))
    (['error', 'crashed'], 1)
    """

    def __init__(self, dated: Iterable[Dated] = ()) -> None:
        self._dated = tuple(dated)

    def __iter__(self) -> Iterator[Dated]:
        return iter(self._dated)

    def __len__(self) -> int:
        return len(self._dated)

    @cached_property
    def draws(self) -> tuple[LostDraw, ...]:
        return tuple(loss for _, loss in self._dated)

    @cached_property
    def _places(self) -> dict[int, list[int]]:
        places = dict[int, list[int]]()
        for place, loss in enumerate(self.draws):
            places.setdefault(loss.rollout, []).append(place)
        return places

    def of(self, rollout: int) -> list[Dated]:
        """Those of this rollout or of every one, in order."""
        places = {*self._places.get(rollout, ()), *self._places.get(EVERY_ROLLOUT, ())}
        return [self._dated[place] for place in sorted(places)]


NO_LOSSES = Losses()
