"""Runs a workload against the cluster that the environment names, and sums up what happened."""

import contextlib
import json
import math
import multiprocessing.connection
import os
import random
import re
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple, cast
from urllib.request import HTTPSHandler, build_opener

import numpy as np

from clippool import __version__
from clippool.client import Client
from clippool.client.transport.address import Access, trusting
from clippool.model.errors import Conflict, Invalid, NotFound
from clippool.node.local import LocalCluster
from clippool.node.parent_death import CLIPPOOL
from clippool.node.ports import reserve_free_block
from clippool.simulate import gates
from clippool.simulate.acceptance import Acceptance
from clippool.simulate.generator import Handed, run_workers
from clippool.simulate.meter import Meter
from clippool.simulate.neighbours import run_neighbours
from clippool.simulate.parts import Record
from clippool.simulate.processes import Child, allow_many_connections
from clippool.simulate.strain import percentiles_in, why_starved
from clippool.simulate.team import Outcome, Played, run_team
from clippool.simulate.unfinished import Fate, find_fates
from clippool.simulate.workload import RESULT_TIMEOUT_S, SLOWDOWN, Ints, Workload

DEFAULT_PROCESSES = 6
JOBS_PER_WORKERS_PROCESS_S, BATCHES_PER_WORKERS_PROCESS_S = 75, 5000  # each is about half of a core
JOBS_PER_TEAM_S, REFUSALS_PER_TEAM_S = 200, 1000
MAX_AUDITORS = 12
START_DELAY_S = 0.3
SAMPLE_EVERY_S = 0.5

Tell = Callable[[str], None]
Step = tuple[float, Callable[[], None]]  # seconds into the run, and what to do then


