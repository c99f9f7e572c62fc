"""Which job a free slot goes to.

Owners come first: the one that holds the fewest slots is served next, so no team takes them all. An owner's
jobs go by priority and then by age, since finishing them in turn halves the mean wait of sharing equally. Two
kinds of turn keep that fair: a much smaller job gets every other one, and every tenth goes round all the
jobs.

Finishing in turn would close jobs before a broken worker is caught. So while the fleet is in doubt, a job
that is *held* keeps its last shard undealt for as long as jobs of its priority have other work. It would also
put a large fleet's whole load on one reducer. So the jobs of a *crowded* host let those of other hosts pass.
"""

from bisect import bisect_left, insort
from collections import Counter, OrderedDict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import groupby, islice

from clippool.model.tokens import may_report
from clippool.scheduler.letters import Supply, Terms
from clippool.scheduler.limits import Loan
from clippool.scheduler.messages import MAX_SCAN

SMALLER = 4  # times fewer shards than the job whose turn it is
ROUND_ROBIN_EVERY = 10
USUAL, CROWDED, HELD = range(3)

_Rank = tuple[int, int, int, str]


@dataclass(slots=True, eq=False)
class ListedJob:
    """A job, as the matcher knows it from one host's offers."""

    id: str
    host: str
    terms: Terms
    supply: Supply = field(default_factory=Supply)
    hold_until: float = 0
    may_hold: bool = True
    is_stale: bool = False  # the job has been another reducer's since
    granted: int = 0  # slots that `supply` does not allow for yet
    replays: int = 0  # of cross-checks, if they count toward its `max_running`
    counted: int = 0  # toward its owner's share and its limits
    busy: dict[str, int] = field(default_factory=dict)  # running attempts, by worker

    @property
    def owner(self) -> str | None:
        return self.terms.invited.owner

    @property
    def undealt(self) -> int:
        return self.supply.undealt - self.granted

    @property
    def room(self) -> int:
        return 0 if self.is_stale else self.supply.room - self.granted - self.replays


class _Queue:
    """One owner's jobs, of one task version and under the same limits, that have a shard to deal."""

    def __init__(self, terms: Terms) -> None:
        self.owner, self.version, self.limits = terms.invited.owner, terms.invited.version, terms.limits
        self.jobs: OrderedDict[str, ListedJob] = OrderedDict()  # least recently served first
        self.by_age: list[_Rank] = []  # -priority, whether crowded or held, accepted, id
        self.by_size: list[_Rank] = []  # -priority, shards, accepted, id

    def next_in_turn(self) -> ListedJob:
        self.jobs.move_to_end(id := next(iter(self.jobs)))
        return self.jobs[id]

    def candidates(self) -> Iterator[tuple[ListedJob, bool]]:
        busy_at = None
        for priority, place, _, id in islice(self.by_age, MAX_SCAN):
            job = self.jobs[id]
            if place != HELD and job.undealt > 1:
                busy_at = priority
            yield job, place == HELD and busy_at != priority
        if len(self.jobs) > MAX_SCAN:  # the first may all be failing, or unfit for this worker
            yield self.next_in_turn(), False


def _candidates(queues: list[_Queue], turn: int) -> Iterator[tuple[ListedJob, bool]]:
    """Each job of one owner's queues, and whether it may be dealt its last shard even in doubt."""
    first = queues[0].jobs[queues[0].by_age[0][3]]
    if turn % ROUND_ROBIN_EVERY == ROUND_ROBIN_EVERY - 2:
        yield queues[turn // ROUND_ROBIN_EVERY % len(queues)].next_in_turn(), False
    if turn % 2:
        (_, shards, _, id), queue = min((one.by_size[0], one) for one in queues)
        if SMALLER * shards <= first.terms.shards:
            yield queue.jobs[id], True
    for queue in queues:
        yield from queue.candidates()


class JobQueue:
    def __init__(self, loans: Mapping[str, Loan]) -> None:
        self.running: Counter[str | None] = Counter()  # attempts, by owner
        self._loans = loans
        self._queues: dict[tuple[str | None, str | None, tuple[str, ...]], _Queue] = {}
        self._open_to: dict[tuple[str | None, str | None], list[_Queue]] = {}  # by version and team
        self._ranks: dict[str, _Rank] = {}
        self._turns: Counter[str | None] = Counter()
        self._served_at: Counter[str | None] = Counter()
        self._deals = 0

    def __len__(self) -> int:
        return len(self._ranks)

    def file(self, job: ListedJob, is_ready: bool, place: int = USUAL) -> bool:
        """Returns whether its place has changed."""
        terms = job.terms
        rank = (-terms.priority, place, terms.accepted_ms, job.id) if is_ready else None
        if rank == (old := self._ranks.get(job.id)):
            return False
        if not (queue := self._queues.get(key := (terms.invited.version, job.owner, terms.limits))):
            queue = self._queues[key] = _Queue(terms)
            self._open_to.clear()
        size = -terms.priority, terms.shards, terms.accepted_ms, job.id
        if old:
            del queue.by_age[bisect_left(queue.by_age, old)], queue.by_size[bisect_left(queue.by_size, size)]
            del queue.jobs[job.id], self._ranks[job.id]
        if rank:
            insort(queue.by_age, rank)
            insort(queue.by_size, size)
            queue.jobs[job.id], self._ranks[job.id] = job, rank
        elif not queue.jobs:
            del self._queues[key]
            self._open_to.clear()
        return True

    def _queues_for(self, version: str | None, team: str | None) -> list[_Queue]:
        if (queues := self._open_to.get((version, team))) is None:
            queues = self._open_to[version, team] = [
                one
                for one in self._queues.values()
                if one.version in (None, version) and may_report(team, one.owner)
            ]
        if not self._loans:
            return queues
        return [one for one in queues if all(self._loans[name].room > 0 for name in one.limits)]

    def busy_owners(self) -> list[str | None]:
        """Those that hold slots, and wait for more."""
        return [one.owner for one in self._queues.values() if self.running[one.owner]]

    def has_work_for(self, version: str | None, team: str | None) -> bool:
        return bool(self._queues_for(version, team))

    def candidates(self, version: str | None, team: str | None) -> Iterator[tuple[ListedJob, bool]]:
        """For a worker of this version and team. File nothing until you stop iterating."""
        queues, running, served_at = self._queues_for(version, team), self.running, self._served_at
        if len(queues) > 1:
            # A limit is scarcer than slots, so an owner's jobs that name one pass its others.
            queues.sort(
                key=lambda one: (
                    running[one.owner], served_at[one.owner], one.by_age[0][0], not one.limits, one.by_age[0],
                )
            )  # fmt: skip
            if self._loans:
                owners = Counter(name for name, _ in {(n, one.owner) for one in queues for n in one.limits})
                queues.sort(key=lambda one: self._has_its_share(one, owners))
        for owner, own in groupby(queues, lambda one: one.owner):
            yield from _candidates(list(own), self._turns[owner])

    def _has_its_share(self, queue: _Queue, owners: Mapping[str, int]) -> bool:
        """Of some limit. `owners` has the number that wait for each."""
        loans = ((self._loans[name], owners[name]) for name in queue.limits)
        return any(loan.by_owner[queue.owner] * count >= loan.allowed for loan, count in loans)

    def note_deal(self, job: ListedJob) -> None:
        self._deals += 1
        self._turns[job.owner] += 1
        self._served_at[job.owner] = self._deals

    def note_refusal(self, job: ListedJob) -> None:
        """A job that had nothing for the worker has not used its owner's turn."""
        self._turns[job.owner] -= 1
