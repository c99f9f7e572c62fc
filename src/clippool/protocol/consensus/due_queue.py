"""Due jobs that wait to be sealed.

Their owners take turns, and so do each owner's tasks. So a sweep's thousands hold up no other job.
"""

from collections import OrderedDict, deque

_ByTask = OrderedDict[str | None, deque[int]]


class DueQueue:
    def __init__(self) -> None:
        self._since: OrderedDict[int, float] = OrderedDict()  # by key, the oldest first
        self._by_owner: OrderedDict[str | None, _ByTask] = OrderedDict()  # whose turn is next comes first

    def __len__(self) -> int:
        return len(self._since)

    def __contains__(self, key: int) -> bool:
        return key in self._since

    def longest_wait_s(self, now: float) -> float:
        return now - next(iter(self._since.values()), now)

    def add(self, key: int, owner: str | None, task: str | None, now: float) -> None:
        """A job that waits already keeps its place."""
        if key not in self._since:
            self._since[key] = now
            self._by_owner.setdefault(owner, OrderedDict()).setdefault(task, deque()).append(key)

    def pop(self) -> int:
        owner, by_task = self._by_owner.popitem(last=False)
        task, keys = by_task.popitem(last=False)
        del self._since[key := keys.popleft()]
        if keys:
            by_task[task] = keys
        if by_task:
            self._by_owner[owner] = by_task
        return key
