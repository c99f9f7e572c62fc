"""A worker's logic, as a state machine that touches no socket, process or clock.

Feed it what happens, with the time: the leaders' answers (`answered`, `reset`), its processes' events
(`hear`) and signals (`drain`, `abandon`, `signalled`). After each, and at `wake_at`, carry out what `poll`
returns. `agent.py` does so in real time.

A frame vouches for all that happened until its clock. So before `poll(now)`, the machine must have heard
every record that its processes wrote until `now`.
"""

import itertools
import logging
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.wire.fleet import MAX_REST_S, PREEMPTS, Do, Happened
from clippool.wire.work import WorkerInfo
from clippool.worker import preempting
from clippool.worker.draw import Draw
from clippool.worker.lanes import Kill, Spawn, Tell
from clippool.worker.messages import SIGNAL_S, Ended, Event, Grant
from clippool.worker.shard_call import Habit
from clippool.worker.shard_crew import ShardCrew
from clippool.worker.turns import Turns
from clippool.worker.uplink import Order, Uplink

LINGER_S = 2.0  # for which a leaving worker waits for an answer, and for the receipts of ends with no score
CLOGGED_S = 0.02  # between its looks at a connection that has yet to drain
IDLE_FRAMES_A_SECOND = 10  # a worker with more tasks than this rests from those that have no job

_GRANT, _FORGET = int(Do.GRANT), int(Do.FORGET)

log = logging.getLogger(__name__)


class Send(NamedTuple):
    task: str
    frame: bytes


Instruction = Send | Spawn | Tell | Kill


