"""Checks a record against what is promised of jobs with a task. Each check yields what breaks its promise."""

import math
import statistics
from collections import Counter, defaultdict

from clippool.model.censoring import MIN_AGE_S
from clippool.scheduler.trials import FIRST_TRIAL

AGE_SLACK_S = 1.0  # a worker starts a run's clock a little before the function logs its start


def _key(row):
    return row["shard"], row["rollout"]


def _scored(reading):
    return {_key(row): row for row in reading.rollouts if row["scores"] is not None}


class History:
    """One job's readings, and the runs of that job and of those that it resumes."""

    def __init__(self, record, job):
        self.job, self.workers, self.line = job, record.workers, [job]
        while earlier := self.line[0].spec.get("from_job"):
            self.line.insert(0, record.jobs[earlier])
        ids = [one.id for one in self.line]
        self.runs = [run for run in record.runs if run.job in ids]
        self.by_rollout = defaultdict(list)  # in the order of their grants, with no trials
        for run in sorted(self.runs, key=lambda run: (ids.index(run.job), run.attempt)):
            if run.attempt < FIRST_TRIAL:
                self.by_rollout[run.shard, run.rollout].append(run)
        self.last = job.readings[-1]
        self.counted = _scored(self.last)

    def is_banned(self, worker):
        return self.workers[worker].banned_at is not None

    def losses(self):
        """Each counted rollout's lost draws, with their workers."""
        for key, row in self.counted.items():
            for lost in row.get("lost", ()):
                yield key, lost, lost.get("lost_by", [None])[0]


def every_job_ends(history):
    job, status = history.job, history.last.status
    if not (
        status == "final" or job.spec["deadline_s"] < 60 or (status == "cancelled" and job.was_cancelled)
    ):
        yield status


def too_little_coverage_is_incomplete(history):
    spec, status, result = history.job.spec, history.last.status, history.last.result or {}
    is_enough = len(history.counted) >= spec["min_coverage"] * spec["shards"] * spec["rollouts_per_shard"]
    if status in ("final", "incomplete") and (status == "final") != is_enough:
        yield f"{status} with {len(history.counted)} rollouts"
    if (result.get("estimate") is not None) != (status == "final"):
        yield f"{status} with the estimate {result.get('estimate')}"


def a_result_reads_the_same_for_good(history):
    first = None
    for reading in history.job.readings:
        first = first or (reading if reading.result else None)
        if first and (reading.status, reading.result, reading.rollouts) != (
            first.status,
            first.result,
            first.rollouts,
        ):
            yield f"{reading.node} differs from {first.node}"


def each_rollout_counts_once(history):
    for reading in history.job.readings:
        if len({_key(row) for row in reading.rollouts}) < len(reading.rollouts):
            yield f"{reading.node} lists a rollout twice"
    if history.last.status == "final":
        result, by_shard = history.last.result, defaultdict(list)
        for (shard, _), row in history.counted.items():
            by_shard[shard].append(row["scores"])
        mean = statistics.fmean(map(statistics.fmean, by_shard.values()))
        if result["rollouts"] != len(history.counted) or not math.isclose(result["plain_mean"], mean):
            yield f"{len(history.counted)} rollouts with the mean {mean} make {result}"


def each_score_is_its_runs(history):
    for reading in history.job.readings:
        for key, row in _scored(reading).items():
            given = [(run.uri, run.score, run.worker) for run in history.by_rollout[key]]
            if (row.get("uri"), row["scores"], row["worker"]) not in given:
                yield f"{row} is none of {given}"


def a_saved_score_is_kept(history):
    for reading in (reading for job in history.line for reading in job.readings):
        for key, row in _scored(reading).items():
            if not history.is_banned(row["worker"]) and history.counted.get(key, {}).get("uri") != row["uri"]:
                yield f"{row} became {history.counted.get(key)}"


def the_first_run_counts_or_is_listed(history):
    """So is each later one, up to the one that counts."""
    for key, row in history.counted.items():
        unlisted = Counter()
        for run in history.by_rollout[key]:
            if run.uri == row["uri"]:
                break
            unlisted[run.worker] += not history.is_banned(run.worker)
        if unlisted - Counter(lost.get("lost_by", [None])[0] for lost in row.get("lost", ())):
            yield f"{row} after {history.by_rollout[key]}"


def no_age_is_greater_than_its_run(history):
    """A grant that never began may be listed at the least age."""
    for key, lost, worker in history.losses():
        lengths_s = [
            (run.end or history.workers[worker].killed_at or math.inf) - run.start
            for run in history.by_rollout[key]
            if run.worker == worker
        ]
        if lost["age_s"] > max(lengths_s, default=MIN_AGE_S) + AGE_SLACK_S:
            yield f"{lost} for runs of {lengths_s} s"


def a_living_worker_loses_nothing(history):
    """A job that closes stops its runs, so only a job that resumes none is judged."""
    for _, lost, worker in history.losses() if len(history.line) == 1 else ():
        is_given_up = lost["cause"] in ("preempted", "crashed", "unaccounted")
        if is_given_up and not (history.workers[worker].is_harmed or history.is_banned(worker)):
            yield lost


def a_banned_worker_does_not_count(history):
    for row in history.counted.values():
        if history.job.id in history.workers[row["worker"]].shut_out_of:
            yield row


def a_teams_worker_runs_only_its_jobs(history):
    for run in history.runs:
        if history.workers[run.worker].team not in (None, history.job.team):
            yield run


PROMISES = (
    every_job_ends,
    too_little_coverage_is_incomplete,
    a_result_reads_the_same_for_good,
    each_rollout_counts_once,
    each_score_is_its_runs,
    a_saved_score_is_kept,
    the_first_run_counts_or_is_listed,
    no_age_is_greater_than_its_run,
    a_living_worker_loses_nothing,
    a_banned_worker_does_not_count,
    a_teams_worker_runs_only_its_jobs,
)


def broken(record):
    """The first breach of each promise that is broken, by its name."""
    found = {}
    for job in record.jobs.values():
        history = History(record, job)
        for promise in PROMISES:
            for breach in promise(history):
                found.setdefault(promise.__name__, f"{job.id}: {breach}")
    return found
