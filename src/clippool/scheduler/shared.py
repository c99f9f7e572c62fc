"""What all the jobs of a task have in common."""

from collections import Counter
from dataclasses import dataclass, field
from random import Random

from clippool.scheduler.failures import Strike
from clippool.scheduler.fleet import Fleet
from clippool.scheduler.hedging import Lateness

PATIENCE = 0.25  # of a job's deadline: how long it waits for better evidence, or a better worker
PAIR_S = 60.0  # how long a worker whose scores look real waits for a first score from the only other
MAX_SCAN = 64  # jobs or shards that one deal looks at


@dataclass
class Shared:
    fleet: Fleet
    random: Random
    running: Counter[str | None]  # attempts, by owner
    run_id: int  # tells this scheduler's counts of rollouts from those of earlier ones
    has_backlog: bool = False  # several jobs wait for slots
    lateness: Lateness = field(default_factory=Lateness)
    excused: list[Strike] = field(default_factory=list)  # for their jobs to reconsider