class WorkerMachine:
    """`infos` has one entry for each task. The tasks share the slots."""

    def __init__(self, infos: Sequence[WorkerInfo], processes: int, concurrency: int, random: Random) -> None:
        phase_s, rest_s = random.random(), min((len(infos) - 1) // IDLE_FRAMES_A_SECOND + 1, MAX_REST_S)
        self._uplinks = {  # their rests end in different seconds
            info.task: Uplink(info, phase_s + place % rest_s, rest_s * (rest_s > 1))
            for place, info in enumerate(infos)
        }
        self._ids, self._turns = itertools.count(1), Turns(self._uplinks)
        self._crew = ShardCrew(processes, concurrency, self._note, random, self._ids)
        self.frames_at = -math.inf  # no frame is due before then
        self._has_loaded = self._has_urgent = False
        self._lingers_until = math.inf
        self.has_left = False

    @property
    def wake_at(self) -> float:
        """When to `poll` again if nothing happens."""
        return min(self.frames_at if self._has_loaded else math.inf, self._crew.wake_at, self._lingers_until)

    @property
    def is_busy(self) -> bool:
        return any(process.running or process.waiting for process in self._crew.processes.values())

    def poll(self, now: float, *, is_clogged: bool = False) -> list[Instruction]:
        """While its connection `is_clogged`, what has happened waits to be told."""
        if self.has_left:
            return []
        out: list[Instruction] = [*self._crew.poll(now)]
        if self._has_urgent:
            self._has_urgent = preempting.review(self._uplinks, self._crew, self._turns.next, now)
            out += self._crew.poll(now)
        if self._turns.review(now):
            self.frames_at = now
        self.has_left = self._crew.is_leaving and self._may_leave(now)
        if is_clogged and self.frames_at <= now:
            self.frames_at = now + CLOGGED_S
        if self._has_loaded and (self.has_left or self.frames_at <= now):
            uplinks = self._uplinks.values()
            due = [one for one in uplinks if self.has_left or one.beat_at <= now or one.urgent_at <= now]
            for uplink, slots in zip(due, self._slots_of(due), strict=True):
                out += [Send(uplink.info.task, one) for one in uplink.frames(now, slots, self.has_left)]
            self.frames_at = min(min(one.beat_at, one.urgent_at) for one in uplinks)
        return out

    def answered(self, task: str, answer: bytes, now: float) -> None:
        uplink = self._uplinks[task]
        refusal = uplink.refusal
        if read := uplink.read(answer, now):
            self._obey(uplink, *read, now)
            self._crew.on_answer(task, now)
        if uplink.refusal and uplink.refusal != refusal:
            log.warning("the cluster gives %s no work here: %r", task, uplink.refusal)
        self.frames_at = min(self.frames_at, uplink.beat_at, uplink.urgent_at)

    def reset(self, task: str, now: float) -> None:
        """The connection is new, or the task's leader has moved."""
        self._uplinks[task].reset(now)
        self.frames_at = min(self.frames_at, now)

    def parity(self, task: str) -> tuple[int, int] | None:
        return self._uplinks[task].parity()

    def whole_frame(self, task: str, now: float) -> bytes:
        """For its peers to carry. Call it just after a `poll`."""
        return self._uplinks[task].whole_frame(now)

    def hear(self, process: int, events: list[Event], now: float) -> None:
        """Raises `Invalid` if the first process cannot load the tasks."""
        self._crew.hear(process, events, now)
        while self._crew.spent:
            spent = self._crew.spent.pop()
            if uplink := next((one for one in self._uplinks.values() if spent.job in one.briefs), None):
                uplink.meters.add(spent.job, spent.amounts)
        while self._crew.signalled:
            process, at = self._crew.signalled.pop()
            self.signalled(at, now, process)
        if not self._has_loaded and (loaded := self._crew.first_load):
            self._has_loaded = True
            for task, uplink in self._uplinks.items():
                form = loaded.forms.get(task, "rollout")
                uplink.info = replace(
                    uplink.info, form=form, code=loaded.codes[task], loads_first=task in loaded.loaders
                )
                if form != "rollout":
                    self._crew.habits[task] = Habit(runs_together=form == "list")
        for task, habit in self._crew.habits.items():
            if (uplink := self._uplinks[task]).info.form != habit.form:  # only a `Hello` can say so
                uplink.info = replace(uplink.info, form=habit.form)
                self.reset(task, now)

    def drain(self, now: float) -> None:
        """Start no more, and leave once what is running has been handed in."""
        self._crew.is_leaving, self.frames_at = True, now
        for uplink in self._uplinks.values():
            uplink.drain(now)
            for draw in uplink.seats.values():
                self._crew.recall(draw, now)
                self._hurry(uplink, draw)

    def abandon(self, now: float) -> None:
        """Drain, and stop what is running."""
        self.drain(now)
        why = "the worker was told to hand back its rollouts"
        for draw in self._draws():
            self._crew.stop(draw, now, Ended(draw.grant.id, now, Happened.LOST, [], Cause.PREEMPTED, why))

    def _draws(self) -> list[Draw]:
        """Those in its seats, and the calls of shard functions."""
        return [*(draw for one in self._uplinks.values() for draw in one.seats.values()), *self._crew.calls]

    def signalled(self, at: float, now: float, process: int = 0) -> None:
        """A SIGTERM came at that time to that process, or to all. It may have ended rollouts' subprocesses.

        So nothing counts that ended from a little earlier on, unless it has been told.
        """
        since, why = at - SIGNAL_S, "the task's process got a SIGTERM"
        # A rollout may itself have signalled one process. A signal to all is heard next, and then decides.
        cause = Cause.CRASHED if process and not self._crew.is_leaving else Cause.PREEMPTED
        for draw in self._draws():
            started_at, end = draw.started_at, draw.end or draw.verdict
            if started_at is None or draw.seconds is not None or process not in (0, draw.process):
                continue
            is_earlier = end and end.at < since and end.trace != why and not end.is_doubtful
            if is_earlier or (end and end.kind is Happened.STOPPED):
                self._crew.stop(draw, now)
                continue
            lost_at = max(min(since, end.at) if end else since, started_at)
            lost = Ended(draw.grant.id, lost_at, Happened.LOST, [], cause, why)
            draw.tell_at = now + SIGNAL_S * (cause is Cause.CRASHED)
            if draw.end:
                draw.end, draw.hold_told_in = lost, 0
                self._note(draw)
            else:
                draw.verdict = lost
                self._crew.stop(draw, now)

    def check(self) -> None:
        """Raise if an invariant is broken. Tests call this after each `poll`."""
        crew = self._crew
        for uplink in self._uplinks.values():
            for seat, draw in uplink.seats.items():
                id, process = draw.grant.id, crew.processes.get(draw.process)
                is_waiting = id in crew.unplaced or bool(process and id in process.waiting)
                is_running = bool(process and id in process.running)
                has_begun = draw.started_at is not None
                if draw.call and not (draw.end or draw.call.end):
                    is_waiting, is_running = not has_begun, has_begun
                rules = {
                    "waits, runs or has ended": is_waiting + is_running + bool(draw.end) == 1,
                    "runs once it has begun": bool(draw.end) or is_running == has_begun,
                    "is denied only if it never began": not (
                        has_begun and draw.end and draw.end.kind is Happened.DENIED
                    ),
                    "will be told of": not draw.end or draw.seconds is not None or seat in uplink.untold,
                }
                if broken := [rule for rule, holds in rules.items() if not holds]:
                    raise RuntimeError(f"the draw of {draw.label} breaks these rules: {broken}")

    def _obey(self, uplink: Uplink, orders: Iterator[Order], names: bytes, now: float) -> None:
        crew, seats, task, named = self._crew, uplink.seats, uplink.info.task, 0
        for job, rollout, number, seat, timeout_s, name_bytes, kind, urgency in orders:
            if kind == _FORGET:
                if (draw := uplink.forget(seat)) and (draw.call or not draw.end):
                    crew.forget(draw, now)
            elif kind == _GRANT:
                if seat in seats or not (brief := uplink.briefs.get(job)):
                    uplink.reset(
                        now
                    )  # the leader has this worker wrong, and the next `Hello` denies the rest
                    return
                name = names[named : (named := named + name_bytes)].decode() if name_bytes else None
                grant = Grant(next(self._ids), job, rollout, number, timeout_s, urgency, name)
                seats[seat] = draw = Draw(grant, brief, task, uplink.session, seat)
                if urgency & PREEMPTS:
                    self._has_urgent = len(self._uplinks) > 1
                    grant.urgency -= PREEMPTS * (not self._has_urgent)  # its leader sees all that run here
                if brief.affinity:
                    crew.has_affinities = True
                    if not self._turns.admit(draw, now):
                        draw.end = Ended(grant.id, now, Happened.DENIED)
                        self._note(draw)
                        continue
                crew.take(draw, now)
                if crew.is_leaving:
                    crew.recall(draw, now)
                    self._hurry(uplink, draw)
            elif draw := seats.get(seat):
                if kind == Do.STOP:
                    crew.stop(draw, now)
                elif kind == Do.RERANK:
                    uplink.priorities[draw.grant.job] = rollout - 2**31
                elif kind == Do.RECALL:
                    crew.recall(draw, now)
                else:
                    self._hurry(uplink, draw)

    def _hurry(self, uplink: Uplink, draw: Draw) -> None:
        draw.is_hurried = True
        self._crew.hurry(draw)
        if draw.end and draw.seconds is None:
            self._note(draw)

    def _note(self, draw: Draw) -> None:
        uplink = self._uplinks[draw.task]
        uplink.note(draw)
        if uplink.urgent_at < self.frames_at:
            self.frames_at = uplink.urgent_at

    def _slots_of(self, uplinks: list[Uplink]) -> list[int]:
        """A task may have the slots that the others leave, and at least a fair share among busy ones."""
        processes = self._crew.processes.values()
        slots = self._crew.slots * (not self._crew.is_leaving)
        if len(self._uplinks) == 1:
            return [slots] * len(uplinks)
        running = Counter(draw.task for one in processes for draw in one.running.values())
        free, tasks = slots - running.total(), [uplink.info.task for uplink in uplinks]
        shares = [math.ceil(slots / (len(running) + (task not in running))) for task in tasks]
        draws = [draw for one in processes for draw in one.running.values()]
        for draw in {one.task: one for one in draws if preempting.is_urgent(one)}.values():
            running[draw.task] += sum(preempting.outranks(self._uplinks, draw, one) for one in draws)
        return [
            min(max(free + running[task], share), slots) for task, share in zip(tasks, shares, strict=True)
        ]

    def _may_leave(self, now: float) -> bool:
        """Only scores are worth waiting out an outage for."""
        if self.is_busy:
            return False
        draws = [draw for uplink in self._uplinks.values() for draw in uplink.seats.values()]
        if any(draw.end and draw.end.kind in (Happened.SCORED, Happened.FAILED) for draw in draws):
            self._lingers_until = math.inf
            return False
        self._lingers_until = min(self._lingers_until, now + LINGER_S)
        for uplink in self._uplinks.values() if not draws else ():
            uplink.confirm(now)
            self.frames_at = min(self.frames_at, uplink.urgent_at)
        is_heard = not self._has_loaded or all(uplink.is_answered for uplink in self._uplinks.values())
        return (is_heard and not draws) or now >= self._lingers_until
