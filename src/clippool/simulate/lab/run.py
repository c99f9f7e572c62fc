"""Runs one part of the lab against the cluster that the environment names, and judges a whole run."""

import asyncio
import contextlib
import math
import multiprocessing.connection
import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from clippool.client import Client
from clippool.model.errors import Conflict, NotFound, Unavailable
from clippool.node.admin import tokens as named_tokens
from clippool.node.admin.operations import operate
from clippool.node.local import HEALTHY_TIMEOUT_S, LocalCluster
from clippool.simulate.lab.audit import Audit, audit_jobs
from clippool.simulate.lab.draws import DRAW
from clippool.simulate.lab.ideal import Planned, plan_of
from clippool.simulate.lab.load import Strain
from clippool.simulate.lab.machines import machines_of
from clippool.simulate.lab.record import Record, Usage, read_records
from clippool.simulate.lab.sandboxes import run_sandboxes
from clippool.simulate.lab.shape import TEAMS, ZONES, Lab, zone_name
from clippool.simulate.lab.teams import Seen, run_teams
from clippool.simulate.lab.workers import run_workers
from clippool.simulate.meter import Meter
from clippool.simulate.processes import Child
from clippool.simulate.run import MAX_AUDITORS, START_DELAY_S, Placement, Tell, own_cluster

DRAWS_PER_PROCESS_S, FRAME_COST = 5_000, 3  # the first takes about a third of a core. The second is in draws
BEATS_PER_ROLLOUT, MOST_BEATS_A_SECOND = 10, 4
PATIENCE, LEAST_PATIENCE_S = 2, 120  # teams wait for this many times the ideal run, and this much more
LOOK_EVERY_S = 2
DRAWS_PER_AUDITOR = 100_000


def cluster_in_zones(
    nodes: int, reducers: int | None, cpus: str | None
) -> contextlib.AbstractContextManager[LocalCluster]:
    return own_cluster(nodes, reducers, cpus=cpus, zones=[zone_name(node % ZONES) for node in range(nodes)])


def add_teams(cluster: LocalCluster) -> list[str]:
    """A named token for each team."""

    async def add() -> list[str]:
        async with operate(cluster.config, lambda _: None, HEALTHY_TIMEOUT_S) as operator:
            roles = ["submit", "report", "read"]
            each = (named_tokens.add(operator.ledger, f"team{team}", roles) for team in range(TEAMS))
            return await asyncio.gather(*each)

    return asyncio.run(add())


def run_part(
    lab: Lab,
    where: Placement,
    cluster: LocalCluster | None,
    tokens: Sequence[str],
    folder: Path,
    tell: Tell,
    drain_s: float | None = None,
) -> None:
    """Leaves its logs and its `Record` in the folder. Jobs get `drain_s` after the hold in which to end."""
    jobs = sorted(job for job, _ in plan_of(lab))
    ideal_s = max(job.ends_at for job in jobs)
    ample_s = lab.horizon_s if lab.batch else PATIENCE * ideal_s
    gives_up_at = ample_s + LEAST_PATIENCE_S if drain_s is None else lab.hold[1] + drain_s
    tell(
        f"{len(jobs):,} jobs of {sum(job.size for job in jobs):,} rollouts. The hold is from {lab.hold[0]:g} "
        f"to {lab.hold[1]:g} s, and the ideal schedule ends at {ideal_s:.0f} s"
    )
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(token=token)) for token in tokens or (None,)]
        nodes, unclosed = len(clients[0].cluster().nodes), _Unclosed(lab, jobs, clients)
        if where.part == 0 and unclosed.status_of(jobs[0]):
            raise Conflict(f"this cluster has already run seed {lab.seed}: give another --seed")
        shares = _shares(lab, where)
        logs = [folder / f"part-{where.part}-{number}.draws" for number in range(len(shares))]
        play = run_workers if lab.senders == "workers" else run_sandboxes
        fleet = [_spawn(stack, play, lab, *each) for each in zip(shares, logs, strict=True)]
        teams = [_spawn(stack, run_teams, lab, jobs, tokens, gives_up_at)] if where.part == 0 else []
        for child in (*fleet, *teams):
            child.receive()
        watch = _Watch(lab, where, cluster, jobs, logs, tell)
        for child in (*fleet, *teams):
            child.pipe.send(watch.start)
        while not watch.strains if teams else watch.now() < gives_up_at and unclosed.any(watch.now()):
            watch.attend([*fleet, *teams])
        for child in fleet:
            child.pipe.send("stop")
        strains = watch.strains + [child.receive() for child in fleet]
    if cluster:
        for node in cluster.names:
            shutil.copy(cluster.log_path(node), folder)
    Record(
        lab=lab,
        part=where.part,
        parts=where.parts,
        start_at=where.start_at,
        logs={log.name: log.stat().st_size for log in logs},
        strains=strains,
        seen=sorted(watch.seen),
        teams=min(len(clients), TEAMS),
        nodes=nodes,
        usage=watch.usage(),
    ).write(folder)


