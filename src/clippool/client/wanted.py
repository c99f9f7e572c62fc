"""What `job.wanted()` yields."""

from collections.abc import Iterable

FIRST_POLL_S, MAX_POLL_S = 0.02, 2.0


class Batch(list[int]):
    """Shards to run, the most wanted first. After a redo, their reports must carry this `generation`."""

    def __init__(self, shards: Iterable[int], generation: int) -> None:
        super().__init__(shards)
        self.generation = generation
