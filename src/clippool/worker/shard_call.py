"""One call of a shard function, and the draws that it serves. `wire/fleet.py` has the rules of a run.

Its process sees one draw, which is this. The leader sees its *members*, one in each seat. While the function
is in step, each member starts and ends with its own rollout. Otherwise they all run *together*. A rollout
that no member stands for is a replay, and its score is dropped.
"""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.summaries import Scores, summed
from clippool.wire.fleet import ALONG, Happened
from clippool.wire.work import Form
from clippool.worker.draw import Draw, summary_at
from clippool.worker.messages import Ended, Gave, Step, Stepped

_SCORED, _FAILED, _LOST, _DENIED = Happened.SCORED, Happened.FAILED, Happened.LOST, Happened.DENIED


@dataclass
class Habit:
    """How a task's function is expected to run, until it shows otherwise."""

    runs_together: bool
    is_proven: bool = False  # it has given a score in step, so what comes before its first seed is set-up
    has_run_together: bool = False
    longest_wait_s: float = 0.0  # between a score and the next seed

    @property
    def form(self) -> Form:
        """It is always safe to be granted a whole shard at once."""
        return "list" if self.has_run_together or self.runs_together else "generator"


class ShardCall(Draw):
    """Rollouts are counted within the shard, and so are rows. They differ only in a job of blocks."""

    def __init__(self, head: Draw, id: int, habit: Habit, note: Callable[[Draw], None]) -> None:
        super().__init__(replace(head.grant, id=id), head.brief, head.task, head.session, -1)
        self._habit, self._note, self._blocks = habit, note, head.brief.blocks
        self._limit_s, self._metrics = head.grant.timeout_s, len(head.brief.metrics) or 1
        self.shard, self.tail = head.grant.rollout // self._blocks.rows, head
        self.members: dict[int, Draw] = {}  # by row: those that have not ended, in order
        self.joined_at = self._unblocked_at = 0.0
        self.waits = 0  # answers since then that have left it with no member, counting one a second
        self._called_at: float | None = None
        self._together_at: float | None = None
        self._is_between = True  # no rollout is running in step
        self._first = 0  # the rollout of the first of `_scores`
        self._scores: list[Scores] = []  # that no member has been given
        self._seconds = 0.0  # for which they ran together
        self._fault = Cause.NONE, ""  # of a part of its one rollout, which has scores all the same
        self._is_doubtful = self._is_presumed = self._is_out_of_step = self._is_loading = False
        self.culprit: Draw | None = None  # the member that was given its failure
        self._unsure: Draw | None = None  # the member that may be running, or may be waiting for a set-up

    @property
    def label(self) -> str:
        return f"job {self.brief.id}, shard {self.shard}"

    @property
    def reach(self) -> int:
        """Its function may start the rollouts before this one."""
        if self._together_at is not None and not self._is_presumed:
            return self._blocks.rollouts
        return self._blocks.of(self.tail.grant.rollout % self._blocks.rows).stop

    def wait_of(self, member: Draw, now: float) -> tuple[float, float] | None:
        is_next = self._first and member is self.members.get(self._blocks.row_of(self._first))
        if not is_next or member.started_at is not None:
            return None
        return max(now - self._waits_since, 0), self._habit.longest_wait_s

    @property
    def _waits_since(self) -> float:
        return max(self.started_at or 0, self._unblocked_at)

    def join(self, member: Draw, now: float) -> None:
        if not self.members:
            self._unblocked_at = now
        self.members[row := member.grant.rollout % self._blocks.rows] = self.tail = member
        member.call, self.joined_at, self.waits = self, now, 0
        if self.end and self.end.kind is _SCORED and not self._is_loading:
            member.started_at, member.along = now - self._seconds, ALONG
            self._score(row, now)
        elif self.end or self.verdict or self._is_loading:
            self._end(row, Ended(0, now, _DENIED))
        elif self._together_at is not None:
            self._start(member, self._together_at, ALONG)

    def hear(self, event: Stepped | Gave) -> None:
        position, step = self._first + len(self._scores), event.step if type(event) is Stepped else None
        if step is Step.BEGAN and position:
            self._habit.longest_wait_s = max(self._habit.longest_wait_s, event.at - self._waits_since)
        self.started_at, self.grant.timeout_s = event.at, self._limit_s * self._blocks.rollouts
        if member := self._unsure:
            member.started_at, member.along, member.start_told_in, self._unsure = None, 0, 0, None
        if type(event) is Gave:
            self._on_score(event, position)
        elif step is Step.BEGAN:
            if self._is_presumed:
                self._start_anew()
            self._is_between, self.grant.timeout_s = False, self._limit_s
            member = self.members.get(self._blocks.row_of(position))
            if member and member.started_at is None:
                self._start(member, event.at)
        elif step is Step.LOADING:
            self.grant.timeout_s, self._is_loading = 0, True
            self.wind_up(Ended(0, event.at, _DENIED))
        elif step is Step.CALLED:
            self._called_at = event.at
            if self._habit.runs_together or self._blocks.rollouts == 1:
                self._start_together(event.at)
                self._is_presumed = True
            elif not self._habit.is_proven and (member := self.members.get(0)):
                self._unsure = member
                self._start(member, event.at, ALONG)
        elif step is Step.LAZY:
            self._start_anew()
        else:
            self._habit.runs_together = self._habit.has_run_together = True
            self._is_presumed, self._is_out_of_step = False, True
            self._start_together(event.at if position or self._called_at is None else self._called_at)

    def _start(self, member: Draw, at: float, along: int = 0) -> None:
        member.started_at, member.process, member.along = at, self.process, along
        self._note(member)

    def _start_together(self, at: float) -> None:
        if self._together_at is None:
            members = list(self.members.values())
            self._together_at = at = (
                at if not members or members[0].started_at is None else members[0].started_at
            )
            for member in members:
                if member.started_at is None:
                    self._start(member, at, ALONG * (member is not members[0]))

    def _start_anew(self) -> None:
        """It was taken for a list, and proves a generator. A start that has been told stands."""
        members = self.members.values()
        if self._blocks.rollouts > 1 and not any(member.start_told_in for member in members):
            self._together_at, self._is_presumed = None, False
            for member in members:
                member.started_at, member.along = None, 0

    def _on_score(self, gave: Gave, position: int) -> None:
        """The shard's last score waits for the function's end, which may have more to give or to tidy."""
        if self.verdict and self.verdict.kind is _LOST and self.verdict.at <= gave.at:
            return self.wind_up(replace(self.verdict, at=gave.at))
        self._habit.runs_together, self._habit.is_proven = False, True
        self._is_between, self._is_presumed, self._is_doubtful = True, False, gave.is_doubtful
        self._scores.append(gave.scores)
        row = self._blocks.row_of(position)
        if self._together_at is None and position + 1 == self._blocks.of(row).stop < self._blocks.rollouts:
            if row in self.members:
                self._score(row, gave.at)
            self._first, self._scores = position + 1, []

    def finish(self, end: Ended) -> None:
        """Its function has returned. Members that join later are given their scores at once."""
        rest, blocks = iter(end.scores), self._blocks
        self._scores += map(list, zip(*[rest] * self._metrics, strict=True))
        if self._together_at is not None:
            self._seconds = end.at - self._together_at
            # They may be in the order of finishing, whose last are the slow outcomes. But a seeded job has
            # promised the same list in every call, of which a top-up takes just those last ones.
            is_sample = len(self.members) < blocks.rows - blocks.row_of(self._first)
            if is_sample and not end.is_in_order and (self.brief.from_job or not self.brief.is_seeded):
                Random(f"{self.brief.seed} {self.shard}").shuffle(self._scores)
        self._is_doubtful |= end.is_doubtful
        if blocks.rollouts == 1:
            self._fault = end.cause, end.trace
        for row, member in list(self.members.items()):
            if member.started_at is None:
                member.started_at, member.along = end.at, ALONG
            self._score(row, end.at)

    def _score(self, row: int, at: float) -> None:
        block, is_last = self._blocks.of(row), row == self._blocks.rows - 1
        own = self._scores[block.start - self._first : None if is_last else block.stop - self._first]
        if len(own) == len(block) == 1:
            end = Ended(0, at, _SCORED, own[0], *self._fault)
        elif unfit := next(filter(self.brief.is_out_of_range, own), None):
            end = Ended(0, at, _SCORED, unfit)  # which the leader takes for an error, as it would any other
        else:
            end = summary_at(at, summed(own, self._metrics, len(block) * (self.brief.rollouts != 0)))
        end.is_doubtful = self._is_doubtful
        self._end(row, end)

    def wind_up(self, end: Ended, *, but_for_first: bool = False) -> None:
        """It will give no more scores. Its first member holds the slot, and answers for a failure."""
        given, blocks = self._first + len(self._scores), self._blocks
        is_own = end.kind is _FAILED or (end.kind is _LOST and end.cause is not Cause.PREEMPTED)
        if given == blocks.rollouts and self.brief.rollouts != 0 and not self._is_out_of_step:
            if not but_for_first:
                self.finish(Ended(0, end.at, _SCORED, is_in_order=True))
            return
        lost = replace(end, kind=_LOST) if end.kind is _FAILED else end
        of_others, denied = replace(lost, trace=lost.trace.partition("\n")[0]), Ended(0, end.at, _DENIED)
        for place, (row, member) in enumerate(list(self.members.items())):
            if place:
                self._end(row, denied if member.started_at is None else of_others)
            elif not but_for_first:
                self.culprit = member
                if member is self._unsure:
                    member.along *= not (is_own or end.kind is Happened.HANDED_BACK)
                    self._end(row, lost)
                elif member.started_at is not None:
                    self._end(row, end if self._is_one_rollout(given) else lost)
                elif not is_own:
                    self._end(row, end if end.kind in (Happened.HANDED_BACK, _DENIED) else denied)
                else:  # only a function that is in step is known not to have begun it
                    may_have_begun = (given or not self._habit.is_proven) and given == blocks.of(row).start
                    self._end(
                        row, replace(end, kind=_LOST if may_have_begun and self._called_at else _DENIED)
                    )

    def _is_one_rollout(self, given: int) -> bool:
        """Whether its running member is just the rollout that failed, and may get a declared score."""
        if self._blocks.rollouts == 1:
            return not given and (self.brief.rollouts is None or not self._is_between)
        return self._together_at is None and self.brief.rollouts is None

    def _end(self, row: int, end: Ended) -> None:
        member, self._unsure = self.members.pop(row), None if row == 0 else self._unsure
        member.end = member.verdict if member.verdict and member.verdict.at <= end.at else end
        self._note(member)
