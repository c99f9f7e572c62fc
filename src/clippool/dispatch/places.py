"""Which reducer leads each task. Every reducer works that out for itself."""

from collections.abc import Mapping, Sequence

from clippool.model.spec import key_of

MAX_CACHED = 10_000


class Places:
    """`reducers` are those that may lead, or none while this process is cut off. `pinned` is as in `pins`."""

    def __init__(self, reducers: Sequence[str], moved_at: float, pinned: Mapping[str, str] = {}) -> None:
        self.reducers, self._pinned = reducers, pinned
        self.moved_at = moved_at  # when `reducers` last changed
        self._owners: dict[str, str | None] = {}

    def after(self, reducers: Sequence[str], pinned: Mapping[str, str], now: float) -> "Places":
        """It is this object if nothing has changed."""
        if reducers != self.reducers:
            return Places(reducers, now, pinned)
        return self if pinned == self._pinned else Places(reducers, self.moved_at, pinned)

    def owner_of(self, task: str) -> str | None:
        return self._pinned.get(task) or self._hashed_to(task)

    def _hashed_to(self, name: str) -> str | None:
        if name not in self._owners:
            if len(self._owners) > MAX_CACHED:
                self._owners.clear()
            ranked = ((key_of(f"{name}\0{reducer}"), reducer) for reducer in self.reducers)
            self._owners[name] = max(ranked, default=(0, None))[1]
        return self._owners[name]

    def keeper_of(self, limit: str) -> str | None:
        return self._hashed_to(f"limit\0{limit}")
