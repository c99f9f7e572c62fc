"""The half of a worker's state machine that faces its processes: where each draw runs, and how it ended.

A draw is FAILED only by what is known to be its own doing. What may have been done to it is LOST.
"""

import heapq
import itertools
import logging
import signal
from collections.abc import Callable
from random import Random

from clippool.model.causes import Cause
from clippool.model.errors import Invalid
from clippool.wire.fleet import Happened
from clippool.worker import switching
from clippool.worker.crashes import Crashes
from clippool.worker.draw import Draw, cleanup_s_of
from clippool.worker.lanes import Kill, Lane, Process, Spawn, Tell
from clippool.worker.messages import (
    SIGNAL_S,
    Decided,
    Ended,
    Event,
    Exited,
    Fetching,
    Keeps,
    Linked,
    Loaded,
    Signalled,
    Spent,
    Spoilt,
    Stalled,
    Started,
    failed_load,
)
from clippool.worker.streaks import Streaks
from clippool.worker.traces import overran, trace_of

DOUBT_S = 5.0  # in place of SIGNAL_S, if a subprocess is seen to have been ended by another's signal
FROZEN_S = 3.0  # for which a process must be seen to be frozen before it is killed
KEPT_APART_S = 2.0

_SCORED, _FAILED, _LOST, _DENIED = Happened.SCORED, Happened.FAILED, Happened.LOST, Happened.DENIED
_SENT_BY_OTHERS = signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT, signal.SIGXCPU

log = logging.getLogger(__name__)


