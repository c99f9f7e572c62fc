"""Due jobs that wait to be sealed. Their owners take turns, so that one's thousands hold up no other's."""

from collections import OrderedDict, deque


class DueQueue:
    def __init__(self) -> None:
        self._since: OrderedDict[int, float] = OrderedDict()  # by key, the oldest first
        self._by_owner: OrderedDict[str | None, deque[int]] = OrderedDict()  # whose turn is next comes first

    def __len__(self) -> int:
        return len(self._since)

    def __contains__(self, key: int) -> bool:
        return key in self._since

    def longest_wait_s(self, now: float) -> float:
        return now - next(iter(self._since.values()), now)

    def add(self, key: int, owner: str | None, now: float) -> None:
        """A job that waits already keeps its place."""
        if key not in self._since:
            self._since[key] = now
            self._by_owner.setdefault(owner, deque()).append(key)

    def pop(self) -> int:
        owner, keys = self._by_owner.popitem(last=False)
        del self._since[key := keys.popleft()]
        if keys:
            self._by_owner[owner] = keys
        return key
