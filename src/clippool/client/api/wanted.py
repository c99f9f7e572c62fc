"""What `job.wanted()` yields, and `job.wanted_rollouts()` returns."""

from collections.abc import Iterable

FIRST_POLL_S, MAX_POLL_S = 0.02, 2.0


class Batch(list[int]):
    """Shards to run, the most wanted first. After a redo, their reports must carry this `generation`.

    `avoid` names the doubted workers. Giving them none of these shards keeps the result's interval narrow.
    """

    def __init__(self, shards: Iterable[int], generation: int, avoid: Iterable[str] = ()) -> None:
        super().__init__(shards)
        self.generation, self.avoid = generation, frozenset(avoid)


class RolloutBatch(list[tuple[int, int]]):
    """Rollouts to run, each as (shard, rollout). After a redo, their reports must carry this `generation`."""

    def __init__(self, rollouts: Iterable[tuple[int, int]], generation: int) -> None:
        super().__init__(rollouts)
        self.generation = generation
