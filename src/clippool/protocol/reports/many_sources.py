"""A mapping for very many sources. A dict grows in one step, which for a million keys takes 0.1 s or more."""

from collections.abc import Iterator, MutableMapping, Sequence, ValuesView
from itertools import chain
from typing import Any

from clippool.model.provenance import Source

MAX_IN_ONE_DICT = 100_000
PARTS, SHIFT = 64, 58  # a key is a 64-bit hash, and its high bits choose its part

Sources = MutableMapping[int, Source]


class ManySources(Sources):
    """It takes over the dict of the `first` ones, which gets no more keys."""

    def __init__(self, first: dict[int, Source]) -> None:
        self._first, self.parts = first, [first, *({} for _ in range(PARTS))]

    def _part_of(self, key: int) -> dict[int, Source]:
        return self._first if key in self._first else self.parts[1 + (key >> SHIFT)]

    def __getitem__(self, key: int) -> Source:
        return self._part_of(key)[key]

    def __setitem__(self, key: int, source: Source) -> None:
        self._part_of(key)[key] = source

    def __delitem__(self, key: int) -> None:
        del self._part_of(key)[key]

    def __contains__(self, key: object) -> bool:
        return key in self._part_of(key)  # type: ignore[arg-type]

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(self.parts)

    def __len__(self) -> int:
        return sum(map(len, self.parts))

    def values(self) -> ValuesView[Source]:
        return _Values(self)


class _Values(ValuesView[Source]):
    _mapping: ManySources

    def __iter__(self) -> Iterator[Source]:
        for part in self._mapping.parts:  # in Python, so that a thread that reads them all shares the GIL
            yield from part.values()


def with_room(sources: Sources) -> Sources:
    """The same sources, in a mapping that can grow without a long pause."""
    return ManySources(sources) if type(sources) is dict and len(sources) > MAX_IN_ONE_DICT else sources


def parts_of(sources: Sources) -> Sequence[Sources]:
    return sources.parts if isinstance(sources, ManySources) else [sources]


def as_dict(sources: Any) -> object:
    """An encoder's `enc_hook`. It also takes `SealedDraws`."""
    if hasattr(sources, "whole"):
        return sources.whole()
    if not isinstance(sources, ManySources):
        raise TypeError(f"a {type(sources).__name__} cannot be encoded")
    return {key: source for part in sources.parts for key, source in part.items()}
