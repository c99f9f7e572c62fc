"""Which job a free slot goes to.

Owners come first: the one that holds the fewest slots is served next, so no team takes them all. An owner's
jobs go by priority and then by age, since finishing them in turn halves the mean wait of sharing equally. Two
kinds of turn keep that fair: a much smaller job gets every other one, and every tenth goes round all the
jobs.

Finishing in turn would close jobs before a broken worker is caught. So while the fleet is in doubt, a job
that is *held* keeps its last shard undealt for as long as jobs of its priority have other work.
"""

from bisect import bisect_left, insort
from collections import Counter, OrderedDict
from collections.abc import Iterator
from itertools import islice

from clippool.model.tokens import may_report
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.messages import MAX_SCAN

SMALLER = 4  # times fewer shards than the job whose turn it is
ROUND_ROBIN_EVERY = 10

_Rank = tuple[int, int, int, str]


class _Queue:
    """One owner's jobs, of one task version, that have a shard to deal."""

    def __init__(self) -> None:
        self.jobs: OrderedDict[str, TaskJob] = OrderedDict()  # least recently served first
        self.by_age: list[_Rank] = []  # -priority, is held, accepted, id
        self.by_size: list[_Rank] = []  # -priority, shards, accepted, id

    def candidates(self, turn: int) -> Iterator[tuple[TaskJob, bool]]:
        """Each job, and whether it may be dealt its last shard even in doubt."""
        first = self.jobs[self.by_age[0][3]]
        if turn % ROUND_ROBIN_EVERY == ROUND_ROBIN_EVERY - 2:
            longest_waiting = next(iter(self.jobs))
            self.jobs.move_to_end(longest_waiting)
            yield self.jobs[longest_waiting], False
        if SMALLER * self.by_size[0][1] <= first.spec.shards and turn % 2:
            yield self.jobs[self.by_size[0][3]], True
        busy_at = None
        for priority, is_held, _, id in islice(self.by_age, MAX_SCAN):
            job = self.jobs[id]
            if not is_held and job.shards.undealt > 1:
                busy_at = priority
            yield job, bool(is_held) and busy_at != priority
        if len(self.jobs) > MAX_SCAN:  # the first may all be failing, or unfit for this worker
            self.jobs.move_to_end(id := next(iter(self.jobs)))
            yield self.jobs[id], False


class JobQueue:
    def __init__(self) -> None:
        self.running: Counter[str | None] = Counter()  # attempts, by owner
        self._queues: dict[str | None, dict[str | None, _Queue]] = {}  # by task version and owner
        self._ranks: dict[str, _Rank] = {}
        self._turns: Counter[str | None] = Counter()
        self._served_at: dict[str | None, int] = {}
        self._deals = 0

    def __len__(self) -> int:
        return len(self._ranks)

    def file(self, job: TaskJob, is_ready: bool, is_held: bool = False) -> bool:
        """Returns whether its place has changed."""
        rank = (-job.spec.priority, is_held, job.accepted_ms, job.id) if is_ready else None
        if rank == (old := self._ranks.get(job.id)):
            return False
        queues = self._queues.setdefault(job.spec.task_version, {})
        queue = queues.get(job.owner) or queues.setdefault(job.owner, _Queue())
        size = -job.spec.priority, job.spec.shards, job.accepted_ms, job.id
        if old:
            del queue.by_age[bisect_left(queue.by_age, old)], queue.by_size[bisect_left(queue.by_size, size)]
            del queue.jobs[job.id], self._ranks[job.id]
        if rank:
            insort(queue.by_age, rank)
            insort(queue.by_size, size)
            queue.jobs[job.id], self._ranks[job.id] = job, rank
        elif not queue.jobs:
            del queues[job.owner]
            if not queues:
                del self._queues[job.spec.task_version]
        return True

    def candidates(self, version: str | None, team: str | None) -> Iterator[tuple[TaskJob, bool]]:
        """For a worker of this version and team. File nothing until you stop iterating."""
        queues = [
            each
            for name in dict.fromkeys((None, version))
            for each in self._queues.get(name, {}).items()
            if may_report(team, each[0])
        ]
        if len(queues) > 1:
            queues.sort(
                key=lambda each: (self.running[each[0]], self._served_at.get(each[0], 0), each[1].by_age[0])
            )
        for owner, queue in queues:
            yield from queue.candidates(self._turns[owner])

    def note_deal(self, job: TaskJob) -> None:
        self._deals += 1
        self._turns[job.owner] += 1
        self._served_at[job.owner] = self._deals