def audit_run(folder: Path, tokens: Sequence[str]) -> tuple[list[Record], list[Audit]]:
    """Of the run whose parts are all in this folder. The cluster must still have its jobs."""
    records = read_records(folder)
    lab, seen, logs = records[0].lab, records[0].seen, [folder / name for one in records for name in one.logs]
    needed = math.ceil(sum(one.job.size for one in seen) / DRAWS_PER_AUDITOR)
    count = min(len(os.sched_getaffinity(0)), MAX_AUDITORS, needed)
    with contextlib.ExitStack() as stack:
        shares = [slice(first, None, count) for first in range(count)]
        auditors = [_spawn(stack, audit_jobs, lab, seen, logs, tokens, share) for share in shares]
        audits = [audit for child in auditors for audit in child.receive()]
    with contextlib.suppress(OSError):
        (folder / "jobs.json").write_bytes(msgspec.json.encode(audits))
    return records, audits


def _spawn(stack: contextlib.ExitStack, *args: Any) -> Child:
    return stack.enter_context(contextlib.closing(Child(*args)))


def _shares(lab: Lab, where: Placement) -> list[slice]:
    """The machines of each of this part's processes."""
    draws_a_second = sum(machine.slots for machine in machines_of(lab)) / lab.rollout_s
    frames_a_second = lab.workers * min(max(BEATS_PER_ROLLOUT / lab.rollout_s, 1), MOST_BEATS_A_SECOND)
    needed = math.ceil((draws_a_second + FRAME_COST * frames_a_second) / DRAWS_PER_PROCESS_S / where.parts)
    count = where.processes or min(needed, len(os.sched_getaffinity(0)))
    return [slice(where.part + where.parts * number, None, where.parts * count) for number in range(count)]


class _Unclosed:
    """How a part that does not play the teams learns that the run is over: it asks the cluster."""

    def __init__(self, lab: Lab, jobs: list[Planned], clients: list[Client]) -> None:
        self._lab, self._clients = lab, clients
        self._jobs = sorted(jobs, key=lambda job: -job.ends_at)

    def status_of(self, job: Planned) -> str | None:
        with contextlib.suppress(NotFound):
            return (
                self._clients[job.team % len(self._clients)].job(self._lab.job_id(job.number)).status().status
            )
        return None

    def any(self, now: float) -> bool:
        with contextlib.suppress(Unavailable):
            while now > self._lab.hold[1] + LOOK_EVERY_S and self._jobs:
                if self.status_of(self._jobs[-1]) == "running":
                    break
                self._jobs.pop()
        return bool(self._jobs)


