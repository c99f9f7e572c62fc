"""Saves a live run's rollouts: that each has started, and then its scores."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from clippool.client import Client, Reporter
from clippool.client.api.wanted import Batch
from clippool.client.errors import Undelivered, body_of
from clippool.formats.readers.inspect_scores import Scores
from clippool.inspect.plan import Plan
from clippool.inspect.usage import Tab
from clippool.model.errors import Invalid, NotFound
from clippool.model.job import Job
from clippool.model.provenance import RETRIED, LostDraw
from clippool.model.report import Receipt, Refusal
from clippool.model.shardset import ShardSet

Place = tuple[int, int]  # a shard, and a rollout of it
SIZES_AT_ONCE = 1000


class Outcome(NamedTuple):
    scores: Scores
    lost: tuple[LostDraw, ...] = ()
    uri: str = ""
    seconds: float | None = None
    worker: str = ""  # if an earlier run saved it


def is_enough(coverage: float, needed: float) -> bool:
    return coverage + 1e-12 >= needed


class Saver:
    """A saved rollout never runs again, since a score that is absent on purpose may depend on the outcome.

    So one that lacks a score through a fault is *held*. The next run takes it, unless the job can do without.
    """

    def __init__(self, plan: Plan, client: Client, job: Job, reporter: Reporter) -> None:
        self._plan, self._client, self._reporter = plan, client, reporter
        self.job, self._handle = job, client.job(job.id)
        self.tab = Tab(self._handle)
        self.takes_singles = self._takes_lost = True
        try:
            self._handle.wanted_rollouts([])
        except Invalid:  # the job is too large, or an earlier release accepted it
            self.takes_singles = False
        except NotFound:  # the cluster still runs one
            self.takes_singles = self._takes_lost = False
        self._failed_before = job.progress.ever_failed if job.progress else ShardSet()
        self._generation = -1
        self._sized: set[int] = set()  # the shards whose sizes the job was told in this generation
        self._saved: dict[int, dict[int, Outcome]] = {}  # by shard and rollout
        self._held: dict[int, dict[int, Outcome]] = {}
        self.lost: dict[Place, tuple[LostDraw, ...]] = {}  # before this run
        self.errors: list[Undelivered] = []

    def wanted(self, batch: Batch) -> list[Place]:
        is_new, self._generation = batch.generation != self._generation, batch.generation
        if self.takes_singles and is_new:
            self._read_saved()
            self._sized = set()
            self._tell_sizes(self._saved)
        for shard in batch:  # a redo hands it out again
            self._held.pop(shard, None)
            if not self.takes_singles:
                self._saved.pop(shard, None)
            self._complete(shard)  # an earlier run may have been killed just before it did
        places = ((shard, rollout) for shard in batch for rollout in range(self._plan.size(shard)))
        if not self.takes_singles:
            return list(places)
        return list(filter(set(self._handle.wanted_rollouts(batch)).__contains__, places))

    def _read_saved(self) -> None:
        table = self._handle.rollouts()
        self._saved, self.lost = {}, table.lost
        for one in table:
            given = one.scores if isinstance(one.scores, dict) else {}
            scores = {name: score for name, score in given.items() if score is not None}
            self._saved.setdefault(one.shard, {})[one.rollout] = Outcome(scores, one.lost, worker=one.worker)

    def start(self, place: Place, earlier: tuple[LostDraw, ...]) -> bool:
        """Record the coming draw as lost, until its scores say otherwise. False if the job has no use for it.

        This blocks until the record is saved, so whoever resumes the job knows of every draw that started.
        """
        self.tab.tell(may_wait=True)
        if not self.takes_singles:
            return True
        self._tell_sizes([place[0]])
        refused = self._post_pending({place: (*earlier, LostDraw(place[1], "retried"))})
        if refused and refused[0].code not in ("closed", "void"):
            raise Invalid(refused[0].detail)
        return not refused

    def _tell_sizes(self, shards: Iterable[int]) -> None:
        """Name each one's last rollout, or an uneven job takes a half-done shard for a small one.

        A job from before 0.15 refuses that, and one that has closed has no use for it.
        """
        new = [] if self.job.spec.planned_rollouts else [at for at in shards if at not in self._sized]
        for at in range(0, len(new), SIZES_AT_ONCE):
            self._post_pending({(one, self._plan.size(one) - 1): () for one in new[at : at + SIZES_AT_ONCE]})
        self._sized.update(new)

    def _post_pending(self, lost: dict[Place, tuple[LostDraw, ...]]) -> list[Refusal]:
        common = {"job": self.job.id, "generation": self._generation, "scores": None, "pending": True}
        rows = [common | {"shard": shard, "rollout": at, "lost": own} for (shard, at), own in lost.items()]
        answer = body_of(self._client.call("POST", "/v1/rollouts", msgspec.json.encode({"rollouts": rows})))
        return msgspec.json.decode(answer, type=Receipt).refused

    def hold(self, place: Place, outcome: Outcome) -> None:
        self._held.setdefault(place[0], {})[place[1]] = outcome

    def fail(self, shard: int, error: str) -> None:
        self._reporter.fail(self.job.id, shard, error)

    def save(self, place: Place, outcome: Outcome) -> None:
        (shard, rollout), (scores, lost, uri, seconds, _) = place, outcome
        if self.takes_singles:
            self._reporter.report_rollout(
                self.job.id, shard, rollout, scores or None, uri, seconds,
                attempt=len(lost), generation=self._generation, lost=lost,
            )  # fmt: skip
        self._saved.setdefault(shard, {})[rollout] = outcome
        self._complete(shard)

    def _complete(self, shard: int) -> None:
        if len(saved := self._saved.get(shard, {})) == (size := self._plan.size(shard)):
            del self._saved[shard]
            # The service cannot tell that a shard with fewer rollouts than the largest is complete.
            if not self.takes_singles or size != self.job.spec.most_rollouts:
                self._save_whole(shard, [saved[rollout] for rollout in range(size)])

    def _save_whole(self, shard: int, outcomes: list[Outcome]) -> None:
        lost = [draw for one in outcomes for draw in one.lost]
        if shard in self._failed_before and not self.takes_singles:
            lost = [RETRIED]
        scores = [dict.fromkeys(self._plan.rules.metrics) | one.scores for one in outcomes]
        told = lost if self._takes_lost else None
        others = sorted({one.worker for one in outcomes} - {""})
        self._reporter.report_scores(
            self.job.id, shard, scores, generation=self._generation, lost=told, others=others or None
        )

    def settle(self) -> None:
        """Wait for the answers, and save what is held if the shards that have run then have the coverage."""
        self._flush()
        if not self._held or not (progress := self._handle.status().progress):
            return
        spec, ended = self.job.spec, {}
        for shard, held in self._held.items():
            scores = [one.scores for one in (self._saved.get(shard, {}) | held).values()]
            if len(scores) == self._plan.size(shard) and any(scores) and shard not in progress.counted:
                # The job's coverage has its single rollouts already.
                ended[shard] = [one.scores for one in held.values()] if self.takes_singles else scores
        least = min(
            progress.metric_coverage.get(name, progress.coverage)
            + sum((name in one) / self._plan.size(shard) for shard in ended for one in ended[shard])
            / spec.shards
            for name in self._plan.rules.metrics
        )
        have_run = len(progress.counted) + len(
            {one.shard for one in progress.failures}.union(ended, progress.partial)
        )
        if is_enough(least, spec.min_coverage * have_run / spec.shards):
            for shard in ended:
                for rollout, outcome in self._held.pop(shard).items():
                    self.save((shard, rollout), outcome)
            self._flush()

    def _flush(self) -> None:
        """A job with a goal would wait for a refused rollout until its deadline, so its shard fails."""
        try:
            self._reporter.flush()
        except Undelivered as error:
            if error.unsent:
                raise
            for report in error.refused:
                if report.error is None:  # or else it is a failure already
                    self.fail(report.shard, report.detail)
            self.errors.append(error)
