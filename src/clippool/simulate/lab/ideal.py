"""The ideal schedule, which also says when the lab's jobs arrive.

It has no delays, and uses only sound machines, each for as long as it lives. It cannot see ahead: it starts
rollouts without knowing their lengths, and loses draws when the fleet does, which it starts again at once.
It serves jobs in the scheduler's order, or a batch's one after another, and gives up the overdue draws that a
job can spare.

A job arrives whenever this schedule has too few open, or is about to run out of work. So the arrivals are
fixed before the run, and do not slow down when the service does.
"""

import heapq
import itertools
import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

import numpy as np

from clippool.simulate.lab.draws import DRAW, INTERRUPTED, SCORED, STOPPED, Draws, by_job, joined
from clippool.simulate.lab.machines import Machine, machines_of
from clippool.simulate.lab.shape import SMALLEST_JOB, TEAMS, Batch, Lab
from clippool.simulate.lab.tasks import WORLDS, Tasks, overdue_after_s

TICKS = 50  # in a mean rollout. A slot is filled at the tick nearest to its draw's end, so no time is lost
SHARD_SIZES, MOST_SHARDS = (1, 4, 10, 20), 50_000
SPARE_JOBS = 1.03  # so that as many stay open for a service that ends some of them sooner
LEAST_QUEUE = 0.25  # rollouts that wait, for each slot
SMALL_TURNS, SMALLER, WAITING_TURNS = 0.5, 4, 0.1  # shares of a team's slots that skip its oldest job
MAX_SHIFT = 0.25  # standard errors by which the draws that a job gives up could move it


class Planned(NamedTuple):
    """One job. `ends_at` is in the ideal schedule."""

    number: int
    team: int
    seed: int
    shards: int
    rollouts: int  # of each shard
    arrives_at: float = 0
    ends_at: float = 0

    @property
    def size(self) -> int:
        return self.shards * self.rollouts


def plan_of(lab: Lab) -> Iterator[tuple[Planned, Draws]]:
    return ideal_schedule(lab, machines_of(lab), _batch_jobs(lab, lab.batch) if lab.batch else jobs_of(lab))


def _batch_jobs(lab: Lab, batch: Batch) -> Iterator[Planned]:
    chance = Random(f"{lab.seed}/jobs")
    return (
        Planned(number, 0, chance.getrandbits(62), batch.shards, batch.rollouts)
        for number in range(batch.jobs)
    )


