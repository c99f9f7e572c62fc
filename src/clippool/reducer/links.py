"""Tells a broken link from a dead reducer: behind a broken link, a reducer is still heard by others."""

from collections.abc import Iterable

from clippool.protocol.messages import Heartbeat


class Links:
    """This reducer's links to those that it does not hear."""

    def __init__(self) -> None:
        self.doubtful: set[str] = set()  # for now, since news of a death or a return takes time to reach all
        self.broken: set[str] = set()
        self._since: dict[str, float] = {}

    def review(self, unheard: Iterable[str], witnesses: list[Heartbeat], settle_s: float, now: float) -> None:
        self._since = {
            name: self._since.get(name, now)
            for name in unheard
            if any(one.unheard is not None and name not in one.unheard for one in witnesses)
        }
        self.broken = {name for name, since in self._since.items() if now - since > settle_s}
        self.doubtful = self._since.keys() - self.broken
