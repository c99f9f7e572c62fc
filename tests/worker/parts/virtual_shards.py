"""A `VirtualWorker` whose processes call shard functions."""

import heapq
import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from clippool.wire.fleet import Happened
from clippool.worker.lanes import Spawn, Tell
from clippool.worker.messages import Decided, Ended, Gave, Started, Step, Stepped
from tests.worker.parts.virtual import Begun, VirtualWorker

REPLAY = -1  # in place of a draw's number


@dataclass
class _Call:
    brief: object
    grant: object
    position: int = 0
    ends_at: float = math.inf
    running: list = field(default_factory=list)  # each is a `Begun`
    is_waiting: bool = False
    _end: Ended | None = None

    @property
    def end(self):
        return self._end

    @end.setter
    def end(self, _none):
        """It was stopped, or its process died."""
        for begun in self.running:
            begun.ends_at, begun.end = self.ends_at, None


class VirtualShardWorker(VirtualWorker):
    """`behave` is asked about each rollout. A replay's grant has the draw REPLAY, and is not in `begun`.

    `size_of(brief, shard)` says after how many rollouts a call ends.
    """

    def __init__(self, infos, processes, form, random, behave, size_of=None):
        super().__init__(infos, processes, 1, random, behave)
        self._form, self._steps, self.replays = form, [], 0
        self._size_of = size_of or (lambda brief, _shard: brief.per_shard)

    @property
    def wake_at(self):
        return min(
            super().wake_at, self._steps[0][0] if self._steps and not self.machine.has_left else math.inf
        )

    def step(self, now, is_fed=True):
        while self._steps and self._steps[0][0] <= now:
            at, _, process, id = heapq.heappop(self._steps)
            if call := process.running.get(id):
                self._on_due(process, call, at)
                is_idle = not process.running and (process.rings_when_idle or not process.slots)
                self._has_rung |= id in process.hurried or is_idle
        return super().step(now, is_fed)

    def _obey(self, instruction, now):
        if isinstance(instruction, Tell):
            process = self._processes[instruction.process]
            for id in (id for id in instruction.orders.stops if id in process.running):
                process.journal.append(Decided(Ended(id, now, Happened.STOPPED), True))
        super()._obey(instruction, now)
        if isinstance(instruction, Spawn):
            self._processes[instruction.process].journal[0].forms = dict.fromkeys(self._codes, self._form)
        elif isinstance(instruction, Tell):
            for id in instruction.orders.reaches:  # which its grant has too, since that is the same object
                if (call := process.running.get(id)) and call.is_waiting:
                    self._go_on(process, call, now)

    def _fill(self, process, now):
        while process.waiting and len(process.running) < process.slots:
            id = min(process.waiting, key=lambda id: (-process.waiting[id][1].urgency, id))
            call = process.running[id] = _Call(*process.waiting.pop(id))
            process.journal += [Started(id, now), Stepped(id, now, Step.CALLED)]
            self._go_on(process, call, now)

    def _go_on(self, process, call, now):
        id, shard = call.grant.id, call.grant.rollout // call.brief.per_shard
        size, call.running = self._size_of(call.brief, shard), []
        call.is_waiting = self._form == "generator" and call.grant.reach <= call.position < size
        if call.is_waiting:
            return
        if call.position == size:
            return self._end(process, call, Ended(id, now, Happened.SCORED), now)
        served = next((one for one in self._calls(process) if one.grant.id == id), None)
        seconds, scores = 0, []
        for index in range(size) if self._form == "list" else [call.position]:
            member = served.members.get(index)
            grant = replace(call.grant, rollout=shard * call.brief.per_shard + index, draw=REPLAY)
            took_s, end = self._behave(call.brief, member.grant if member else grant)
            end.id, seconds, scores = member.grant.id if member else 0, seconds + took_s, scores + end.scores
            self.replays += not member
            if member:
                call.running.append(Begun(call.brief.id, grant.rollout, member.grant.draw, now, 0, end))
            if end.kind is not Happened.SCORED:
                break
        if self._form == "list":
            self._begin_the_rest(call, served, index, end, size, now)
        else:
            process.journal.append(Stepped(id, now, Step.BEGAN))
        call._end = replace(end, id=id, at=now + seconds, scores=scores * (end.kind is Happened.SCORED))
        for begun in call.running:
            begun.ends_at = begun.end.at = now + seconds
        self.begun += call.running
        heapq.heappush(self._steps, (now + seconds, next(self._ties), process, id))

    def _begin_the_rest(self, call, served, last, end, size, now):
        """All of a list's rollouts end as the one that fails."""
        if end.kind is not Happened.SCORED:
            members = [member.grant for index, member in served.members.items() if last < index]
            call.running += [
                Begun(call.brief.id, one.rollout, one.draw, now, 0, replace(end, id=one.id))
                for one in members
            ]
            for begun in call.running:
                begun.end = replace(end, id=begun.end.id)

    def _calls(self, process):
        id = next(id for id, one in self._processes.items() if one is process)
        known = self.machine._crew.processes[id]
        return [*known.running.values(), *known.waiting.values()]

    def _on_due(self, process, call, now):
        if self._form == "list" or call.end.kind is not Happened.SCORED:
            call.end.is_in_order = True
            return self._end(process, call, call.end, now)
        process.journal.append(Gave(call.grant.id, now, call.end.scores))
        call.position += 1
        self._go_on(process, call, now)

    def _end(self, process, call, end, now):
        del process.running[call.grant.id]
        process.journal.append(end)
        self._fill(process, now)
