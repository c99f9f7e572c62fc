"""A task's matcher: the one part that sees all of its workers and jobs. It sees no news of attempts.

Feed it letters and ticks, and call `flush` after them.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from random import Random

from clippool.model.fleet import Subject, Verdict
from clippool.record.doubts import Doubts
from clippool.scheduler import letters, quiet
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.letters import Beat, Demand, Fates, Offer, Offers, Post, View
from clippool.scheduler.limits import LOAN_S
from clippool.scheduler.listings import ORPHAN_S, Listings
from clippool.scheduler.matching import BACKLOG_JOBS, Matching
from clippool.scheduler.messages import (
    LEASE_S,
    LISTEN_S,
    STALL_S,
    Eligibility,
    Fate,
    ScoredBlock,
    Screened,
    Silent,
    Stopping,
)
from clippool.scheduler.workers.crews import Crews
from clippool.scheduler.workers.fleet import EVERYONE, SILENT_S, Fleet, Worker
from clippool.scheduler.workers.replays import Replays
from clippool.scheduler.workers.standing import Standings
from clippool.scheduler.workers.suspicions import FIRST_OPEN
from clippool.scheduler.workers.waves import WAVE_S
from clippool.wire.work import MAX_BEAT_S, Order

REVIEW_S, REVIEW_S_PER_WORKER = 0.5, 2e-4  # a review visits every worker
CHANGED_VIEW_S, VIEW_S = 0.1, 0.5
TAKEOVER_S = 0.6  # about how long before a matcher begins that the last one stopped
ALIVE_S = MAX_BEAT_S
POKED_S = 2 * MAX_BEAT_S  # how long a live worker has to tell of its silent attempts, once it is asked to

ToMatcher = (
    letters.Beats
    | letters.Want
    | letters.LotOrder
    | letters.Withdrawn
    | letters.ToldReplays
    | Offers
    | letters.Allowance
)


@dataclass(slots=True)
class _Channel:
    """The latest of a host's unbroken run of `Offers`."""

    number: int
    heard_at: float
    is_complete: bool
    has_quiet: bool
    lag_s: float


