"""Which reducer leads each task. Every reducer works that out for itself."""

from collections.abc import Sequence

from clippool.model.spec import key_of

MAX_CACHED = 10_000


class Places:
    """`reducers` are those that may lead, or none while this process is cut off."""

    def __init__(self, reducers: Sequence[str], moved_at: float) -> None:
        self.reducers = reducers
        self.moved_at = moved_at  # when `reducers` last changed
        self._owners: dict[str, str | None] = {}

    def after(self, reducers: Sequence[str], now: float) -> "Places":
        """The places under a new list of reducers. It is this object if that has not changed."""
        return self if reducers == self.reducers else Places(reducers, now)

    def owner_of(self, name: str) -> str | None:
        """The reducer that a name hashes to."""
        if name not in self._owners:
            if len(self._owners) > MAX_CACHED:
                self._owners.clear()
            ranked = ((key_of(f"{name}\0{reducer}"), reducer) for reducer in self.reducers)
            self._owners[name] = max(ranked, default=(0, None))[1]
        return self._owners[name]

    def keeper_of(self, limit: str) -> str | None:
        return self.owner_of(f"limit\0{limit}")
