"""What the state machines ask about other reducers. The answers bear on time, and never on safety."""

from typing import Protocol


class Health(Protocol):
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
