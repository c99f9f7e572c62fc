"""All that a scheduler knows, and the steps that keep its tables in agreement. It makes no choices."""

import math

import numpy as np

from clippool.model.draws import Runner, Stage
from clippool.model.index import Index
from clippool.scheduler.accounts import Accounts
from clippool.scheduler.columns import Array, Shortlist, where
from clippool.scheduler.drains import Drains
from clippool.scheduler.eligibility import Eligibility
from clippool.scheduler.interface import TURN_S
from clippool.scheduler.journal import Journal
from clippool.scheduler.lots import Lots, tag_of
from clippool.scheduler.overdue import Overdue
from clippool.scheduler.record_list import RecordList
from clippool.scheduler.stretch import Stretch
from clippool.scheduler.strikes import Strikes
from clippool.scheduler.tables import (
    LISTED,
    NO_LIMIT,
    NO_SEAT,
    OPEN,
    UNREAD,
    Decks,
    DrawTable,
    FamilyTable,
    Groups,
    JobTable,
    LimitTable,
    Moments,
    Names,
    Piles,
    Reserved,
    RunTable,
    Seats,
    Shards,
    WorkerTable,
)
from clippool.wire.fleet import Do
from clippool.wire.work import WorkerInfo


class State:
    def __init__(self, leader_id: int, now: float, seed: int) -> None:
        self.leader_id, self.random = leader_id, np.random.default_rng(seed)
        self.draws, self.jobs, self.workers = DrawTable(), JobTable(), WorkerTable()
        self.families, self.limits, self.began_at = FamilyTable(), LimitTable(), now
        self.seats, self.decks, self.names = Seats(), Decks(), Names()
        self.groups, self.moments, self.shards = Groups(), Moments(), Shards()
        self.runs, self.reserved = RunTable(), Reserved()
        self.has_shard_workers = False  # or has ever had
        self.has_split_jobs = self.has_affinities = self.has_preempting_jobs = False  # likewise
        self.piles, self.lots = Piles(), Lots()
        self.load_s = self.draw_s = 0.0  # the means of the latest loads, and of draws that followed them
        self.loads = self.warm_draws = 0  # how many those are
        self.overdue = Overdue(self.groups)
        self.by_job = self.decks, self.names, self.groups, self.moments, self.shards, self.piles, self.lots
        self.eligibility = Eligibility(self.jobs, self.workers)
        self.journal = Journal(self.draws, self.jobs, self.workers, leader_id)
        self.strikes, self.accounts = Strikes(), Accounts()
        self.job_rows = Index()  # by token
        self.worker_rows = Index()  # by key
        self.link_rows: dict[int, int] = {}  # the workers whose sessions go on
        self.unread: dict[
            int, list[str]
        ] = {}  # by token: the ids that workers give the job, which may differ
        self.retells: dict[int, tuple[int, bytes]] = {}  # by link: a session to refuse, and why
        self.drains = Drains(self.workers)
        # By name and team, of workers whose rows are freed: when each was last heard, and if it left.
        self.departed: dict[tuple[str, str | None], tuple[WorkerInfo, float, bool]] = {}
        self.records = RecordList()
        self.replayed: dict[int, list[tuple[int, int, bytes]]] = {}  # by job: worker, rollout and scores
        self.waivers = Shortlist()  # as `seeding` packs them
        self.adds, self.briefs_paid_until = 0, -math.inf
        self.reloads_sought_at = -math.inf
        self.has_only_loads = False  # some grant may be busy that only loads. See `loads`
        self.must_match = False  # some claimed or listed draws may have become decidable

        self.listened_s = 0.0  # the time in which this leader could have heard a worker
        self.heard_at = -math.inf  # any worker
        self.returned_s = 0.0  # `listened_s` when a worker last came back with an earlier leader's draws
        self.lag_s = 0.0  # how late the latest frames were read
        self.stretch = Stretch(now)
        self.turn_s = TURN_S  # the usual gap between turns, while frames keep coming
        self.ends = self.exposure_s = 0.0  # as a worker's, for the fleet
        self.longest_s = 0.0  # the greatest age that a draw has lately had
        self.ended_shards = 0.0  # what the latest scores add up to

    def job_row(self, token: int) -> int:
        if not (job := self.job_rows.get(token, 0)):
            job = self.job_rows[token] = self.jobs.add(1).item()
            self.jobs.stage[job], self.jobs.token[job] = UNREAD, token
            for arena in self.by_job:
                arena.fit(self.jobs.capacity)
        return job

    def jobs_of(self, tokens: Array) -> Array:
        return self.job_rows.rows_of(tokens, self.jobs.token)

    def worker_row(self, key: int, runner: Runner, now: float) -> int:
        if not (worker := self.worker_rows.get(key, 0)):
            workers = self.workers
            worker = self.worker_rows[key] = workers.add(1).item()
            workers.key[worker], workers.joined_at[worker] = key, now
            workers.listened_s[worker], workers.tag[worker] = self.listened_s, tag_of(runner.name)
            self.journal.runners[key], workers.runs_shards[worker] = runner, runner.runs_shards
            self.has_shard_workers |= runner.runs_shards
            self.seats.fit(workers.capacity)
        return worker

    def hang_up(self, worker: int) -> None:
        """End its session. Its next frame is told to begin another."""
        if self.workers.is_linked[worker]:
            del self.link_rows[self.workers.link.item(worker)]
            self.workers.is_linked[worker] = self.workers.is_unanswered[worker] = False

    def seated(self, workers: Array) -> Array:
        """The draws in these workers' seats."""
        rows: Array = self.seats.draw[self.seats.rows_of(workers)]
        return rows.compress(rows > 0)

    def unsent(self) -> Array:
        """The grants that await their saving."""
        rows = self.draws.owing.peek()
        return rows.compress(self.draws.owed.take(rows) == Do.GRANT.value)

    def in_phase(self, phase: int) -> Array:
        return where(self.draws.phase == phase)

    def group_rows(self, rows: Array) -> Array:
        """In `groups`, of these draws."""
        found: Array = self.groups.first.take(self.draws.job.take(rows)) + self.draws.group.take(rows)
        return found

    def lots_of(self, job: Array, group: Array) -> Array:
        found: Array = self.lots.first.take(job)
        return (
            found + self.groups.lot.take(self.groups.first.take(job) + group)
            if self.has_split_jobs
            else found
        )

    def lot_rows(self, rows: Array) -> Array:
        """In `lots`, of these draws."""
        return self.lots_of(self.draws.job.take(rows), self.draws.group.take(rows))

    def supply(self, rows: Array, change: int) -> None:
        """The workers of these draws now supply their rollouts, or no longer do."""
        if len(rows):
            self.lots.add(self.lot_rows(rows), self.workers.tag.take(self.draws.worker.take(rows)), change)

    def grant(self, rows: Array, workers: Array, now: float) -> None:
        draws = self.draws
        draws.phase[rows], draws.at[rows] = OPEN, now
        draws.session[rows] = self.workers.session.take(workers)
        draws.generation[rows] = self.jobs.generation.take(draws.job.take(rows))
        draws.rerun[rows], draws.loser[rows] = draws.draw.take(rows) + 1, 0
        draws.owe(rows, Do.GRANT)
        draws.aged.add(rows)
        self.occupy(rows, workers)
        self.supply(rows.compress(draws.family.take(rows) == 0), 1)
        self.journal.write(rows, Stage.GRANTED)
        self.use_permits(rows)

    def use_permits(self, rows: Array, times: int = 1) -> None:
        """These draws have been granted. See `limits`."""
        if self.limits.count:
            job = self.draws.job.take(rows)
            rollouts = np.maximum(self.jobs.block_size.take(job), 1)[:, None]
            np.subtract.at(self.limits.permits, self.jobs.limits[job], times * rollouts)

    def occupy(self, rows: Array, workers: Array) -> None:
        """These draws become busy, on these workers."""
        self.draws.worker[rows], self.draws.is_busy[rows] = workers, True
        if self.runs.count:
            run = self.draws.run.take(rows)
            np.add.at(self.runs.open, run.compress(run), 1)
        self._count_busy(rows, 1)

    def vacate(self, rows: Array) -> None:
        """These draws are no longer busy, if they were."""
        if len(rows := rows.compress(self.draws.is_busy.take(rows))):
            self.draws.is_busy[rows] = False
            self._count_busy(rows, -1)

    def _count_busy(self, rows: Array, change: int) -> None:
        """A run counts as one, in place of its members."""
        if self.runs.count:
            rows = rows.compress(self.draws.run.take(rows) == 0)
        np.add.at(self.workers.busy, self.draws.worker[rows], change)
        np.add.at(self.jobs.busy, self.draws.job[rows], change)

    def hold_slots(self, runs: Array, workers: Array) -> None:
        self.runs.worker[runs], self.runs.wanted[runs] = workers, NO_LIMIT
        np.add.at(self.workers.busy, workers, 1)
        np.add.at(self.jobs.busy, self.runs.job[runs], 1)

    def free_slots(self, runs: Array) -> None:
        np.subtract.at(self.workers.busy, self.runs.worker[runs], 1)
        np.subtract.at(self.jobs.busy, self.runs.job[runs], 1)
        self.runs.worker[runs] = self.runs.wanted[runs] = 0

    def enlist(self, rows: Array, runs: Array) -> None:
        """These open draws become members of these runs, or of none."""
        rows, runs = rows.compress(runs), runs.compress(runs)
        self._count_busy(rows.compress(self.draws.is_busy.take(rows)), -1)
        self.draws.run[rows], self.runs.wanted[runs] = runs, NO_LIMIT
        np.add.at(self.runs.open, runs, 1)

    def discharge(self, rows: Array) -> None:
        """These draws leave their runs. One that still cleans up counts by itself."""
        draws = self.draws
        if self.runs.count and len(rows := rows.compress(draws.run.take(rows))):
            phase = draws.phase.take(rows)
            np.subtract.at(
                self.runs.open, draws.run.take(rows).compress((phase == OPEN) | (phase == LISTED)), 1
            )
            draws.run[rows] = 0
            self._count_busy(rows.compress(draws.is_busy.take(rows)), 1)

    def disband(self, heads: Array) -> Array:
        """Ends any queued runs that these stand for, and returns their other draws."""
        draws, reserved = self.draws, self.reserved
        heads = heads.compress(draws.run.take(heads))
        rows = reserved.draw.take(reserved.rows_of(own := draws.run.take(heads)))
        draws.loser[rows] = draws.loser.take(heads).repeat(reserved.size.take(own))
        draws.run[heads] = draws.run[rows] = reserved.size[own] = 0
        self.runs.free(own)
        return rows

    def unseat(self, rows: Array) -> None:
        rows = rows[self.draws.seat[rows] != NO_SEAT]
        self.seats.draw[self.seats.first[self.draws.worker[rows]] + self.draws.seat[rows]] = 0
        self.draws.seat[rows] = NO_SEAT

    def drop(self, rows: Array) -> None:
        if len(rows):
            self.vacate(rows)
            self.unseat(rows)
            self.discharge(rows)
            self.draws.free(rows)

    def take_waivers(self, job: int) -> Array:
        keys = self.waivers.take()
        self.waivers.add(keys[keys >> 42 != job])
        return keys[keys >> 42 == job]

    def clear_job(self, job: int) -> None:
        """Give back the ranges of a job that is no longer active."""
        for arena in self.by_job:
            arena.size[job] = 0
        if self.runs.count and len(own := where(self.runs.job == job)):
            self.discharge(where(self.draws.job == job))
            self.free_slots(own.compress(self.runs.worker.take(own)))
            self.reserved.size[own] = 0
            self.runs.free(own)
        self.jobs.left[job] = self.jobs.undealt[job] = self.jobs.kept_back[job] = 0
        self.jobs.is_split[job] = False
        self.jobs.packs[job] = self.jobs.looks[job] = None
        if self.jobs.is_seeded[job]:
            self.take_waivers(job)
        if self.families.count and len(own := where(self.families.job == job)):
            self.draws.family[self.draws.job == job] = 0
            self.families.free(own)
