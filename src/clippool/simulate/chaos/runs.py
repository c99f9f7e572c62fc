"""The two kinds of chaos run: one fault timed at the peak, and many mixed faults under the checker's load."""

import contextlib
import json
import shutil
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, Literal

from clippool.model.cluster import Tuning
from clippool.model.errors import ClippoolError, Invalid, Unavailable
from clippool.simulate.chaos import copies
from clippool.simulate.chaos.faults import FAULTS, ROLL_BACK, UPGRADE, Fault
from clippool.simulate.chaos.sandbox import NoSandbox, Sandbox
from clippool.simulate.chaos.stage import Stage
from clippool.simulate.checker.check import check
from clippool.simulate.checker.history import NO_ANSWER, Call, Json
from clippool.simulate.checker.load import Plan, recording
from clippool.simulate.checker.recorder import Record
from clippool.simulate.checker.rules import Violation
from clippool.simulate.run import Placement, Round, Step, Tell, run_round
from clippool.simulate.workload import Workload

MIXED_TUNING = Tuning(replace_after_s=4)  # so that a lost node's jobs move within a short fault
WARM_UP_S = 5.0
HOLD_S, CALM_S = (0.3, 3.0), (0.2, 1.0)
OVERLAP_SHARE = 0.3  # of faults that strike while the cluster is still recovering from the one before
TIMED_STRIKE_SHARE, TIMED_HOLD_SHARE = 0.2, 0.4  # of the time that one round of jobs takes to end
BACKUP_EVERY_S = 8

Upgrade = Literal["at-once", "rolling", "and-back"]


@contextlib.contextmanager
def staged(
    folder: Path,
    nodes: int,
    reducers: int | None,
    named: Sequence[str] | None,
    tell: Tell,
    *,
    zones: Sequence[str] | None = None,
    round_trip_s: float = 0,
    **options: Any,
) -> Iterator[tuple[Stage, list[str]]]:
    """A cluster, not yet started, and the faults for it: those named, or all that this machine allows.

    If they need a sandbox, the calling thread stays in it for good. So it does if `round_trip_s` puts the
    `zones` apart.
    """
    faults = list(named or (name for name, fault in FAULTS.items() if zones or fault.target != "zone"))
    if unknown := [name for name in faults if name not in FAULTS]:
        raise Invalid(f"there is no fault {unknown[0]!r}, only {', '.join(FAULTS)}")
    if not zones and (zonal := [name for name in faults if FAULTS[name].target == "zone"]):
        raise Invalid(f"the fault {zonal[0]} needs --zones")
    sandbox = None
    if round_trip_s or any(FAULTS[name].needs_sandbox for name in faults):
        try:
            sandbox = Sandbox.enter([f"n{index + 1}" for index in range(nodes)])
        except NoSandbox as error:
            if round_trip_s:
                raise NoSandbox(f"no delays between zones here: {error}") from None
            if named:
                raise NoSandbox(f"no cut-offs or full disks here: {error}") from None
            tell(f"leaving out cut-offs and full disks: {error}")
            faults = [name for name in faults if not FAULTS[name].needs_sandbox]
    stage = Stage(folder / "cluster", nodes, reducers, sandbox=sandbox, zones=zones, **options)
    with contextlib.ExitStack() as stack:
        if sandbox and any(FAULTS[name].target == "small disk" for name in faults):
            sandbox.mount_disk(stage.cluster.data_dir(stage.small_disk))
            stack.callback(sandbox.unmount_disk, stage.cluster.data_dir(stage.small_disk))
        if sandbox and zones and round_trip_s:
            stack.enter_context(sandbox.zones_apart(dict(zip(stage.names, zones, strict=True)), round_trip_s))
        yield stage, faults


