"""What a host tells the matcher of its jobs. It sends only changes, so waiting jobs cost nothing."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice

from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.letters import CALL_S, Grant, Granted, Offer, Offers, Post, Supply, Terms
from clippool.scheduler.messages import MIN_EVIDENCE, SLOW_EVIDENCE, Busy, Paces, ScoredBlock, Silent
from clippool.wire.work import Assignment, Order

EMPTY_S = 1.0  # a host writes this often even with no change, so that the matcher notices a lost letter
GATHER_S = 0.25  # a busy host gathers the changes that nothing waits for
MANY_PACES, PACE_STEP = 100, 2.0  # of more workers, only a pace whose evidence has moved so far is sent
MAX_ENTRIES = 2_000  # about so many jobs and workers in one letter
MAX_QUESTIONS = 200  # about silent workers, that the matcher has yet to read
JUDGE_S = CALL_S / 4  # the longest that a job's last report waits for its workers to be judged


@dataclass(slots=True)
class _Offered:
    job: TaskJob
    tenure: int
    terms: Terms | None = None  # as last sent
    supply: Supply | None = None
    busy: Counter[str] = field(default_factory=Counter)
    to_retell: dict[str, None] = field(default_factory=dict)  # workers
    paces: dict[str, float] = field(default_factory=dict)  # the evidence last sent, by worker

    def news_in(self, paces: Paces) -> Paces:
        news = {}
        for worker, pace in paces.by_worker.items():
            evidence, sent = max(pace.evidence, MIN_EVIDENCE), self.paces.get(worker, 0)
            if abs(evidence - sent) > max(PACE_STEP, sent / 2) or sent <= SLOW_EVIDENCE < evidence:
                news[worker], self.paces[worker] = pace, evidence
        return Paces(news)


def terms_of(job: TaskJob, tenure: int) -> Terms:
    spec = job.spec
    return Terms(
        job.invited,
        spec.priority,
        spec.shards,
        job.accepted_ms,
        tuple(job.judged),
        tuple(sorted({*(spec.limits or ())})),
        tenure,
    )


class Offering:
    def __init__(
        self, post: Post, first_number: int, question: Callable[[TaskJob, str], Order | None]
    ) -> None:
        """`question` gives what a job has to ask of a silent worker itself."""
        self.is_busy, self.workers = False, 0  # of this host, and of the fleet
        self._granted: list[Granted] = []
        self._due: dict[str, None] = {}  # the jobs whose changes go in the next letter
        self._gathered_at = -math.inf
        self._post, self._question = post, question
        self._jobs: dict[str, _Offered] = {}
        self._changes: dict[str, Offer] = {}
        self._unjudged: dict[
            str, tuple[float, float]
        ] = {}  # by job: the number of its last block, and a time
        self._questions: dict[tuple[str, str], Silent] = {}  # unsent, by job and worker
        self._asked, self._asked_until = -1, -math.inf  # the letter with the last ones, until it is read
        self._number = self._first_number = first_number
        self._sent_at = -math.inf

    def start_again(self) -> None:
        """The matcher is new, or has missed a letter."""
        self._first_number, self._sent_at, self._gathered_at = self._number, -math.inf, -math.inf
        self._asked_until = -math.inf
        for id, offered in self._jobs.items():
            offered.terms = offered.supply = None
            self._change(id).busy = dict(offered.busy)

    def resync(self, number: int) -> None:
        if number >= self._first_number:
            self.start_again()

    def _change(self, job: str) -> Offer:
        return self._changes.get(job) or self._changes.setdefault(job, Offer(job, None))

    def add(self, job: TaskJob, tenure: int) -> None:
        self._jobs[job.id], offer = _Offered(job, tenure), self._change(job.id)
        offer.busy, offer.is_new, self._due[job.id] = {}, True, None

    def tenure_of(self, job: str) -> int:
        return self._jobs[job].tenure

    def remove(self, job: str, *, is_closed: bool) -> None:
        self._change(job).pokes += [(worker, Order.retell(job)) for worker in self._jobs.pop(job).to_retell]
        self._unjudged.pop(job, None)
        self._change(job).is_closed, self._due[job] = is_closed, None

    def note(self, job: TaskJob, speaker: str | None, now: float) -> None:
        """After any change to a job. `speaker` is the worker whose own message caused it, if any."""
        offered, offer = self._jobs[job.id], self._change(job.id)
        for message in job.mail:
            if isinstance(message, Busy):
                worker, change = message
                offer.busy[worker] = offered.busy[worker] = count = offered.busy[worker] + change
                if not count:
                    del offered.busy[worker]
                if worker != speaker:  # it was stopped, or taken over from another host
                    offered.to_retell[worker] = None
            elif isinstance(message, Silent):
                self._questions[job.id, message.worker] = message
            elif isinstance(message, Paces) and message.by_worker and self.workers > MANY_PACES:
                if (news := offered.news_in(message)).by_worker:
                    offer.observations.append(news)
            else:
                offer.observations.append(message)
                if isinstance(message, ScoredBlock):
                    self._unjudged[job.id], self._due[job.id] = (math.inf, now + JUDGE_S), None
        job.mail.clear()
        if job.spec.limits or job.spec.max_running:
            self._due[job.id] = None

    def take(self, grant: Grant) -> None:
        self._change(grant.job).taken.append(grant.grant)

    def answer(self, grant: Grant, given: list[Assignment], is_saved: bool) -> None:
        self._granted.append(Granted(grant.grant, given if is_saved else []))
        if (offer := self._changes.get(grant.job)) and grant.grant in offer.taken:
            self._due[grant.job] = None

    def awaits_verdicts(self, job: str, now: float) -> bool:
        return job in self._unjudged and now < self._unjudged[job][1]

    def judged(self, number: int) -> list[str]:
        """Returns the jobs that wait no more."""
        if number >= self._asked:
            self._asked_until = -math.inf
        jobs = [job for job, (last, _) in self._unjudged.items() if last <= number]
        for job in jobs:
            del self._unjudged[job]
        return jobs

    def answered(self, job: str, worker: str) -> None:
        self._questions.pop((job, worker), None)

    def _ask(self, now: float) -> bool:
        """Returns whether it added any questions. A lost zone raises more than the matcher could queue."""
        if not self._questions or now < self._asked_until:
            return False
        for key in list(islice(self._questions, MAX_QUESTIONS)):
            silent = self._questions.pop(key)
            if (job := key[0]) in self._jobs:
                self._change(job).silent.append(silent._replace(heard_at=silent.heard_at - now))
                if order := self._question(self._jobs[job].job, silent.worker):
                    self.poke(silent.worker, order)
                self._due[job] = None
        self._asked, self._asked_until = self._number, now + CALL_S / 2
        return True

    def flush(self, supply_of: Callable[[TaskJob, float], Supply], has_quiet: bool, now: float) -> None:
        offers, entries, awaits_verdicts = [], 0, self._ask(now)
        if not self.is_busy or now - self._gathered_at >= GATHER_S:
            self._due, self._gathered_at = dict.fromkeys(self._changes), now
        while self._due and entries < MAX_ENTRIES:
            del self._due[id := next(iter(self._due))]
            offer = self._changes.pop(id)
            if (offered := self._jobs.get(offer.job)) and not self._fill(
                offer, offered, supply_of(offered.job, now), now
            ):
                continue
            offers.append(offer)
            entries += 4 + len(offer.busy)
            if (unjudged := self._unjudged.get(offer.job)) and unjudged[0] == math.inf:
                self._unjudged[offer.job], awaits_verdicts = (self._number, unjudged[1]), True
        if not (offers or awaits_verdicts or self._granted or now - self._sent_at >= EMPTY_S):
            return
        is_first, is_complete = self._number == self._first_number, not self._due
        letter = Offers(
            self._number, is_first, offers, [], is_complete, awaits_verdicts, has_quiet, self._post.lag_s()
        )
        if is_complete:
            letter.granted, self._granted = self._granted, []
        self._number, self._sent_at = self._number + 1, now
        self._post.send(self._post.matcher(), letter)

    def _fill(self, offer: Offer, offered: _Offered, supply: Supply, now: float) -> bool:
        """Returns whether the offer has any news."""
        job, has_changed = offered.job, supply != offered.supply
        if not offered.terms or offered.terms.invited != job.invited:
            offer.terms = offered.terms = terms_of(job, offered.tenure)
        offer.supply = offered.supply = supply
        offer.hold_s, offer.is_closed = job.hold_until - now, False
        offer.pokes += [(worker, Order.retell(job.id)) for worker in offered.to_retell]
        offered.to_retell.clear()
        return any(
            (has_changed, offer.taken, offer.terms, offer.busy, offer.observations, offer.silent, offer.pokes)
        )

    def poke(self, worker: str, order: Order) -> None:
        if order.job in self._jobs:
            self._change(order.job).pokes.append((worker, order))
