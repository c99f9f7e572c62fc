"""A `Crew` that also runs shard functions and blocks. It turns orders for seats into orders for calls."""

import math
from collections.abc import Callable, Iterator
from random import Random

from msgspec.structs import replace

from clippool.model.preparing import Patience
from clippool.wire.fleet import LEADS, Brief, Happened
from clippool.worker.block import Block
from clippool.worker.crew import DOUBT_S, Crew
from clippool.worker.draw import Draw
from clippool.worker.lanes import Kill, Spawn, Tell
from clippool.worker.messages import Decided, Ended, Event, Gave, Step, Stepped
from clippool.worker.shard_call import Habit, ShardCall

BEHIND_LOAD_S = 1.0  # for which a call waits for a process that is loading a model
MIN_REST_S = 0.1  # of a block's rollout that was refused
MAX_WAITS = 10  # see `ShardCall.waits`


class ShardCrew(Crew):
    def __init__(
        self,
        processes: int,
        concurrency: int,
        note: Callable[[Draw], None],
        random: Random,
        ids: Iterator[int],
    ) -> None:
        super().__init__(processes, concurrency, self._pass_on, random)
        self._note, self._ids = note, ids
        self.habits: dict[str, Habit] = {}  # by task, for the shard functions
        self._open: dict[tuple[int, int], ShardCall] = {}  # by job and shard: those that grants may join
        self._blocks: dict[Draw, Block] = {}  # by the draws of their present rollouts
        self._singly: tuple[Brief, Brief] | None = None  # the last block's brief, and that of its rollouts
        self._resting: dict[Draw, float] = {}  # of those, the ones that were refused, and until when
        self._forgotten: list[Draw] = []
        self._loads: list[ShardCall] = []
        self._patience, self._turns_away_at = Patience(), math.inf
        self._answered_at: dict[str, float] = {}  # by task: the last answer that counted

    @property
    def wake_at(self) -> float:
        return min(super().wake_at, self._turns_away_at, *self._resting.values())

    @property
    def calls(self) -> list[ShardCall]:
        return list(self._open.values())

    def take(self, draw: Draw, now: float) -> None:
        """A grant."""
        if not (habit := self.habits.get(draw.task)):
            if not draw.brief.rollouts:
                self.unplaced[draw.grant.id] = draw
            else:
                if not (self._singly and self._singly[0] is draw.brief):
                    self._singly = (
                        draw.brief,
                        replace(draw.brief, per_shard=draw.brief.rollouts, rollouts=None),
                    )
                self._go_on(Block(draw, self._singly[1]))
            return
        grant = draw.grant
        call = self._open.get(key := (grant.job, grant.rollout // draw.brief.per_shard))
        leads, grant.urgency = grant.urgency & LEADS, grant.urgency & ~LEADS
        is_late = call and leads and habit.runs_together and call.joined_at < now
        if not call or is_late or grant.rollout <= call.tail.grant.rollout:
            if call:
                self._close(call, now)
            call = self._open[key] = ShardCall(draw, next(self._ids), habit, self._note_member)
            self.unplaced[call.grant.id] = call
        call.join(draw, now)
        self._extend(call)

    def _go_on(self, block: Block, refusal: Ended | None = None) -> None:
        self._blocks[draw := block.next_draw(next(self._ids))], draw.culprit = block, block.seated
        if refusal:
            self._resting[draw] = refusal.at + max(refusal.retry_s, MIN_REST_S)
        else:
            self.unplaced[draw.grant.id] = draw

    def _end_rest(self, draw: Draw) -> None:
        if self._resting.pop(draw, None) is not None:
            self.unplaced[draw.grant.id] = draw

    def _hear_block(self, draw: Draw) -> None:
        block = self._blocks[draw]
        seated, block.seated.process = block.seated, draw.process
        if draw.end:
            del self._blocks[draw]
            if seated.started_at is None:  # it is denied
                seated.verdict = None
            if not (end := block.hear(draw.end)):
                return self._go_on(block, draw.end if draw.end.kind is Happened.HANDED_BACK else None)
            seated.end = end
            self._note_member(seated)
        elif seated.started_at is None:
            seated.started_at = draw.started_at
            self._note(seated)

    def forget(self, draw: Draw, now: float) -> None:
        if not draw.end:
            self.stop(draw, now)
        if draw.call:
            self._forgotten.append(draw)

    def recall(self, draw: Draw, now: float) -> None:
        if not (call := draw.call):
            super().recall(draw, now)
        elif not draw.end and call.started_at is None and draw.started_at is None:
            super().recall(call, now)

    def stop(self, draw: Draw, now: float, end: Ended | None = None) -> None:
        if not (call := draw.call):
            super().stop(draw, now, end)
        elif not draw.end:
            self._end_rest(call)
            if call in self._blocks:  # its present rollout may just have ended
                draw.verdict = end or draw.verdict or Ended(draw.grant.id, now, Happened.STOPPED)
            super().stop(call, now, end or draw.verdict)

    def hurry(self, draw: Draw) -> None:
        if not (call := draw.call):
            super().hurry(draw)
        elif not (draw.end or call.is_hurried):
            call.is_hurried = True
            super().hurry(call)

    def poll(self, now: float) -> list[Spawn | Tell | Kill]:
        """A call whose last seat is free, with no further grant beside that receipt, will get none."""
        for draw in [one for one, until in self._resting.items() if until <= now or self.is_leaving]:
            self._end_rest(draw)
            if self.is_leaving:
                super().recall(draw, now)
        while self._forgotten:
            member = self._forgotten.pop()
            if isinstance(call := member.call, ShardCall) and call.tail is member:
                self._close(call, now)
        if self._loads:
            self._turn_away(now)
        return super().poll(now)

    def on_answer(self, task: str, now: float) -> None:
        """A leader may answer and yet have set a job aside. That job's calls then give their slots up."""
        if not self._open or now < self._answered_at.get(task, -math.inf) + 1:
            return
        self._answered_at[task] = now
        needed = {id: -process.room for id, process in self.processes.items()}
        for call in self.calls:
            if call.task == task and not (call.members or call.end):
                call.waits += 1
                if call.waits >= MAX_WAITS and needed.get(call.process, 0) > 0:
                    needed[call.process] -= 1
                    self._close(call, now)

    def _close(self, call: ShardCall, now: float) -> None:
        if self._open.get(key := (call.grant.job, call.shard)) is call:
            del self._open[key]
        if not (call.members or call.end or call in self._loads):
            self.stop(call, now)

    def _extend(self, call: ShardCall) -> None:
        if call.reach > call.grant.reach:
            call.grant.reach = call.reach
            if call.process and not call.end:
                self.processes[call.process].orders.reaches[call.grant.id] = call.reach

    def hear(self, id: int, events: list[Event], now: float) -> None:
        if not self.habits:
            return super().hear(id, events, now)
        process = self.processes[id]
        for event in events:
            if not isinstance(event, Stepped | Gave):
                super().hear(id, [event], now)
                call = process.running.get(event.end.id) if isinstance(event, Decided) else None
                if isinstance(call, ShardCall) and call.verdict and event.is_stopping:  # type: ignore[union-attr]
                    call.wind_up(call.verdict, but_for_first=True)
            elif isinstance(call := process.running.get(event.id), ShardCall):
                call.hear(event)
                self._extend(call)
                if isinstance(event, Gave):
                    self._streaks.note_score(process, call, now)
                elif event.step is Step.LOADING:
                    self._patience.note_start(call.brief.id, now)
                    self._loads.append(call)
                elif event.step is Step.CALLED:
                    self._patience.note_end()

    def _turn_away(self, now: float) -> None:
        """Calls that wait behind a load go back to the leader. They also show whether it is still wanted."""
        self._loads = [call for call in self._loads if not call.end]
        if self._loads and self._turns_away_at == math.inf:
            self._turns_away_at = now + BEHIND_LOAD_S
        elif now >= self._turns_away_at or not self._loads:
            self._turns_away_at = now + BEHIND_LOAD_S if self._loads else math.inf
            for load in self._loads:
                for draw in list(self.processes[load.process].waiting.values()):
                    self.recall(draw, now)
                    if self._patience.has_run_out(draw.brief.id, now):
                        self.stop(load, now)
        for load in self._loads if self.is_leaving else ():
            self.stop(load, now)

    def _keep_back(self, draw: Draw, until: float) -> None:
        super()._keep_back(draw, until)
        if draw.culprit:
            draw.culprit.tell_at = max(draw.culprit.tell_at, until)

    def _pass_on(self, draw: Draw) -> None:
        if draw in self._blocks:
            self._hear_block(draw)
        elif (end := draw.end) and (culprit := draw.culprit):  # its process has been found spoilt
            if not culprit.end:  # a block, which has counted that declared score
                culprit.verdict = culprit.verdict or replace(end, at=draw.tell_at)
            elif culprit.end.kind in (Happened.FAILED, Happened.SCORED) and culprit.seconds is None:
                culprit.end, culprit.tell_at = replace(end, at=culprit.end.at), draw.tell_at
                self._note(culprit)
        elif not isinstance(draw, ShardCall):
            self._note(draw)
        elif end and end.kind is Happened.SCORED:
            draw.finish(end)
        elif end:
            draw.wind_up(end)

    def _note_member(self, member: Draw) -> None:
        if (end := member.end) and member.call:
            doubted_until = end.at + DOUBT_S if end.is_doubtful else -math.inf
            member.tell_at = max(member.tell_at, member.call.tell_at, doubted_until)
        self._note(member)