class Matcher:
    def __init__(
        self, task: str, secret: str, post: Post, doubts: Doubts, random: Random, now: float, run_id: int
    ) -> None:
        self.fleet = Fleet()
        self.standings = Standings(task, self.fleet, random)
        self.listings = Listings(post, self.fleet)
        self.replays = Replays(self.fleet, self.standings, self.listings, secret, random)
        self._post, self._run_id = post, run_id
        self._crews = Crews(self.fleet, self.standings, doubts)
        self._matching = Matching(
            post, self.fleet, self.listings, self._crews, self.replays, self.standings.probation, run_id
        )
        self._matching.opens_at = now + LISTEN_S
        self._channels: dict[str, _Channel] = {}  # by host
        self._pokes = defaultdict[str, list[tuple[str, Order]]](list)  # by home, until the next flush
        self._poked: dict[
            tuple[str, str], tuple[float, float]
        ] = {}  # when a job first and last asked of a worker
        self._view: View | None = None
        self._unusual: list[str] = []  # workers, as of the last review
        self._has_counted = False  # it knows of every attempt that an earlier matcher let start
        self._began_at = self._ticked_at = self._review_at = self._view_at = self._alive_at = now
        self._missed_at = math.inf  # when a job first asked of a worker that this matcher never heard from
        self._view_sent_at = self._reviewed_at = -math.inf

    @property
    def is_idle(self) -> bool:
        """Nothing will happen until a worker comes, so ticks may be rare."""
        return not self.fleet.live and self._matching.is_idle

    def set_verdicts(self, verdicts: Iterable[Verdict], now: float) -> None:
        self.standings.set_verdicts(verdicts, now)
        self._crews.forget()

    def forget_deleted(self, is_deleted: Callable[[str], bool]) -> None:
        """Drop the `params` that are kept in past answers."""
        self._matching.forget_params()
        for worker in self.fleet.known.values():
            worker.repeats.forget_deleted(is_deleted)

    def receive(self, sender: str, letter: ToMatcher, now: float) -> None:
        self._notice_stall(now)
        if isinstance(letter, letters.Want):
            self._matching.want(sender, letter, self._hear(sender, letter.beat, now), now)
        elif isinstance(letter, Offers):
            self._hear_host(sender, letter, now)
        elif isinstance(letter, letters.Beats):
            for beat in letter.beats:
                self._hear(sender, beat, now)
            for one in filter(None, map(self.fleet.live.get, letter.missing)):
                if one.running and one.home == sender:
                    self.fleet.missing[one.id] = None
        elif isinstance(letter, letters.LotOrder):
            self._post.send(sender, letters.Work(letter.call, [], self._matching.lend(letter, now)))
        elif isinstance(letter, letters.Withdrawn):
            self._matching.withdraw(sender, letter.call)
        elif isinstance(letter, letters.ToldReplays):
            worker = id_of(letter.worker.name, letter.worker.team)
            orders = [order for news in letter.news if (order := self.replays.hear(worker, news, now))]
            self._post.send(sender, letters.Orders(letter.call, orders))
        elif letter.run_id == self._run_id and (loan := self.listings.loans.get(letter.limit)):
            loan.hear(letter)
            loan.expire(now)
            self.listings.has_changed = True

    # Workers

    def _hear(self, home: str, beat: Beat, now: float) -> Worker:
        info, at, fleet = beat.worker, now - beat.ago_s, self.fleet
        worker = fleet.named(info.name, info.team)
        if beat.ago_s and at <= worker.heard_at:
            return worker
        fleet.note_restart(worker, info.run_id)
        worker.home, worker.round_trip_s, worker.quiet_s = home, beat.round_trip_s, beat.quiet_s
        if beat.clock_s and beat.clock_s != worker.clock_s:
            worker.clock_s, worker.told_at = beat.clock_s, at - beat.since_tell_s
            worker.unheard_since = beat.unheard_since
        if beat.is_leaving:
            if worker.id in fleet.live:
                self._matching.release(worker)
            fleet.leave(worker, at)
        else:
            if not fleet.live and now > self._matching.opens_at:
                self._matching.opens_at = now + LISTEN_S  # so that shares are of the whole fleet
            if fleet.greet(worker, info, at):
                self.standings.apply_to(worker)
                soon = max(now + CHANGED_VIEW_S, self._reviewed_at + REVIEW_S_PER_WORKER * len(fleet.live))
                self._review_at = min(self._review_at, soon)
        # If every other slot has a live attempt, none is still cleaning up after one that was stopped.
        if worker.stopping and beat.free + worker.running >= info.slots:
            stopping, worker.stopping = worker.stopping, []
            for job in stopping:
                self._post.send(self._post.host_of(job), Fates(job, [], [worker.id]))
        return worker

    def _poke(self, id: str, order: Order) -> None:
        """Only a worker that can be quiet takes orders that it has not asked for."""
        if (worker := self.fleet.live.get(id)) and worker.info and worker.info.can_be_quiet:
            self._pokes[worker.home].append((id, order))

    def _fate(self, job: str, silent: Silent, now: float) -> Fate | None:
        """None if it is too early to say. The job asks again."""
        worker = self.fleet.by_id(silent.worker)
        if not (sign := worker.last_sign(silent.run_id)):  # most likely it went with the last matcher
            if now < self._began_at + SILENT_S:
                return None
            sign = self.fleet.note_missing(worker, silent.run_id, self._began_at - TAKEOVER_S)
            self._missed_at = min(self._missed_at, now)
        is_early = sign.watched_until == -math.inf and now < self._missed_at + WAVE_S
        if is_early and self.fleet.wave_at(sign.heard_at, now) not in ("preempted", "early"):
            return None  # other jobs may be about to miss more
        fate = self.fleet.fate(silent._replace(heard_at=now + silent.heard_at), sign, now)
        if fate.kind == "alive" and worker.info and worker.info.can_be_quiet:
            self._poke(silent.worker, Order.retell(job))
            first, last = self._poked.get(key := (job, silent.worker), (now, now))
            first = first if now - last < MAX_BEAT_S else now
            self._poked[key] = first, now
            if worker.heard_at - first < POKED_S + self.fleet.lease_s - LEASE_S:
                return None  # it may have died since, or be about to tell
        return fate._replace(watched_until=fate.watched_until - now).in_format(self._post.known_format())

    # Hosts

    def _hear_host(self, host: str, letter: Offers, now: float) -> None:
        channel = self._channels.get(host)
        if channel and letter.number == channel.number:
            return
        if letter.is_first:
            self.listings.forget_host(host, now)
        elif not channel or letter.number != channel.number + 1:
            self._post.send(host, letters.Resync(letter.number))
            return
        self._channels[host] = _Channel(
            letter.number, now, letter.is_complete, letter.has_quiet, letter.lag_s
        )
        self.listings.note_lag(host, letter.lag_s)
        convicted = list[Subject]()
        for offer in letter.offers:
            if offer.terms:
                self.standings.reputation.judge_on(offer.terms.judged)
                if offer.terms.invited not in self.listings.invited:
                    self._view_at = now
            self._matching.taken(offer.taken)
            self.listings.hear(host, offer, now)
            if offer.terms and offer.terms.limits:
                self._matching.note_relisted(offer.job, now)
            if offer.observations or offer.silent or offer.pokes:
                convicted += self._weigh(host, offer, now)
        for granted in letter.granted:
            self._matching.granted(granted, now)
        if letter.awaits_verdicts or convicted:
            self._post.send(host, letters.Judged(letter.number, convicted))

    def _weigh(self, host: str, offer: Offer, now: float) -> list[Subject]:
        """Take in what a job has learnt of workers, and answer its questions. Returns whom that convicts."""
        has_blocks = False
        for observation in offer.observations:
            if isinstance(observation, ScoredBlock):
                self.standings.score(offer.job, observation, now)
                has_blocks = True
            elif isinstance(observation, Screened):
                self.replays.suspicions.add(offer.job, observation)
            elif isinstance(observation, Stopping):
                worker = self.fleet.by_id(observation.worker)
                if not (worker.info and worker.info.can_be_quiet):  # or else it confirms the stop to the host
                    worker.stopping.append(offer.job)
            else:
                self.fleet.hear(offer.job, observation)
        listed = self.listings.current.get(offer.job)
        is_rightful = listed and listed.host == host and not listed.is_stale
        for id, order in offer.pokes if is_rightful or offer.is_closed else ():
            self._poke(id, order)
        questions = offer.silent if is_rightful else ()
        if fates := [fate for silent in questions if (fate := self._fate(offer.job, silent, now))]:
            self._post.send(host, Fates(offer.job, fates))
        found = self.standings.to_store.items() if has_blocks else ()
        return [subject_of(id) for id, verdict in found if verdict]

    def reroute(self, now: float) -> None:
        """The places have changed."""
        self.listings.reroute(now)
        self._matching.give_up_grants(now)
        self._view, self._view_at = None, now

    # Time

    def _notice_stall(self, now: float) -> None:
        """If this process stalled, its workers only seem silent, so their time-outs are extended."""
        late_s, self._ticked_at = now - self._ticked_at, now
        if late_s < STALL_S or self.is_idle:
            return
        for worker in self.fleet.live.values():
            worker.heard_at += late_s
            worker.stalled_s += late_s
        for channel in self._channels.values():
            channel.heard_at += late_s
        for loan in self.listings.loans.values():
            loan.expire(now)

    def tick(self, now: float) -> None:
        self._notice_stall(now)
        if now >= self._review_at:
            self._review(now)
        for loan in self.listings.loans.values():
            loan.expire(now)
        self._matching.tick(now)
        if now >= self._alive_at and (
            hosts := [name for name, one in self._channels.items() if one.has_quiet]
        ):
            self._alive_at = now + ALIVE_S
            self._tell_who_lives(hosts, now)

    def _tell_who_lives(self, hosts: list[str], now: float) -> None:
        """A worker's clock stands still for a host that lacks its news, unless that is only slow to read."""

        def alive_for(host: str) -> letters.Alive:
            return quiet.alive(
                (one.run, now - one.told_at, one.unheard_since.get(host, one.clock_s)) for one in busy
            )

        busy = [one for one in self.fleet.live.values() if one.running]
        usual, lacking = alive_for(""), {host for one in busy for host in one.unheard_since}
        for host in hosts:
            is_cut_off = host in lacking and self._channels[host].lag_s < letters.CALL_S / 2
            self._post.send(host, alive_for(host) if is_cut_off else usual)

    def _review(self, now: float) -> None:
        self._reviewed_at = now
        self._review_at = now + max(REVIEW_S, REVIEW_S_PER_WORKER * len(self.fleet.live))
        self._crews.forget()
        self.replays.suspicions.review(now)
        self.replays.forget_unused()
        self.fleet.compare_speeds(now)
        self.standings.review(now)
        checks = self.replays.suspicions.checks
        self._unusual = sorted(id for id, one in self.fleet.live.items() if one.is_unusual or id in checks)
        for host in [name for name, channel in self._channels.items() if now - channel.heard_at > LEASE_S]:
            del self._channels[host]
            self.listings.forget_host(host, now)
        self.listings.review(self.standings.vouches_for, now)
        if self.replays.suspicions.likely_broken:
            self._matching.offer_replays(now)
        self._poked = {key: times for key, times in self._poked.items() if now - times[1] < MAX_BEAT_S}

    def flush(self, now: float) -> None:
        self._matching.match(now)
        while self._pokes:
            home, pokes = self._pokes.popitem()
            self._post.send(home, letters.Pokes(pokes))
        if now >= self._view_at:
            self._view_at = now + CHANGED_VIEW_S
            self.fleet.review_failing(self.listings.current)
            self._send_view(now)
            for job in self.listings.stale.values():
                self._post.send(job.host, letters.Reload(job.id, job.terms.tenure))
            if self.listings.loans:
                self._send_demands(now)

    def _send_view(self, now: float) -> None:
        fleet, listings = self.fleet, self.listings
        listings.weigh_hosts(fleet.census(EVERYONE, now).slots, now)
        invited = dict.fromkeys([EVERYONE, *map(Eligibility, fleet.versions), *listings.invited])
        censuses = [(each, fleet.census(self._crews.of(each), now)) for each in invited]
        full = [name for name, loan in listings.loans.items() if loan.is_full(now)]
        has_backlog = len(listings.queue) > BACKLOG_JOBS
        unusual = self._unusual if self._matching.has_lots(now) else None
        slow, missing = dict(fleet.slow), list(fleet.missing)
        view = View(self._run_id, censuses, slow, fleet.lease_s, has_backlog, full, unusual, missing)
        view.likely_broken = self.replays.suspicions.likely_broken
        view.grounds = self.replays.suspicions.grounds
        if view != self._view or now - self._view_sent_at >= VIEW_S:
            self._view, self._view_sent_at = view, now
            for reducer in self._post.reducers():
                self._post.send(reducer, view)

    def _send_demands(self, now: float) -> None:
        """A task asks for little more than it has slots for, so that the rest can go to other tasks."""
        room, jobs = Counter[str](), [job for job in self.listings.current.values() if job.terms.limits]
        served = [job for job in jobs if self.fleet.census(job.terms.invited, now).workers]
        room.update(dict.fromkeys((name for job in jobs for name in job.terms.limits), 0))
        for job in served:
            for name in job.terms.limits:
                room[name] += max(job.room, 0)
        room.update(dict.fromkeys(self.listings.checked_limits, FIRST_OPEN))
        if not self._has_counted and now > self._began_at + LOAN_S:
            channels = map(self._channels.get, self._post.reducers())
            is_listed = all(channel and channel.is_complete for channel in channels)
            is_read = all(job.supply.running is not None for job in served)
            self._has_counted = (is_listed and is_read) or now > self._began_at + ORPHAN_S
        free = self.fleet.census(EVERYONE, now).slots - self.listings.queue.running.total()
        for name, loan in list(self.listings.loans.items()):
            wanted = loan.running + min(room[name], max(free, loan.running // 8, bool(self.fleet.live)))
            if name not in room:
                loan.allowed = 0
                del self.listings.loans[name]
            running = loan.running if self._has_counted else None
            demand = Demand(name, self._run_id, now, running, loan.allowed, loan.number, wanted)
            self._post.send(self._post.keeper_of(name), demand)
