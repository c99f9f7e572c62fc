"""The matcher's copy of what the hosts offer, and the count of what each owner and limit has running."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field

from clippool.model.spec import Spec
from clippool.scheduler.backlog import Backlog, Flow, shards_ahead
from clippool.scheduler.letters import Offer, Post, Supply
from clippool.scheduler.limits import Loan
from clippool.scheduler.messages import LEASE_S, Eligibility
from clippool.scheduler.order import CROWDED, HELD, USUAL, JobQueue, ListedJob
from clippool.scheduler.workers.fleet import Fleet

CROWDED_SHARE, MIN_CROWDED = 1.25, 2_000  # a crowded host runs so much of an even share, and so many attempts
BEHIND_S = 0.05  # a host whose letters wait so long gets no lots
ORPHAN_S = 30.0  # how long the attempts of a job with no host are taken to go on running
MAX_HOLD_SHARDS = 300  # for each worker of the fleet


@dataclass(slots=True)
class _Host:
    jobs: dict[str, ListedJob] = field(default_factory=dict)
    running: int = 0
    is_crowded: bool = False


class Listings:
    """Two hosts may offer one job for a moment. Only the rightful host's offer is *current*."""

    def __init__(self, post: Post, fleet: Fleet) -> None:
        self.current: dict[str, ListedJob] = {}
        self.loans: dict[str, Loan] = {}
        self.queue = JobQueue(self.loans)
        self.stale: dict[str, ListedJob] = {}  # of the current ones
        self.invited = Counter[Eligibility]()  # the number of current jobs with each
        self.behind: set[str] = set()  # hosts
        self.has_changed = False  # the queue, since the matcher last looked
        self.vouched_for = 0.0  # see `Standings.vouches_for`
        self.deals = 0
        self.checked_limits: set[str] = set()  # of the jobs that cross-checks replay
        self._post, self._fleet = post, fleet
        self._hosts: dict[str, _Host] = {}
        self._flows: dict[str | None, Flow] = {}  # by each owner whose jobs both run and wait
        self._orphans: dict[str, float] = {}  # current jobs that their host has dropped, and until when
        self._replays: dict[str, int] = {}  # as in a `ListedJob`, by id
        self._held: dict[str, int] = {}  # with the number of deals when the hold began

    def hear(self, host: str, offer: Offer, now: float) -> None:
        jobs = (self._hosts.get(host) or self._hosts.setdefault(host, _Host())).jobs
        job = jobs.get(offer.job)
        if not offer.supply:
            if job:
                self._drop(job, now + (LEASE_S if offer.is_closed else ORPHAN_S), now)
            return
        if offer.terms:
            before = job
            job = jobs[offer.job] = ListedJob(
                offer.job, host, offer.terms, replays=self._replays.get(offer.job, 0)
            )
            if before and not offer.is_new:
                job.busy, job.is_stale = dict(before.busy), before.is_stale
            if self._post.host_of(job.id) == host or (before and self.current.get(job.id) is before):
                self._list(job)
        if not job:
            return
        if flow := self._flows.get(job.owner):
            flow.shards += max(job.supply.undealt - offer.supply.undealt, 0)
        job.supply, job.hold_until = offer.supply, now + offer.hold_s
        is_current = self.current.get(job.id) is job
        for worker, count in offer.busy.items():
            change = count - job.busy.pop(worker, 0)
            if count:
                job.busy[worker] = count
            if is_current and change:
                self._fleet.add_running(worker, change)
        self.file(job, now)

    def forget_host(self, host: str, now: float) -> None:
        self.behind.discard(host)
        for job in list(self._hosts[host].jobs.values()) if host in self._hosts else ():
            self._drop(job, now + ORPHAN_S, now)

    def reroute(self, now: float) -> None:
        for name, host in self._hosts.items():
            for job in host.jobs.values():
                if self._post.host_of(job.id) == name and self.current.get(job.id) is not job:
                    self._list(job)
                self.file(job, now)

    def _drop(self, job: ListedJob, counts_until: float, now: float) -> None:
        del self._hosts[job.host].jobs[job.id]
        if self.current.get(job.id) is not job:
            return
        if job.terms.limits:
            job.supply, self._orphans[job.id] = Supply(running=job.counted - job.granted), counts_until
            self.file(job, now)
        else:
            self._unlist(job)

    def _list(self, job: ListedJob) -> None:
        running = 0
        if last := self.current.get(job.id):
            running = last.counted
            last.is_stale |= last.host != job.host
            self._unlist(last)
        self.current[job.id] = job
        if job.is_stale:
            self.stale[job.id] = job
        self.invited[job.terms.invited] += 1
        for name in job.terms.limits:
            self.loans.setdefault(name, Loan())
        for worker, count in job.busy.items():
            self._fleet.add_running(worker, count)
        self._count(job, running)  # until its new host has read it

    def _unlist(self, job: ListedJob) -> None:
        self._count(job, 0)
        self.queue.file(job, is_ready=False)
        for worker, count in job.busy.items():
            self._fleet.add_running(worker, -count)
        del self.current[job.id]
        self._orphans.pop(job.id, None)
        self._held.pop(job.id, None)
        self.stale.pop(job.id, None)
        self.invited[job.terms.invited] -= 1

    def _count(self, job: ListedJob, running: int) -> None:
        if change := running - job.counted:
            job.counted = running
            self.queue.running[job.owner] += change
            self._hosts[job.host].running += change
            for name in job.terms.limits:
                self.loans[name].running += change
                self.loans[name].by_owner[job.owner] += change
                self.has_changed |= change < 0

    def keeps_last(self, job: ListedJob, now: float) -> bool:
        """A closed job cannot be redone, so it stays open until the fleet's record vouches for it."""
        return job.terms.shards > self.vouched_for and job.may_hold and now < job.hold_until

    def file(self, job: ListedJob, now: float) -> None:
        """After any change to a job."""
        if self.current.get(job.id) is not job:
            return
        if job.supply.running is not None:
            self._count(job, job.supply.running + job.granted)
        place = CROWDED if self._hosts[job.host].is_crowded else USUAL
        if job.undealt == 1 and not job.supply.has_reruns and self.keeps_last(job, now):
            place = HELD
            self._held.setdefault(job.id, self.deals)
        is_ready = job.room > 0 and self._post.host_of(job.id) == job.host
        self.has_changed |= self.queue.file(job, is_ready, place) and is_ready

    def room_of(self, job: ListedJob) -> int:
        return min([job.room, *(self.loans[name].room for name in job.terms.limits)])

    def may_replay(self, id: str, spec: Spec) -> bool:
        """Whether a job's limits have room for one more replay. It may have closed."""
        job, most = self.current.get(id), spec.max_running
        if most and job and job.supply.running is None:
            return False
        if most and (job.counted if job else 0) + self._replays.get(id, 0) >= most:
            return False
        return all(name in self.loans and self.loans[name].room > 0 for name in spec.limits or ())

    def note_replays(self, checked: Mapping[str, Spec], running: Counter[str], now: float) -> None:
        """These jobs with limits are being replayed, and have so many replays running."""
        before, self._replays = (
            self._replays,
            {id: running[id] for id, spec in checked.items() if spec.max_running},
        )
        for id in before | self._replays:
            for job in filter(None, (host.jobs.get(id) for host in self._hosts.values())):
                job.replays = self._replays.get(id, 0)
                self.file(job, now)
        self.checked_limits = {name for spec in checked.values() for name in spec.limits or ()}
        for name in sorted(self.checked_limits.union(self.loans)):
            loan = self.loans.setdefault(name, Loan())
            replays = sum(running[id] for id, spec in checked.items() if name in (spec.limits or ()))
            self.has_changed |= replays < loan.replays
            loan.running, loan.replays = loan.running + replays - loan.replays, replays

    def note_deal(self, job: ListedJob, attempts: int) -> None:
        self.deals += attempts
        if flow := self._flows.get(job.owner):
            flow.attempts += attempts

    def backlog(self, id: str, now: float) -> Backlog | None:
        if not (job := self.current.get(id)):
            return None
        if min(job.undealt, self.room_of(job)) <= 0:  # it is not waiting for its turn
            return Backlog(max(job.undealt, 0), job.counted)
        alike = (one for one in self.current.values() if one.terms.invited == job.terms.invited)
        ahead = shards_ahead(
            job, (one for one in alike if self.room_of(one) > 0 and one.id not in self._held)
        )
        pace = self._flows.get(job.owner, Flow()).pace(self.queue.running[job.owner], now)
        return Backlog(job.undealt, job.counted, ahead, *pace)

    def note_lag(self, host: str, lag_s: float) -> None:
        (self.behind.add if lag_s > BEHIND_S else self.behind.discard)(host)

    def weigh_hosts(self, slots: int, now: float) -> None:
        most = max(CROWDED_SHARE * slots / max(len(self._post.reducers()), 1), MIN_CROWDED)
        for host in self._hosts.values():
            if host.is_crowded != (host.running > most):
                host.is_crowded = not host.is_crowded
                for job in host.jobs.values():
                    self.file(job, now)

    def review(self, vouched_for: float, now: float) -> None:
        has_new_doubt = vouched_for < self.vouched_for
        self.vouched_for = vouched_for
        for job in self.current.values() if has_new_doubt else ():
            self.file(job, now)
        for id, deals in list(self._held.items()):
            job = self.current[id]
            job.may_hold &= self.deals - deals <= MAX_HOLD_SHARDS * len(self._fleet.live)
            if not self.keeps_last(job, now):
                del self._held[id]
                self.file(job, now)
        for id in [id for id, until in self._orphans.items() if now > until]:
            self._unlist(self.current[id])
        self.invited = +self.invited
        self._flows = {owner: self._flows.get(owner) or Flow() for owner in self.queue.busy_owners()}
        for flow in self._flows.values():
            flow.sample(now)