class _Watch:
    """What the parent does while the clock runs: it meters the service, kills a zone, and shows progress."""

    def __init__(
        self,
        lab: Lab,
        where: Placement,
        cluster: LocalCluster | None,
        jobs: list[Planned],
        logs: list[Path],
        tell: Tell,
    ) -> None:
        self._lab, self._where, self._cluster = lab, where, cluster
        self._jobs, self._logs, self._tell = jobs, logs, tell
        self._meter = Meter(cluster) if cluster else None
        self._marks: list[tuple[float, dict[str, list[float]]]] = []  # CPU seconds at each end of the hold
        self._steps = [
            (lab.hold[0], self._mark),
            (lab.zone_lost_at, self._lose_zone),
            (lab.hold[1], self._mark),
        ]
        self._steps.sort(key=lambda step: step[0])
        self._shown_at, self._shown_draws, self._shown_cpu_s = 0.0, 0, self._reducers_cpu_s()
        self._first_reducers = self._reducers()
        self.seen: list[Seen] = []
        self.strains: list[Strain] = []
        self.start = time.monotonic() + (
            START_DELAY_S if where.start_at is None else where.start_at - time.time()
        )

    def now(self) -> float:
        return time.monotonic() - self.start

    def attend(self, children: list[Child]) -> None:
        """For a moment. A child that fails raises its error here."""
        until = min([self.now() + LOOK_EVERY_S, *(at for at, _ in self._steps)])
        by_pipe: dict[Any, Child] = {child.pipe: child for child in children}
        while not self.strains and (left_s := until - self.now()) > 0:
            for pipe in multiprocessing.connection.wait(by_pipe, left_s):
                message = by_pipe[pipe].receive()
                (self.seen if isinstance(message, Seen) else self.strains).append(message)
        if self._meter:
            self._meter.sample()
        while self._steps and self._steps[0][0] <= self.now():
            self._steps.pop(0)[1]()
        if self.now() >= self._shown_at + self._where.progress_every_s:
            self._show_progress()

    def usage(self) -> Usage | None:
        if not self._meter:
            return None
        while len(self._marks) < 2:  # every job was refused before the hold ended
            self._mark()
        (all_before, before), (all_after, after) = self._marks
        hold_s = self._lab.hold_s
        cores = {
            node: [(b - a) / hold_s for a, b in zip(before[node], after[node], strict=True)] for node in after
        }
        restarted = len(self._reducers() - self._first_reducers)
        return Usage((all_after - all_before) / hold_s, cores, self._meter.peak_bytes_by_reducer(), restarted)

    def _reducers(self) -> set[int]:
        cluster = self._cluster
        return {pid for node in cluster.names for pid in cluster.reducer_pids(node)} if cluster else set()

    def _mark(self) -> None:
        if self._meter:
            self._marks.append((self._meter.cpu_s(), self._meter.cpu_s_by_reducer()))

    def _lose_zone(self) -> None:
        nodes = self._cluster.names_in(zone_name(self._lab.lost_zone)) if self._cluster else []
        if self._cluster:
            self._cluster.kill(*nodes)
        lost = ", ".join(["its workers", *nodes])
        self._tell(f"{self.now():5.0f} s: {zone_name(self._lab.lost_zone)} is lost: {lost}")

    def _reducers_cpu_s(self) -> list[float]:
        return (
            [each for node in self._meter.cpu_s_by_reducer().values() for each in node] if self._meter else []
        )

    def _show_progress(self) -> None:
        now, cpu_s = self.now(), self._reducers_cpu_s()
        draws, span_s = sum(log.stat().st_size for log in self._logs) // DRAW.itemsize, now - self._shown_at
        line = f"{now:5.0f} s: {(draws - self._shown_draws) / span_s:,.0f} draws end a second"
        if self._where.part == 0:
            arrived = sum(job.arrives_at <= now for job in self._jobs)
            final = sum(seen.status == "final" for seen in self.seen)
            line += f"; {arrived - len(self.seen):,} jobs are open, and {final:,} final"
        if cores := [(b - a) / span_s for a, b in zip(self._shown_cpu_s, cpu_s, strict=True)]:
            line += f"; reducers use {sum(cores):.2f} cores, and the busiest {max(cores):.2f}"
        self._tell(line)
        self._shown_at, self._shown_draws, self._shown_cpu_s = now, draws, cpu_s