def run_timed(stage: Stage, name: str, load: Workload, where: Placement, tell: Tell) -> Round:
    """The fault strikes once for each round of jobs, as their map phases are ending."""
    fault, active = FAULTS[name], contextlib.ExitStack()
    period_s = load.jobs / load.rate

    def strike() -> None:
        stage.wait_healthy()
        nodes = stage.pick(fault.target)
        active.enter_context(fault.cause(stage, nodes))
        tell(f"{name}: {', '.join(nodes)}")

    steps: list[Step] = []
    for round in range(max(load.total_jobs // load.jobs, 1)):
        at_s = load.map_s + (round + TIMED_STRIKE_SHARE) * period_s
        steps += [(at_s, strike), (at_s + TIMED_HOLD_SHARE * period_s, active.close)]
    stage.wait_healthy()
    return run_round(load, where, stage.cluster, tell, steps)


class MixedRun:
    """`samples` is how many backups, and how many disks that have caught up, are tried in new clusters."""

    def __init__(self, stage: Stage, plan: Plan, samples: int, tell: Tell) -> None:
        self._stage, self._plan, self._samples, self._tell = stage, plan, samples, tell
        self._notes: list[Call] = []
        self._backups: list[tuple[Call, Path]] = []
        self._disks: list[tuple[Call, Path]] = []
        self._found: list[Violation] = []

    def run(self, faults: list[str], count: int, upgrade: Upgrade | None, *, forge: bool) -> Json:
        stage, stop = self._stage, threading.Event()
        backups = threading.Thread(target=self._keep_backing_up, args=[stop], daemon=True)
        with stage.running():
            with recording(replace(self._plan, tokens=stage.cluster.tokens)):
                backups.start()
                time.sleep(WARM_UP_S)
                try:
                    for name, fault, nodes in self._schedule(faults, count, upgrade):
                        self._strike(name, fault, nodes)
                    stage.wait_healthy()
                    self._sample_every_disk()
                except Unavailable as error:
                    self._found.append(Violation("recovers", "", str(error)))
                stop.set()
                backups.join()
                self._tell("letting the jobs finish")
            if self._samples and not self._back_up():
                self._found.append(Violation("backup_is_whole", "", "the last backup failed"))
        self._write_notes("faults.gz")
        self._try_samples()
        self._write_notes("copies.gz")
        logs = (stage.cluster.log_path(name).read_bytes() for name in stage.names)
        tracebacks = sum(log.count(b"Traceback (most recent call last)") for log in logs)
        self._tell("checking the records")
        return check(self._plan.folder, forge=forge, found=self._found) | {"tracebacks_in_logs": tracebacks}

    def _write_notes(self, name: str) -> None:
        with contextlib.closing(Record(self._plan.folder / name)) as record:
            while self._notes:
                record.write(self._notes.pop(0))

    def _schedule(
        self, faults: list[str], count: int, upgrade: Upgrade | None
    ) -> Iterator[tuple[str, Fault, list[str] | None]]:
        """Every kind has its turn before any has another. An upgrade's steps are spread evenly among them."""
        names, turn = self._stage.names, list[str]()
        up, back = (
            [(verb, fault, [name]) for name in names]
            for verb, fault in (("upgrade", UPGRADE), ("roll-back", ROLL_BACK))
        )
        steps = {
            None: [],
            "at-once": [("upgrade", UPGRADE, names)],
            "rolling": up,
            "and-back": up[:-1] + back[:-1] + up,  # the last node's upgrade cannot be undone
        }[upgrade]
        for number in range(count):
            yield from (step for at, step in enumerate(steps, 1) if at * count // (len(steps) + 1) == number)
            turn = turn or self._stage.draw.sample(faults, len(faults))
            yield turn[0], FAULTS[turn.pop(0)], None

    def _note(self, op: str, start: float, node: str = "", **facts: Any) -> Call:
        return Call(op, None, node, start, time.monotonic(), NO_ANSWER, "", facts)

    def _strike(self, name: str, fault: Fault, nodes: list[str] | None) -> None:
        stage = self._stage
        if fault.harms_disk or fault.target == "leader" or stage.draw.random() > OVERLAP_SHARE:
            stage.wait_healthy()
        time.sleep(stage.draw.uniform(*CALM_S))
        nodes, start = nodes or stage.pick(fault.target), time.monotonic()
        self._notes.append(note := self._note("fault", start, ",".join(nodes), name=name))
        number = sum(one.op == "fault" for one in self._notes)
        self._tell(f"{number:>4}  {start:.3f}  {time.strftime('%X')}  {name}: {', '.join(nodes)}")
        with fault.cause(stage, nodes):
            time.sleep(max(fault.least_s, stage.draw.uniform(*HOLD_S)))
        note.t1 = time.monotonic()
        if fault.must_copy:
            stage.cluster.wait_healthy(*nodes, timeout_s=90)
            self._sample_disk(nodes[0], start, self._samples)
        if fault.harms_disk:
            stage.wait_healthy()

    def _sample_disk(self, name: str, start: float, most: int) -> None:
        """With more than three nodes, no one disk has every job."""
        if most and len(self._stage.names) == 3 and not any(self._stage.releases.values()):
            folder = self._plan.folder / f"disk-{name}-{time.monotonic():.0f}"
            self._disks.append(
                (self._note("disk", start, name), copies.set_aside(self._stage.cluster, name, folder))
            )
            if len(self._disks) > most:
                shutil.rmtree(self._disks.pop(self._stage.draw.randrange(len(self._disks)))[1])

    def _sample_every_disk(self) -> None:
        """Before the load's last reads, which would make a node fetch what it lacks."""
        if self._samples:
            start = time.monotonic()
            time.sleep(copies.COPY_WITHIN_S)
            for name in self._stage.names:
                self._sample_disk(name, start, self._samples + 3)

    def _keep_backing_up(self, stop: threading.Event) -> None:
        while self._samples and not stop.wait(BACKUP_EVERY_S):
            self._back_up()

    def _back_up(self) -> bool:
        """During a fault it may fail, and leave no file."""
        start, stage = time.monotonic(), self._stage
        path, release = (
            self._plan.folder / f"backup-{start:.0f}.db",
            stage.old if all(stage.releases.values()) else [],
        )
        done = copies.operate(stage.cluster.dir, "backup", path, "--json", release=release)
        if not path.exists():
            return False
        self._notes.append(
            note := self._note("backup", start, told=json.loads(done.stdout), code=done.returncode, held=None)
        )
        if len(self._backups) >= self._samples:
            self._backups.pop(int(start * 1000) % len(self._backups))[1].unlink()
        self._backups.append((note, path))
        return True

    def _try_samples(self) -> None:
        for note, path in self._backups + self._disks:
            self._tell(f"starting a cluster on {path.name}")
            try:
                if note.op == "backup":
                    note.sent["held"] = copies.held_by_backup(path)
                else:
                    note.sent["held"] = copies.held_by_lone_disk(path, prefix=self._stage.prefix)
                self._notes.append(note)
            except ClippoolError as error:
                self._found.append(Violation("recovers", "", f"on {path.name}: {error}"))