@dataclass(frozen=True, kw_only=True)
class Placement:
    """This machine's share of a run. Part 0 also plays the teams, and checks the results."""

    part: int = 0
    parts: int = 1
    processes: int | None = None
    teams: int | None = None  # processes, which take the jobs in turn
    audit_share: float = 1  # of the final jobs
    start_at: float | None = None  # Unix time
    progress_every_s: float = 10

    @classmethod
    def parse(cls, text: str, **fields: Any) -> "Placement":
        match = re.fullmatch(r"([0-9]{1,6})/([0-9]{1,6})", text)
        if not match or int(match[1]) >= int(match[2]):
            raise Invalid(f"--part must be I/N with I from 0 to N - 1, not {text!r}")
        return cls(part=int(match[1]), parts=int(match[2]), **fields)

    def workers(self, load: Workload) -> list[Ints]:
        """One array for each process. With more parts than workers, part 0 is the first to go without."""
        mine = np.arange((self.part - 1) % self.parts, load.workers, self.parts)
        count = min(self._processes_for(load), len(mine))
        return [mine[first::count] for first in range(count)]

    def teams_for(self, load: Workload) -> int:
        refusals = max(load.surge_rate - load.served_rate, 0)
        needed = load.served_rate / JOBS_PER_TEAM_S + refusals / REFUSALS_PER_TEAM_S
        return self.teams or math.ceil(max(needed, 1))

    def _processes_for(self, load: Workload) -> int:
        cores, rate = len(os.sched_getaffinity(0)), load.served_rate
        batches = min(load.workers / load.linger_s, rate * load.shards) if load.linger_s else 0
        needed = rate / JOBS_PER_WORKERS_PROCESS_S + batches / BATCHES_PER_WORKERS_PROCESS_S
        return self.processes or max(
            1, min(DEFAULT_PROCESSES, cores // 2), min(math.ceil(needed / self.parts), cores)
        )


class Round(NamedTuple):
    load: Workload
    where: Placement
    processes: int
    handed: Handed
    outcomes: list[Outcome]
    audits: list[gates.Audit]
    fates: Counter[Fate]
    usage: dict[str, float]
    progress: list[dict[str, float]]
    neighbours: Counter[str]
    teams: Sequence[Played] = ()


@contextlib.contextmanager
def pointing_at(cluster: LocalCluster) -> Iterator[None]:
    """Clients made here and in child processes reach this cluster, whatever the environment named before."""
    before = {name: os.environ.pop(name, None) for name in ("CLIPPOOL_URL", "CLIPPOOL_TOKEN", "CLIPPOOL_CA")}
    os.environ.update(cluster.env())
    try:
        yield
    finally:
        for name, value in before.items():
            os.environ.pop(name, None)
            os.environ.update({} if value is None else {name: value})


@contextlib.contextmanager
def own_cluster(
    nodes: int = 3,
    reducers: int | None = None,
    *,
    older: str | None = None,
    cpus: str | None = None,
    zones: Sequence[str] | None = None,
) -> Iterator[LocalCluster]:
    """`older` is the PYTHONPATH of another release to run. `cpus` lists cores, as `taskset` takes them."""
    allow_many_connections()
    prefix = [*(["taskset", "-c", cpus] if cpus else []), *(["env", f"PYTHONPATH={older}"] if older else [])]
    with tempfile.TemporaryDirectory(prefix="clippool-") as folder:
        if prefix:
            options = ["--reducers", reducers] * bool(reducers) + ["--zones", ",".join(zones or ())] * bool(
                zones
            )
            found(Path(folder), prefix, "--nodes", nodes, *options)
        with (
            LocalCluster(folder, nodes, reducers, prefix=lambda _: prefix, zones=zones) as cluster,
            pointing_at(cluster),
        ):
            yield cluster


def found(folder: Path, prefix: Sequence[str], *options: object) -> None:
    """`clippool init` as the nodes will be run, so that its config and its defaults are theirs."""
    port, reservation = reserve_free_block()
    with reservation:
        command = [*prefix, *CLIPPOOL, "init", str(folder), "--port", str(port), *map(str, options)]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            raise Invalid(f"cannot make a cluster with `{' '.join(prefix)}`: {done.stderr.strip()[-300:]}")


def run_round(
    load: Workload,
    where: Placement,
    cluster: LocalCluster | None,
    tell: Tell,
    timetable: Sequence[Step] = (),
) -> Round:
    with contextlib.ExitStack() as stack:

        def spawn(*args: Any, daemon: bool = True) -> Child:
            return stack.enter_context(contextlib.closing(Child(*args, daemon=daemon)))

        if where.part == 0:
            _check_unused(load)
        load, acceptance = _as_the_cluster_takes(load), Acceptance(load.total_jobs)
        folder = cluster.dir if cluster and not load.older else None
        neighbours = [spawn(run_neighbours, load, folder)] if load.neighbours and where.part == 0 else []
        for child in neighbours:
            child.receive()
        teams, heeded = where.teams_for(load), acceptance if where.parts == 1 and load.map_s else None
        shares = [range(first, load.total_jobs, teams) for first in range(teams) if where.part == 0]
        team = [spawn(run_team, load, jobs, where.progress_every_s, heeded, daemon=False) for jobs in shares]
        generators = [spawn(run_workers, load, workers, acceptance) for workers in where.workers(load)]
        for child in (*team, *generators):
            child.receive()
        watch = _Watch(
            Meter(cluster) if cluster else None, where, tell, sorted(timetable, key=lambda e: e[0])
        )
        for child in (*team, *generators, *neighbours):
            child.pipe.send(watch.start_at)
        played = watch.until_results(team) if team else _until_sent(load, generators, watch.start_at)
        outcomes = sorted(outcome for one in played for outcome in one.outcomes)
        usage = watch.usage()
        handed = Handed.join([_stop(child) for child in generators] or [Handed.nothing()])
        next_door = Counter[str]()
        for child in neighbours:
            child.pipe.send("stop")
            next_door += child.receive()
        final = [outcome for outcome in outcomes if outcome.status == "final"]
        final = random.sample(final, math.ceil(where.audit_share * len(final)))
        count = min(
            where.processes or len(os.sched_getaffinity(0)), MAX_AUDITORS, math.ceil(len(final) / 100)
        )
        auditors = [spawn(gates.audit_jobs, load, final[first::count], handed) for first in range(count)]
        audits = [audit for child in auditors for audit in child.receive()]
        unfinished = [outcome for outcome in outcomes if outcome.status != "final"]
        fates = spawn(find_fates, load, unfinished, handed).receive() if unfinished else Counter()
    return Round(
        load,
        where,
        len(generators),
        handed,
        outcomes,
        audits,
        fates,
        usage,
        watch.progress,
        next_door,
        played,
    )


def _as_the_cluster_takes(load: Workload) -> Workload:
    """An older release has another estimator."""
    url, _, ca = Access.of(None, None, None)
    opener = build_opener(HTTPSHandler(context=trusting(ca)))
    with (
        contextlib.suppress(OSError),
        opener.open(f"{url[0].rstrip('/')}/openapi.json", timeout=10) as schema,
    ):
        return replace(load, older=json.load(schema)["info"]["version"] != __version__)
    return load


def _check_unused(load: Workload) -> None:
    with Client() as client, contextlib.suppress(NotFound):
        client.job(load.job_id(0)).status()
        raise Conflict(f"this cluster has already run seed {load.seed}: give another --seed")


class _Watch:
    """What the parent does while the clock runs: meter the service, pass on progress, and cause faults."""

    def __init__(self, meter: Meter | None, where: Placement, tell: Tell, todo: list[Step]) -> None:
        self._meter, self._tell, self._todo = meter, tell, todo
        delay_s = START_DELAY_S if where.start_at is None else where.start_at - time.time()
        if delay_s < 0:
            tell(f"--start-at passed {-delay_s:.1f} s before this part was ready, so it starts behind")
        self.start_at = time.monotonic() + delay_s
        self.progress: list[dict[str, float]] = []

    def until_results(self, teams: list[Child]) -> list[Played]:
        busy = {team.pipe: team for team in teams}
        played: list[Played] = []
        told: list[tuple[float, ...]] = []
        while busy:
            next_s = self._todo[0][0] if self._todo else math.inf
            if (left_s := self.start_at + next_s - time.monotonic()) <= 0:
                self._todo.pop(0)[1]()
            elif not (ready := multiprocessing.connection.wait(busy, min(left_s, SAMPLE_EVERY_S))):
                if self._meter:
                    self._meter.sample()
            elif isinstance(message := busy[pipe := cast(Connection, ready[0])].receive(), Played):
                played.append(message)
                del busy[pipe]
            else:
                told.append(message)
                if len(told) >= len(busy):
                    self._note_progress(sum(told, ()))
                    told.clear()
        for _, undone in self._todo:
            undone()
        return played

    def _note_progress(self, latencies_s: Sequence[float]) -> None:
        if not latencies_s:
            return
        line = {
            "at_s": time.monotonic() - self.start_at,
            "jobs": len(latencies_s),
            "final": sum(latency_s < math.inf for latency_s in latencies_s),
            **percentiles(latencies_s),
        }
        if self._meter:
            self._meter.sample()
            line |= {"reducer_rss_mb": self._meter.reducer_rss_bytes / 1e6}
            line |= {"node_disk_mb": self._meter.disk_bytes() / 1e6}
        self.progress.append(line)
        text = f"{line['at_s']:6.0f} s  {line['final']:,} of {len(latencies_s):,} jobs final"
        text += "".join(f"  {name} {span_of(line[f'{name}_s'])}" for name in ("p50", "p99", "max"))
        if self._meter:
            text += f"  reducer {line['reducer_rss_mb']:.0f} MB  disk {line['node_disk_mb']:,.0f} MB"
        self._tell(text)

    def usage(self) -> dict[str, float]:
        if not self._meter:
            return {}
        self._meter.find_processes()
        self._meter.sample()
        return {
            "service_cpu_s": self._meter.cpu_s(),
            "reducer_cpu_s": self._meter.cpu_s(reducers_only=True),
            "written_bytes": self._meter.written_bytes(),
            "peak_reducer_rss_mb": self._meter.peak_reducer_rss_bytes / 1e6,
            "peak_beside_tables_mb": self._meter.peak_beside_tables_bytes / 1e6,
        }


def _until_sent(load: Workload, generators: list[Child], start_at: float) -> list[Played]:
    """For a part that gets no results: wait until all is sent, or no job is left to take slow reports."""
    busy = {child.pipe for child in generators}

    def wait(until: float) -> None:
        while busy and (ready := multiprocessing.connection.wait(busy, max(until - time.monotonic(), 0))):
            busy.difference_update(ready)

    wait(start_at + load.span_s + 2 * load.map_s + (0 if load.map_s else RESULT_TIMEOUT_S))
    with Client() as client:
        if not busy or not client.cluster().open_jobs:  # or every part would ask after every job
            return []
        for job in reversed(range(load.total_jobs)):
            last_report_at = start_at + load.start_s(job) + 2 * SLOWDOWN * load.map_s
            while busy and time.monotonic() < last_report_at:
                with contextlib.suppress(NotFound):
                    if client.job(load.job_id(job)).status().result:
                        break
                wait(time.monotonic() + SAMPLE_EVERY_S)
    return []


def _stop(generator: Child) -> Handed:
    with contextlib.suppress(BrokenPipeError):  # it failed, and `receive` says how
        generator.pipe.send("stop")
    while not isinstance(message := generator.receive(), Handed):
        pass
    return message


def span_of(seconds: float) -> str:
    return f"{seconds * 1000:.1f} ms" if seconds < 1 else f"{seconds:.2f} s"


def percentiles(latencies_s: Sequence[float]) -> dict[str, float]:
    """Each is a latency that some job had, so one lost job in a hundred makes p99 infinite."""
    shares = {"p50_s": 0.5, "p90_s": 0.9, "p99_s": 0.99, "max_s": 1}
    values = np.quantile(latencies_s, list(shares.values()), method="higher")
    return dict(zip(shares, values.tolist(), strict=True))


def summarize(rounds: list[Round], *, per_job: bool = False) -> dict[str, Any]:
    handed = Handed.join([one.handed for one in rounds])
    summary: dict[str, Any] = {
        "workload": rounds[0].load,
        "seeds": [one.load.seed for one in rounds],
        "workers_here": len(rounds[0].handed.workers),
        "load_processes": rounds[0].processes,
        "reports": handed.reports,
        "not_saved": dict(handed.refusals),
        "lateness": handed.lateness_percentiles(),
        "receipts": percentiles_in(handed.receipts),
        "load_cpu_s": handed.cpu_s,
        "load_busy": handed.busy,
        "starved": why_starved("the workers", handed.busy, handed.lateness_percentiles()["p99_s"]),
    }
    if teams := [played for one in rounds for played in one.teams]:
        late, busy = (
            percentiles_in(np.sum([one.lateness for one in teams], axis=0)),
            max(one.busy for one in teams),
        )
        starved = summary["starved"] or why_starved("the teams", busy, late["p99_s"])
        summary |= {"teams_lateness": late, "teams_busy": busy, "starved": starved}
    outcomes = [outcome for one in rounds for outcome in one.outcomes]
    audits = [audit for one in rounds for audit in one.audits]
    if (where := rounds[0].where).parts > 1 and where.start_at is not None:
        summary["record"] = Record.of(where.part, where.parts, where.start_at, rounds[0].load, handed, audits)
    if not outcomes:
        return summary | {"valid": handed.refusals.keys() <= {"closed"} and not summary["starved"]}
    with Client() as client:
        nodes = len(client.cluster().nodes)
    owed = [one for one in outcomes if one.is_owed(rounds[0].load)]
    final = sum(one.status == "final" for one in owed)
    verdicts = gates.judge(audits, len(owed), nodes, final, older=rounds[0].load.older)
    submits_s = [
        o.accepted_s - one.load.submit_s(o.job)
        for one in rounds
        for o in one.outcomes
        if math.isfinite(o.accepted_s)
    ]
    summary |= {
        "jobs": len(outcomes),
        "latency": percentiles([outcome.latency_s for outcome in outcomes]),
        **({"submits": percentiles(submits_s)} if submits_s else {}),
        **(
            {"neighbours": dict(sum((one.neighbours for one in rounds), Counter[str]()))}
            if rounds[0].neighbours
            else {}
        ),
        "p99_s_by_round": [percentiles([o.latency_s for o in one.outcomes])["p99_s"] for one in rounds],
        "closed_by": dict(Counter(outcome.closed_by or outcome.status for outcome in outcomes)),
        "not_final": dict(sum((one.fates for one in rounds), Counter[Fate]())),
        "error_in_stderrs": {
            "ours": gates.rms(audits, "error"),
            "plain_mean": gates.rms(audits, "plain_mean_error"),
            "fault_free": gates.rms(audits, "fault_free_error"),
        },
        "gates": verdicts,
        "valid": all(gate.passed for gate in verdicts) and not summary["starved"],
        "progress": [line for one in rounds for line in one.progress],
    }
    if rounds[0].usage:
        for name in "service_cpu_s", "reducer_cpu_s", "peak_reducer_rss_mb", "peak_beside_tables_mb":
            summary[name] = (max if name.startswith("peak") else sum)(one.usage[name] for one in rounds)
        summary["service_cpu_s_per_million_reports"] = summary["service_cpu_s"] / handed.reports * 1e6
        summary["written_bytes_per_report"] = (
            sum(one.usage["written_bytes"] for one in rounds) / handed.reports
        )
    if per_job:
        summary["per_job"] = [{"map_end_s": one.map_end_s, "latency_s": one.latency_s} for one in outcomes]
    return summary
