"""What the state machines ask about other reducers. The answers bear on time, and never on safety."""

from collections.abc import Sequence
from typing import Protocol

from clippool.protocol.partitions import majority


class PeerHealth(Protocol):
    def is_live(self, reducer: str) -> bool: ...

    def is_able(self, reducer: str, partition: int) -> bool:
        """It is live, and votes there."""

    def unheard_s(self, reducer: str) -> float:
        """For how long no frame has come from it."""

    def is_lost(self, reducer: str) -> bool:
        """It has not been live for a good while."""

    def lag_s(self, reducer: str) -> float:
        """How long a message waits for it."""

    def delay_s(self, reducer: str) -> float:
        """How long a job waits for it, which includes that lag."""


def has_lost_quorum(health: PeerHealth, reducers: Sequence[str]) -> bool:
    """So a call to these replicas may as well fail now."""
    return sum(not health.is_lost(name) for name in reducers) < majority(len(reducers))