class Crew:
    """`on_change` hears of each draw's start and end."""

    def __init__(
        self, processes: int, concurrency: int, on_change: Callable[[Draw], None], random: Random
    ) -> None:
        self._on_change, ids = on_change, itertools.count(1)
        self._streaks = Streaks(concurrency, self._keep_back, on_change)
        self._lanes = [Lane(concurrency, ids) for _ in range(processes)]
        self.processes: dict[int, Process] = {}
        self.unplaced: dict[int, Draw] = {}
        self.first_load: Loaded | None = None
        self.signalled: list[tuple[int, float]] = []  # processes and times, for the machine to take
        self.spent: list[Spent] = []  # likewise
        self.is_leaving, self.has_affinities, self._concurrency = False, False, concurrency
        self._crashes, self._has_crashed = Crashes(random), False
        self._stopping: dict[int, tuple[float, Draw]] = {}  # with the time by which each must have ended
        self._kills: list[Process] = []

    @property
    def wake_at(self) -> float:
        stops = (at for at, _ in self._stopping.values())
        return min(itertools.chain(stops, (lane.wake_at for lane in self._lanes)))

    @property
    def slots(self) -> int:
        """Those of a process that is replaced for a new affinity count, since its grants wait for it."""
        slots = sum(one.slots if one.is_open else len(one.running) for one in self.processes.values())
        return slots + self._concurrency * sum(lane.is_switching for lane in self._lanes)

    def poll(self, now: float) -> list[Spawn | Tell | Kill]:
        for draw in [draw for at, draw in self._stopping.values() if at <= now]:
            self._give_up(draw, now)
        out: list[Spawn | Tell | Kill] = [Kill(process.id) for process in self._kills]
        self._kills.clear()
        self._streaks.find_spoilt()
        waiting = []
        if self.has_affinities:
            switching.end_unwanted_loads(self.processes.values(), now)
            waiting = switching.waiting(self.unplaced.values(), self.processes.values())
        for lane in self._lanes:
            for process in lane.tend(now, not self.is_leaving):
                self.processes[process.id] = process
                sources = self.first_load.sources if self.first_load else {}
                kill = Kill(process.id, process.is_switched)
                out.append(kill if process.is_killed else Spawn(process.id, sources))
        self._streaks.review(now, self.is_leaving)
        if open := [process for process in self.processes.values() if process.is_open]:
            if len(self.unplaced) > len(waiting):
                self._deal(open, waiting, now)
            if len(open) > 1:
                _balance(open)
        out += [Tell(one.id, orders) for one in self.processes.values() if (orders := one.take_orders())]
        return out

    def _deal(self, open: list[Process], waiting: list[Draw], now: float) -> None:
        """All the unplaced draws but these."""
        unplaced, self.unplaced = self.unplaced, {draw.grant.id: draw for draw in waiting}
        draws = [draw for id, draw in unplaced.items() if id not in self.unplaced]
        if self._has_crashed:
            draws = [draw for draw in draws if not self._keep_apart(draw, open, now)]
        if len(open) == 1:
            for draw in draws:
                open[0].give(draw)
            return
        for process in self._streaks.askers.intersection(open):
            if draws:
                process.give(draws.pop())
        heap = sorted((-process.room, place) for place, process in enumerate(open))
        for draw in sorted(draws, key=lambda draw: -draw.grant.urgency):
            load, place = heap[0]
            heapq.heapreplace(heap, (load + 1, place))
            open[place].give(draw)

    def _keep_apart(self, draw: Draw, open: list[Process], now: float) -> bool:
        if not self._crashes.must_run_alone(job := draw.brief.id, now):
            return False
        for process in sorted(open, key=lambda process: -process.room):
            if all(one.brief.id == job for one in (*process.running.values(), *process.waiting.values())):
                process.give(draw)
                return True
        why = "the job's process keeps crashing, so it waits for one of its own"
        self._end(
            draw,
            Ended(draw.grant.id, now, Happened.HANDED_BACK, [], Cause.PREEMPTED, why, retry_s=KEPT_APART_S),
        )
        return True

    def recall(self, draw: Draw, now: float) -> None:
        """Only a process can say that it will not start a draw that it was given."""
        draw.is_recalled = True
        if self.unplaced.pop(draw.grant.id, None):
            self._end(draw, Ended(draw.grant.id, now, _DENIED))
        elif not draw.end and draw.started_at is None:
            self.processes[draw.process].recall(draw.grant.id)

    def stop(self, draw: Draw, now: float, end: Ended | None = None) -> None:
        """Its end is told once it has cleaned up, since another worker may then start it."""
        self.recall(draw, now)
        if not draw.end and draw.grant.id not in self._stopping:
            self.processes[draw.process].orders.stops.append(draw.grant.id)
            draw.verdict = draw.verdict or end or Ended(draw.grant.id, now, Happened.STOPPED)
            self._stopping[draw.grant.id] = now + cleanup_s_of(draw.brief), draw

    def hurry(self, draw: Draw) -> None:
        if not draw.end and draw.process:
            self.processes[draw.process].orders.hurries.append(draw.grant.id)

    def hear(self, id: int, events: list[Event], now: float) -> None:
        process = self.processes[id]
        for event in events:
            if type(event) is Started:
                if draw := process.waiting.pop(event.id, None):
                    process.running[event.id], draw.started_at = draw, event.at
                    process.recalled.discard(event.id)
                    self._on_change(draw)
            elif type(event) is Ended:
                self._on_end(process, event, now)
            elif type(event) is Linked:
                if draw := process.running.get(event.id):
                    draw.uri = event.uri
            elif type(event) is Spent:
                self.spent.append(event)
            elif isinstance(event, Decided):
                if draw := process.running.get(event.end.id):
                    draw.verdict = draw.verdict or event.end
                    if event.is_stopping:
                        self._stopping.setdefault(event.end.id, (now + cleanup_s_of(draw.brief), draw))
            elif isinstance(event, Signalled):
                self.signalled.append((id, event.at))
            elif isinstance(event, Spoilt):
                process.spoilt = process.spoilt or event.why
            elif isinstance(event, Keeps):
                process.has_server = True
            elif isinstance(event, Fetching):
                process.fetching = event.affinity
                if event.has_none and process.is_open and not process.running:  # it may hold half a model
                    process.retire()
            elif isinstance(event, Loaded):
                self._on_load(process, event, now)
            elif isinstance(event, Stalled):
                self._on_stall(process, event, now)
            elif isinstance(event, Exited):
                self._on_exit(process, event, now)

    def _on_load(self, process: Process, loaded: Loaded, now: float) -> None:
        if loaded.error and not self.first_load:
            raise Invalid(loaded.error)
        self.first_load = self.first_load or loaded
        error = loaded.error
        if not error and loaded.codes != self.first_load.codes:
            error = (
                "a new process has loaded other code than this worker's first. Restart the worker to use it"
            )
        process.is_loaded = not error
        process.lane.note_load(error, now)
        if error:
            self._kill(process)

    def _on_end(self, process: Process, end: Ended, now: float) -> None:
        if draw := process.waiting.pop(end.id, None):
            process.recalled.discard(end.id)
            self._end(draw, end) if end.cause else self._take_back(draw, now)
        elif draw := process.running.pop(end.id, None):
            self._end(draw, draw.verdict if draw.verdict and draw.verdict.at <= end.at else end)
            self._judge(process, draw, now)
        else:
            process.stuck.discard(end.id)

    def _take_back(self, draw: Draw, now: float) -> None:
        draw.process = 0
        if draw.is_recalled:
            self._end(draw, Ended(draw.grant.id, now, _DENIED))
        else:
            self.unplaced[draw.grant.id] = draw

    def _end(self, draw: Draw, end: Ended) -> None:
        draw.end = end
        if self._stopping:
            self._stopping.pop(end.id, None)
        if end.is_doubtful or (end.kind is _FAILED and draw.brief.on_error):
            draw.tell_at = end.at + (DOUBT_S if end.is_doubtful else SIGNAL_S)
        if end.kind is _FAILED or end.kind is _LOST:
            words = "failed" if end.kind is _FAILED else "is lost"
            log.warning("%s %s: %r", draw.label, words, end.trace.partition("\n")[0])
        self._on_change(draw)

    def _judge(self, process: Process, draw: Draw, now: float) -> None:
        if not (end := draw.end) or end.kind is _SCORED:
            self._streaks.note_score(process, draw, now)
            if self._has_crashed:
                self._crashes.note_score(draw.brief.id)
        elif end.signature:
            self._streaks.note_failure(process, draw, end.signature, end.at, now)

    def _keep_back(self, draw: Draw, until: float) -> None:
        draw.tell_at = max(draw.tell_at, until)

    def _give_up(self, draw: Draw, now: float) -> None:
        """One that has not been heard to start is in a process that hears no orders, and may start yet."""
        process, id = self.processes[draw.process], draw.grant.id
        del self._stopping[id]
        if draw.started_at is None:
            self._stopping[id] = now + FROZEN_S, draw
            if draw.verdict and now >= draw.verdict.at + cleanup_s_of(draw.brief) + FROZEN_S:
                self._kill(process)
        elif draw.verdict:
            log.warning("%s did not stop in %g s", draw.label, cleanup_s_of(draw.brief))
            del process.running[id]
            process.stuck.add(id)
            process.spoilt = process.spoilt or "a rollout will not stop"
            self._end(draw, draw.verdict)

    def _on_stall(self, process: Process, stall: Stalled, now: float) -> None:
        """A process enforces its own time limits, unless it is frozen."""
        if stall.holder in process.stuck:
            self._kill(process)
        if not stall.is_frozen:
            return
        if now > process.frozen_seen_at + FROZEN_S:  # it has thawed since, or the worker stood still too
            process.frozen_at = now
        process.frozen_seen_at, holder = now, stall.holder
        if stall.is_computing and len(process.running) == 1 and not process.stuck:
            [holder] = process.running
        timed = {id: draw for id, draw in process.running.items() if draw.grant.timeout_s}
        due_at = {id: (draw.started_at or 0) + draw.grant.timeout_s for id, draw in timed.items()}
        if any(
            now >= max(due_at[id], process.frozen_at) + max(cleanup_s_of(draw.brief), FROZEN_S)
            for id, draw in timed.items()
        ):
            if (draw := timed.get(holder)) and now >= due_at[holder] and not draw.verdict:
                draw.verdict = Ended(holder, now, _FAILED, [], Cause.TIMEOUT, overran(draw.grant.timeout_s))
            self._kill(process)

    def _kill(self, process: Process) -> None:
        if not process.is_killed:
            process.is_killed = True
            self._kills.append(process)

    def _on_exit(self, process: Process, exit: Exited, now: float) -> None:
        error, culprit = _how_it_ended(exit.code), 0
        if process.is_killed:
            error = "the task's process was killed, since it was blocked"
        elif not process.is_loaded:
            process.is_killed = True
            self._on_load(process, Loaded(error=f"cannot load the task: {error}"), now)
        elif exit.code == -signal.SIGTERM:  # the team's own handler may have ended it
            self.signalled.append((process.id, now))
        elif -exit.code not in _SENT_BY_OTHERS:
            is_alone = len(process.running) == 1 and not (process.stuck or exit.has_strays)
            culprit = next(iter(process.running)) if is_alone else exit.holder
        suspects = [process.running[culprit]] if culprit in process.running else process.running.values()
        jobs = {draw.brief.id for draw in suspects}
        for job in jobs if not process.is_killed else ():
            self._has_crashed = True
            self._crashes.note_crash(job, now)
        for id, draw in process.running.items():
            kind = _FAILED if id == culprit else _LOST
            is_its_stack = jobs == {draw.brief.id} and (culprit or not exit.has_strays)
            output = exit.outputs.get(id, b"").decode(errors="ignore")
            trace = trace_of(error, exit.stack if is_its_stack else "", output)
            self._end(draw, draw.verdict or Ended(id, now, kind, cause=Cause.CRASHED, trace=trace))
        has_failed = process.fetching and not (process.is_killed or exit.code == -signal.SIGTERM)
        for id, draw in process.waiting.items():
            if has_failed and draw.brief.affinity:  # or a model that does not fit would be loaded for ever
                self._end(draw, failed_load(id, now, f"{error} while loading {process.fetching!r}"))
            else:
                self._take_back(draw, now)
        del self.processes[process.id]
        process.lane.processes.remove(process)


def _how_it_ended(code: int) -> str:
    if code < 0:
        return f"the task's process was killed by signal {-code} ({signal.strsignal(-code)})"
    return f"the task's process exited with code {code}"


def _balance(open: list[Process]) -> None:
    """Take grants back from processes in which they wait, for those that have idle slots."""
    idle = sum(room for process in open if (room := process.room) > 0)
    idle -= sum(len(process.recalled) for process in open)
    crowded = sorted((process for process in open if process.room < 0), key=lambda process: process.room)
    for process in crowded if idle > 0 else ():
        spare = [id for id in reversed(process.waiting) if id not in process.recalled]
        for id in spare[: max(min(idle, -process.room), 0)]:
            process.recall(id)
            idle -= 1
    for process in open:
        if process.rings_when_idle != bool(crowded):
            process.rings_when_idle = process.orders.rings_when_idle = bool(crowded)