def jobs_of(lab: Lab) -> Iterator[Planned]:
    """Without end. Each run of `open_jobs` has every rank of Zipf's law once, in a random order."""
    chance, numbers = Random(f"{lab.seed}/jobs"), itertools.count()
    power = math.log(lab.largest_job / SMALLEST_JOB) / math.log(lab.open_jobs)
    while True:
        for rank in chance.sample(range(1, lab.open_jobs + 1), lab.open_jobs):
            size, number = round(lab.largest_job / rank**power), next(numbers)
            rollouts = chance.choice([each for each in SHARD_SIZES if size <= each * MOST_SHARDS])
            seed = 2 * chance.getrandbits(61) + number % 2
            yield Planned(number, chance.randrange(TEAMS), seed, size // rollouts, rollouts)


@dataclass(eq=False)
class _Waiting:
    job: Planned
    left: int
    draws: list[Draws] = field(default_factory=list)


class _Queue:
    """The jobs that have rollouts to start. Teams get equal shares of the free slots."""

    def __init__(self, is_in_order: bool) -> None:
        self._is_in_order = is_in_order
        self.jobs: dict[int, _Waiting] = {}
        self.rollouts = 0
        self._by_age: list[list[_Waiting]] = [[] for _ in range(TEAMS)]
        self._turns = deque(self._by_age)
        self._round = 0

    def add(self, job: Planned) -> None:
        self.jobs[job.number] = waiting = _Waiting(job, job.size)
        self._by_age[job.team].append(waiting)
        self.rollouts += job.size

    def deal(self, free: int) -> Iterator[tuple[Planned, range]]:
        self._round += 1
        rest = max(self.rollouts - free, 0)
        while self.rollouts > rest:
            self._turns.rotate()
            teams = [jobs for jobs in self._turns if jobs]
            share = math.ceil((self.rollouts - rest) / len(teams))
            for jobs in teams:
                for waiting, wanted in self._split(jobs, share):
                    if count := min(wanted, waiting.left, self.rollouts - rest):
                        waiting.left -= count
                        self.rollouts -= count
                        if not waiting.left:
                            jobs.remove(waiting)
                        yield waiting.job, range(waiting.left, waiting.left + count)

    def _split(self, jobs: list[_Waiting], slots: int) -> list[tuple[_Waiting, int]]:
        if self._is_in_order:
            return [(jobs[0], slots)]
        oldest, smallest = jobs[0], min(jobs, key=lambda each: each.job.shards)
        small = round(SMALL_TURNS * slots) if SMALLER * smallest.job.shards <= oldest.job.shards else 0
        in_turn = round(WAITING_TURNS * slots)
        return [
            (oldest, slots - small - in_turn),
            (smallest, small),
            (jobs[self._round % len(jobs)], in_turn),
        ]


class _Fleet:
    """The sound slots at each tick, and what becomes of the draws that start on them."""

    def __init__(self, lab: Lab, machines: Iterable[Machine]) -> None:
        self.tick_s, self._rollout_s, self._world = lab.rollout_s / TICKS, lab.rollout_s, lab.world
        self._random = np.random.default_rng(lab.seed)
        last = round(lab.horizon_s / self.tick_s)
        changes, lost = np.zeros((2, last + 1))
        for machine in machines:
            for life in machine.lives:
                if machine.slowness == 1 and life.starts_at < machine.breaks_at:
                    ends_at = min(life.dies_at, machine.breaks_at)
                    start, end = (round(min(at / self.tick_s, last)) for at in (life.starts_at, ends_at))
                    changes[start] += machine.slots
                    changes[end] -= machine.slots
                    lost[end] += machine.slots * (ends_at == life.dies_at)
        self._slots, lost = changes.cumsum()[:-1], lost[:-1]
        survives = 1 - lost / np.maximum(np.r_[0, self._slots[:-1]], 1)
        self._hazard = -np.log(survives.clip(1e-12)).cumsum()  # summed up to each tick

    def slots_at(self, tick: int) -> int:
        return int(self._slots.take(tick, mode="clip"))

    def run(self, dealt: list[tuple[Planned, range]], tick: int) -> Draws:
        """Every draw of these rollouts, up to the one of each that scores."""
        about = np.array([(job.number, job.seed, job.rollouts) for job, _ in dealt], np.uint64)
        jobs, seeds, sizes = about.repeat([len(places) for _, places in dealt], axis=0).T
        places = np.concatenate([np.arange(each.start, each.stop, dtype=np.uint64) for _, each in dealt])
        draws, ticks, rounds = np.zeros(len(jobs), DRAW), np.full(len(jobs), tick), []
        draws["job"], draws["shard"], draws["rollout"] = jobs, places // sizes, places % sizes
        while count := len(draws):
            chances = self._random.random(count), self._random.standard_normal(count)
            scores, lengths = Tasks.of(seeds, self._world).draw(draws["shard"].astype(np.uint64), *chances)
            fatal = self._hazard.take(ticks, mode="clip") + self._random.exponential(size=count)
            dies = np.searchsorted(self._hazard, fatal, side="right")
            is_lost = (dies < ticks + lengths * TICKS) & (dies < len(self._hazard))
            draws["true_score"] = draws["score"] = scores
            draws["starts_at"] = ticks * self.tick_s
            draws["seconds"] = np.where(is_lost, (dies - ticks) * self.tick_s, lengths * self._rollout_s)
            draws["ends_at"] = draws["starts_at"] + draws["seconds"]
            draws["fate"] = np.where(is_lost, INTERRUPTED, SCORED)
            rounds.append(draws)
            draws, seeds, ticks = draws[is_lost], seeds[is_lost], dies[is_lost]
        return joined(rounds)


def ideal_schedule(
    lab: Lab, machines: Iterable[Machine], jobs: Iterator[Planned]
) -> Iterator[tuple[Planned, Draws]]:
    """Each job that arrives before the hold ends, with its times and its draws, once all have started."""
    fleet, queue = _Fleet(lab, machines), _Queue(bool(lab.batch))
    ends: list[float] = []  # a heap, of the open jobs that have left the queue
    freed, running = np.zeros(1, np.int64), 0  # `freed` counts the slots that come free at each later tick
    for tick in itertools.count():
        now, slots = tick * fleet.tick_s, fleet.slots_at(tick)
        running, freed = running - int(freed[:1].sum()), freed[1:]
        while ends and ends[0] <= now + fleet.tick_s:
            heapq.heappop(ends)
        wanted = SPARE_JOBS * lab.open_jobs * min((tick + 1) / TICKS, 1)
        if lab.batch:
            wanted = math.inf if now >= lab.hold[0] else -math.inf
        least = 0 if lab.batch else LEAST_QUEUE * slots
        while now < lab.hold[1] and (len(queue.jobs) + len(ends) < wanted or queue.rollouts < least):
            if not (job := next(jobs, None)):
                break
            queue.add(job._replace(arrives_at=now))
        if now >= lab.hold[1] and not queue.jobs:
            return
        if not (dealt := list(queue.deal(slots - running))):
            continue
        draws = fleet.run(dealt, tick)
        after = np.rint(draws["ends_at"][draws["fate"] == SCORED] / fleet.tick_s).astype(int) - tick
        later = np.bincount(after.clip(1) - 1, minlength=len(freed))
        later[: len(freed)] += freed
        running, freed = running + len(after), later
        for number, own in by_job(draws).items():
            (waiting := queue.jobs[number]).draws.append(own.copy())
            if not waiting.left:
                own = joined(queue.jobs.pop(number).draws)
                heapq.heappush(ends, ends_at := _close(own, WORLDS[lab.world].is_cost))
                yield waiting.job._replace(ends_at=ends_at), own


def _close(draws: Draws, has_no_range: bool) -> float:
    """When a job with these draws ends. The ones that it gives up are marked as stopped then."""
    last = draws[draws["fate"] == SCORED]
    spared = 0 if has_no_range else int(MAX_SHIFT * last["score"].std() * math.sqrt(len(last)))
    ends_at, earliest = math.inf, np.sort(last["ends_at"])[-1 - spared]
    while True:  # a draw that is given up has not finished, which lowers the age at which others are overdue
        overdue_at = last["starts_at"] + overdue_after_s(last["seconds"][last["ends_at"] <= ends_at])
        if (sooner := float(max(np.minimum(last["ends_at"], overdue_at).max(), earliest))) >= ends_at:
            break
        ends_at = sooner
    is_given_up = draws["ends_at"] > ends_at
    draws["fate"][is_given_up], draws["ends_at"][is_given_up] = STOPPED, ends_at
    return ends_at
