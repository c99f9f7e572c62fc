"""What a host tells the matcher of its jobs. It sends only changes, so waiting jobs cost nothing."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.letters import CALL_S, Granted, Offer, Offers, Post, Supply, Terms
from clippool.scheduler.messages import Busy, ScoredBlock, Silent

EMPTY_S = 1.0  # a host writes this often even with no change, so that the matcher notices a lost letter
MAX_ENTRIES = 2_000  # about so many jobs and workers in one letter
JUDGE_S = CALL_S / 4  # the longest that a job's last report waits for its workers to be judged


@dataclass(slots=True)
class _Offered:
    job: TaskJob
    terms: Terms | None = None  # as last sent
    supply: Supply | None = None
    busy: Counter[str] = field(default_factory=Counter)


def terms_of(job: TaskJob) -> Terms:
    spec = job.spec
    return Terms(
        job.invited,
        spec.priority,
        spec.shards,
        job.accepted_ms,
        tuple(job.judged),
        tuple(sorted({*(spec.limits or ())})),
    )


class Offering:
    def __init__(self, post: Post, first_number: int) -> None:
        self.taken: list[int] = []
        self.granted: list[Granted] = []
        self._post = post
        self._jobs: dict[str, _Offered] = {}
        self._changes: dict[str, Offer] = {}
        self._unjudged: dict[
            str, tuple[float, float]
        ] = {}  # by job: the number of its last block, and a time
        self._number = self._first_number = first_number
        self._sent_at = -math.inf

    def start_again(self) -> None:
        """The matcher is new, or has missed a letter."""
        self._first_number, self._sent_at = self._number, -math.inf
        for id, offered in self._jobs.items():
            offered.terms = offered.supply = None
            self._change(id).busy = dict(offered.busy)

    def resync(self, number: int) -> None:
        if number >= self._first_number:
            self.start_again()

    def _change(self, job: str) -> Offer:
        return self._changes.get(job) or self._changes.setdefault(job, Offer(job, None))

    def add(self, job: TaskJob) -> None:
        self._jobs[job.id], offer = _Offered(job), self._change(job.id)
        offer.busy, offer.is_new = {}, True

    def remove(self, job: str, *, is_closed: bool) -> None:
        self._jobs.pop(job, None)
        self._unjudged.pop(job, None)
        self._change(job).is_closed = is_closed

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
                    offer.pokes.append(worker)
            elif isinstance(message, Silent):
                offer.silent.append(message._replace(heard_at=message.heard_at - now))
            else:
                offer.evidence.append(message)
                if isinstance(message, ScoredBlock):
                    self._unjudged[job.id] = math.inf, now + JUDGE_S
        job.mail.clear()

    def awaits_verdicts(self, job: str, now: float) -> bool:
        return job in self._unjudged and now < self._unjudged[job][1]

    def judged(self, number: int) -> list[str]:
        """Returns the jobs that wait no more."""
        jobs = [job for job, (last, _) in self._unjudged.items() if last <= number]
        for job in jobs:
            del self._unjudged[job]
        return jobs

    def flush(self, supply_of: Callable[[TaskJob, float], Supply], has_quiet: bool, now: float) -> None:
        offers, entries, awaits_verdicts = [], 0, False
        while self._changes and entries < MAX_ENTRIES:
            offer = self._changes.pop(next(iter(self._changes)))
            if (offered := self._jobs.get(offer.job)) and not self._fill(
                offer, offered, supply_of(offered.job, now), now
            ):
                continue
            offers.append(offer)
            entries += 4 + len(offer.busy)
            if (unjudged := self._unjudged.get(offer.job)) and unjudged[0] == math.inf:
                self._unjudged[offer.job], awaits_verdicts = (self._number, unjudged[1]), True
        if not (offers or self.taken or self.granted or now - self._sent_at >= EMPTY_S):
            return
        is_first, is_complete = self._number == self._first_number, not self._changes
        letter = Offers(self._number, is_first, offers, [], [], is_complete, awaits_verdicts, has_quiet)
        if is_complete:
            letter.taken, letter.granted, self.taken, self.granted = self.taken, self.granted, [], []
        self._number, self._sent_at = self._number + 1, now
        self._post.send(self._post.matcher(), letter)

    def _fill(self, offer: Offer, offered: _Offered, supply: Supply, now: float) -> bool:
        """Returns whether the offer has any news."""
        job, has_changed = offered.job, supply != offered.supply
        if not offered.terms or offered.terms.invited != job.invited:
            offer.terms = offered.terms = terms_of(job)
        offer.supply = offered.supply = supply
        offer.hold_s, offer.is_closed = job.hold_until - now, False
        if offer.pokes:
            offer.pokes = list(dict.fromkeys(offer.pokes))
        return bool(has_changed or offer.terms or offer.busy or offer.evidence or offer.silent or offer.pokes)

    def poke(self, job: str, worker: str) -> None:
        if job in self._jobs:
            self._change(job).pokes.append(worker)
