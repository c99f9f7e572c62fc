"""Tells a spoilt process from rollouts that fail by themselves, by experiment.

After a device's fault, or once a shared client has broken, every later rollout in that process fails. But
agents also fail by themselves, and running those draws again would favour passes. So once a draw has failed,
further failures are *suspects*, whose ends are kept back. Draws that begin later are *probes*, and if no work
is queued, the worker asks its leader for a trial.

- A probe scores: the process is sound, and the suspects failed by themselves.
- Enough probes fail: the process is replaced. The suspects failed by themselves if the new one first
  fails alike, or keeps failing. If it first scores, or passes three trials, they are lost.
- No probe comes: a run of errors is lost, so that the interval holds whichever was so. Time-outs stand, since
  they come last in any job.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.wire.fleet import Happened
from clippool.worker.draw import Draw
from clippool.worker.lanes import Lane, Process
from clippool.worker.messages import SIGNAL_S

MIN_PROBES, MAX_PROBES = 3, 32  # and as many as its slots, since a mistake would cost about that many draws
PROBES_OF_HARMLESS = 64  # for a kind of error that a process has been seen to outlive
MAX_TRIALS = 5  # in place of so many probes, since trials come one at a time
MAX_OTHERS = 6  # trials of a new process that fail in other ways, before it is held to do no better
MAX_KINDS = 1000
PROBE_S, TRIAL_S, LOAD_S = 2.0, 2.5, 300.0  # the waits for a probe: queued, asked for, and behind a load


@dataclass(eq=False)
class _Streak:
    """One kind of error in one process, since the start of its last draw that scored."""

    process: Process
    signature: str
    since: float
    wanted: float  # further probes
    may_blame: bool
    is_spoilt: bool = False
    passes: int = 0  # of the new process
    others: int = 0  # as in MAX_OTHERS
    probed_at: float = -math.inf  # the start of the last probe that was wanted
    scored_at: float = -math.inf  # by a draw that began before it
    busy_at: float = -math.inf  # when a probe was last running, or about to
    longest_s: float = 0
    suspects: list[Draw] = field(default_factory=list)


class Streaks:
    def __init__(
        self, slots: int, keep_back: Callable[[Draw, float], None], on_change: Callable[[Draw], None]
    ) -> None:
        self._least, self._harmless = min(max(slots, MIN_PROBES), MAX_PROBES), set[str]()
        self._keep_back, self._on_change = keep_back, on_change
        self._open: dict[Lane, list[_Streak]] = {}
        self.askers = set[Process]()  # for trials

    def note_score(self, process: Process, draw: Draw, now: float) -> None:
        for streak in [*self._open.get(process.lane, ())] if self._open else ():
            if streak.is_spoilt and process.id > streak.process.id:
                streak.passes, streak.busy_at = streak.passes + 1, now
                if streak.passes >= MIN_PROBES or process.running or process.waiting or not streak.suspects:
                    self._close(streak, streak.suspects, now)
                for one in streak.suspects:  # one trial may pass by luck, so they ask again
                    one.hold_told_in = 0
            elif streak.process is process and not streak.is_spoilt:
                streak.scored_at = now
                if (draw.started_at or 0) >= streak.since:
                    if len(self._harmless) < MAX_KINDS:
                        self._harmless.add(streak.signature)
                    self._close(streak, [], now)

    def note_failure(self, process: Process, draw: Draw, signature: str, at: float, now: float) -> None:
        streaks, started_at = self._open.get(process.lane, []), draw.started_at or 0
        is_first = not any(one.process is process for one in streaks)
        weight = 1 if process.running or process.waiting else math.ceil(self._least / MAX_TRIALS)  # a trial's
        is_own = any(one.process is process and not one.may_blame for one in streaks)
        for one in [*streaks]:
            is_alike = one.signature == signature
            if one.process.id < process.id and (is_alike or one.is_spoilt):
                one.others += not process.running
                if is_alike or one.others >= MAX_OTHERS:
                    is_own |= one.is_spoilt
                    self._close(one, [], now)
            elif one.process is process and started_at >= one.since and one.wanted > 0:
                one.wanted -= weight * (is_alike or signature not in self._harmless)
                one.probed_at = max(one.probed_at, started_at)
        if not (
            streak := next((s for s in streaks if (s.process, s.signature) == (process, signature)), None)
        ):
            wanted = PROBES_OF_HARMLESS if signature in self._harmless else self._least
            streak = _Streak(process, signature, at, wanted, not is_own)
            self._open.setdefault(process.lane, []).append(streak)
        streak.busy_at, streak.longest_s = now, max(streak.longest_s, at - started_at)
        declared = draw.brief.on_timeout if _has_timed_out(draw) else draw.brief.on_error
        if declared and streak.may_blame and not is_first and signature not in self._harmless:
            streak.suspects.append(draw)

    def find_spoilt(self) -> None:
        """A slow probe is waited for, since failures may be quicker than passes."""
        for streak in (one for streaks in self._open.values() for one in streaks if one.wanted <= 0):
            process, starts = streak.process, (one.started_at or 0 for one in streak.process.running.values())
            if not (streak.is_spoilt or any(streak.since <= at <= streak.probed_at for at in starts)):
                streak.is_spoilt = True
                process.spoilt = process.spoilt or f"one rollout after another fails with {streak.signature}"

    def review(self, now: float, is_leaving: bool) -> None:
        """Call it before each frame, once spoilt processes have been retired."""
        self.askers.clear()
        for streak in [one for streaks in self._open.values() for one in streaks]:
            if streak.suspects:
                self._await_probe(streak, now, is_leaving)
            elif not (streak.is_spoilt or streak.process in streak.process.lane.processes):
                self._close(streak, [], now)

    def _await_probe(self, streak: _Streak, now: float, is_leaving: bool) -> None:
        process, suspects = streak.process, streak.suspects
        tested = (process.lane.processes or [process])[-1] if streak.is_spoilt else process
        is_new, failed_at = tested is not process, _ended_at(suspects[-1])
        starts = (one.started_at or 0 for one in tested.running.values() if is_new or not streak.is_spoilt)
        probed_at = next((at for at in starts if at >= streak.since), None)
        is_coming = tested.waiting or (streak.is_spoilt and not (tested.is_open or is_leaving))
        asks = False
        if streak.signature in self._harmless:
            self._release(streak, [], now)
        elif streak.is_spoilt and process.is_open:  # it is not replaced yet, and would use up the job
            self._release(streak, suspects, now)
        elif probed_at is not None:  # in a spoilt process, it would fail about as soon as these did
            streak.busy_at = now
            if now > max(probed_at, _ended_at(suspects[0])) + MIN_PROBES * streak.longest_s + PROBE_S:
                self._release(streak, suspects * is_new, now)
        elif is_coming and now < failed_at + LOAD_S:
            streak.busy_at = now
        else:
            asks = (is_new or len(suspects) >= MIN_PROBES) and not is_leaving
            asks &= tested.is_open and tested in process.lane.processes
            is_untold = not any(one.culprit or one.hold_told_in for one in suspects)
            if asks and is_untold and now < failed_at + LOAD_S:
                streak.busy_at = now
            elif now > streak.busy_at + (TRIAL_S if asks else PROBE_S):
                run = [
                    one for one in suspects if _ended_at(one) > streak.scored_at and not _has_timed_out(one)
                ]
                self._release(streak, suspects if streak.is_spoilt else run * (len(run) >= MIN_PROBES), now)
        for draw in streak.suspects:
            self._keep_back(draw, now + SIGNAL_S)
            if draw.asks_for != tested.id * asks:
                draw.asks_for, draw.hold_told_in = tested.id * asks, 0
        if asks:
            self.askers.add(tested)

    def _release(self, streak: _Streak, lost: list[Draw], now: float) -> None:
        for draw in lost:
            if draw.end and draw.end.signature and draw.seconds is None:
                draw.end, draw.tell_at = replace(draw.end, kind=Happened.LOST), now
                self._on_change(draw)
        streak.suspects = []

    def _close(self, streak: _Streak, lost: list[Draw], now: float) -> None:
        self._release(streak, lost, now)
        (streaks := self._open[streak.process.lane]).remove(streak)
        if not streaks:
            del self._open[streak.process.lane]


def _has_timed_out(draw: Draw) -> bool:
    return bool(draw.end and draw.end.cause is Cause.TIMEOUT)


def _ended_at(draw: Draw) -> float:
    return draw.end.at if draw.end else math.inf
