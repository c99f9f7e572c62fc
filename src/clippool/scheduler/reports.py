"""A report, as a scheduler holds it until it is saved."""

from collections.abc import Sequence
from typing import NamedTuple


class ShardReport(NamedTuple):
    shard: int
    attempt: int
    generation: int
    unscored: int
    values: Sequence[float]
    worker: str
