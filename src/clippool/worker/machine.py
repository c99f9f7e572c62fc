"""A worker's logic, as a state machine that touches no socket, process or clock.

Feed it what happens, with the time: the runner's events (`hear`), the scheduler's answers (`answered`,
`unanswered`, `refused`) and signals (`drain`, `abandon`). After each, and at `wake_at`, carry out what `poll`
returns. `agent.py` does so in real time.
"""

import heapq
import itertools
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec

from clippool.wire.work import (
    DRAW_GAP_S,
    MAX_BEAT_S,
    Assignment,
    Fragment,
    Mailbox,
    News,
    Order,
    Take,
    Tell,
    WorkerInfo,
)
from clippool.worker.attempt import PREEMPTED, STOPPED, UNSTARTED, Attempt
from clippool.worker.commands import (
    Clear,
    Command,
    Event,
    Form,
    Freed,
    Loaded,
    Outcome,
    Progress,
    Signalled,
    Start,
    Stop,
    Trim,
)
from clippool.worker.uplink import GATHER_S, RESEND_S, Uplink

MAX_WANTS = 512  # in one request
LAZY_SHARE = 1 / 16  # of its slots may wait for its next message, once lazy attempts have left them
PAUSE_S = 0.25  # a timer that fires this late shows that the worker itself was paused
WATCH_S = 1.0  # between its polls at most, while a time limit runs. Twice that is a pause, which uses none up
LATE_ANSWER_S = 1.0  # a start that waited longer is told of, or the scheduler would have its age wrong
LINGER_S = 30.0  # how long a leaving worker holds draws that the scheduler has, but has not saved
HURRIED_LINGER_S = 1.0  # after a second signal
SIGNALLED = Outcome(error="the task's process got a SIGTERM", cause="preempted")


class Call(NamedTuple):
    """Send this to the task's scheduler. A `WorkerInfo` asks for parity peers."""

    task: str
    message: Tell | Take | WorkerInfo


class Share(NamedTuple):
    """Spread this news over the peers, in the pieces of a K + M code."""

    worker: WorkerInfo
    news: News
    parity: tuple[int, int]
    peers: list[Mailbox]


Instruction = Call | Share | Command


class WorkerMachine:
    """`infos` has one entry for each task. The tasks share the slots."""

    def __init__(self, infos: Sequence[WorkerInfo]) -> None:
        self._uplinks = {info.task: Uplink(info) for info in infos}
        self._ids = itertools.count()
        self._on_slots: dict[int, Attempt] = {}
        self._free = 0
        self._may_wait = False  # the last attempt to end was lazy
        self._promised = 0  # free slots for which a `Tell` is asking work
        self._timeouts: list[tuple[float, int]] = []  # a heap of (times_out_at, id), with stale entries
        self._polled_at = math.inf
        self._out: list[Instruction] = []
        self._is_leaving = self._is_abandoning = False
        self._unaware: set[str] = set()  # the tasks whose schedulers have yet to be told that it is leaving
        self._lingers_until = math.inf

    def poll(self, now: float) -> list[Instruction]:
        self._excuse_pause(now)
        self._time_out(now)
        self._ask_for_work(now)
        for task, uplink in self._uplinks.items():
            if uplink.tell_at <= now:
                self._out += [Call(task, each) for each in uplink.tell(now, 0, self._free, self._is_leaving)]
            if uplink.express_at <= now:
                self._out.append(Call(task, uplink.tell_express(now, self._is_leaving)))
            if self._take_at(uplink) <= now:
                uplink.note_take(now)
                self._out.append(Call(task, Take(uplink.info, next(uplink.numbers), True)))
            if uplink.group.ask_at <= now:
                uplink.group.note_asked()
                self._out.append(Call(task, uplink.info))
            if uplink.share_at <= now:
                self._out += [
                    Share(uplink.info, *each, uplink.group.peers) for each in uplink.group.news(now)
                ]
        out, self._out = self._out, []
        return out

    @property
    def wake_at(self) -> float:
        """When to `poll` again if nothing happens."""
        at = min(self._timeouts[0][0], self._polled_at + WATCH_S) if self._timeouts else math.inf
        for uplink in self._uplinks.values():
            at = min(at, uplink.tell_at, self._take_at(uplink), uplink.group.ask_at, uplink.share_at)
            at = min(at, uplink.express_at)
        return at

    def is_done(self, now: float) -> bool:
        """Whether a leaving worker may exit.

        A job that is saved in whole shards may need hours for other workers' rollouts of a shard. So it
        waits for its draws to be saved for `LINGER_S` at most, and to be heard for as long as it takes.
        """
        if not self._is_leaving or self._on_slots or self._promised or self._unaware:
            return False
        self._lingers_until = min(
            self._lingers_until, now + (HURRIED_LINGER_S if self._is_abandoning else LINGER_S)
        )
        may_leave_draws = now >= self._lingers_until
        return all(
            attempt.is_heard and not attempt.outcome.record and (may_leave_draws or not attempt.draws)
            for uplink in self._uplinks.values()
            for attempt in uplink.attempts.values()
        )

    def drain(self, now: float) -> None:
        """Say that this worker is going, and start no more. A shard function runs on to its end."""
        self._is_leaving, self._unaware = True, set(self._uplinks)
        for uplink in self._uplinks.values():
            uplink.beat_by(now)
            for attempt in uplink.attempts.values():
                attempt.lazy_s = 0
                uplink.tell_by(attempt, now)
                if uplink.info.form == "rollout":
                    self._trim(attempt, 0)

    def abandon(self, now: float) -> None:
        """Drain, and interrupt what is running."""
        self._is_abandoning = True
        for attempt in self._on_slots.values():
            if attempt.state == "running":
                self._interrupt(attempt, PREEMPTED, now)
        self.drain(now)

    def pass_on(self, task: str, fragment: Fragment, now: float) -> None:
        if uplink := self._uplinks.get(task):
            uplink.pass_on(fragment, now)

    def hear(self, event: Event, now: float) -> None:
        if isinstance(event, Freed):
            self._free += event.slots
        elif isinstance(event, Loaded):
            for task, (form, code) in event.tasks.items():
                uplink = self._uplinks[task]
                uplink.info = msgspec.structs.replace(
                    uplink.info, form=form, code=code, can_be_quiet=True, keeps_reach=True
                )
        elif isinstance(event, Signalled):
            for attempt in map(self._on_slots.get, event.ids):
                if attempt and attempt.state == "running":
                    self._interrupt(attempt, SIGNALLED, now)
        else:
            self._progress(self._on_slots[event.id], event, now)

    def answered(self, call: Call, answer: Any, now: float) -> None:
        """`answer` is a `Tell`'s orders, what a `Take` has `Taken`, or the peers' mailboxes."""
        uplink, message = self._uplinks[call.task], call.message
        if isinstance(message, WorkerInfo):
            uplink.group.answered(answer, now)
        elif message is uplink.express:
            uplink.express = None
        elif isinstance(message, Take):
            uplink.take_at = now
            if isinstance(answer, list):
                self._answer_questions(uplink, answer, now)
            elif answer:
                uplink.has_work = True
                self._begin(uplink, answer, now)
        else:
            starts = [order.start for order in answer if order.start]
            self._settle(uplink, message, len(starts))
            is_apart, orders = uplink.is_apart(message), [order for order in answer if not order.start]
            for attempt, news, order in uplink.answered(message, orders, now):
                self._obey(uplink, attempt, news, order, now)
            for assignment in starts:
                self._begin(uplink, assignment, now)
            if not is_apart:  # or else a request that is still in flight could bring what it would deny
                self._answer_questions(uplink, answer, now)

    def _answer_questions(self, uplink: Uplink, orders: list[Order], now: float) -> None:
        for order in orders:
            for asked in order.asks:
                uplink.deny_if_lacking(asked, now)

    def unanswered(self, call: Call, now: float) -> None:
        """The call failed or timed out. It may have arrived."""
        uplink, message = self._uplinks[call.task], call.message
        if isinstance(message, WorkerInfo):
            uplink.group.answered(uplink.group.peers, now)
        elif message is uplink.express:
            uplink.express = None
        elif isinstance(message, Take):
            uplink.take_at = now + RESEND_S
        else:
            self._settle(uplink, message, 0)
            for attempt, news in uplink.told_in(message):
                # Only scores are worth waiting out an outage for.
                attempt.is_heard |= message.leaving and news.state != "running" and not attempt.draws
            uplink.unanswered(message, now)

    def refused(self, call: Call, now: float) -> None:
        """The cluster will never take this `Tell`, so its attempts are stopped."""
        told = self._uplinks[call.task].told_in(call.message) if isinstance(call.message, Tell) else []
        self.answered(call, [Order(*each.key, None, ticket=each.given.ticket) for each, _ in told], now)

    def check(self) -> None:
        """Raise if an invariant is broken. Tests call this after each `poll`."""
        for task, uplink in self._uplinks.items():
            in_flight = dict(itertools.chain(uplink.told or (), *(told for _, told in uplink.apart)))
            if uplink.busy_slots != sum(each.task == task for each in self._on_slots.values()):
                raise RuntimeError(f"the busy slots of {task} are miscounted")
            for each in uplink.attempts.values():
                rules = {
                    "is not dropped": each.state != "dropped",
                    "has a slot until it ends": each.state == "ended" or each.id in self._on_slots,
                    "will be told of": each.due_at < math.inf or each in in_flight,
                    "has no draw past its end": each.drawn <= each.end,
                    "has its draws in order": [draw.rollout for draw in each.draws]
                    == list(range(each.given.first, each.drawn)),
                }
                if broken := [rule for rule, holds in rules.items() if not holds]:
                    raise RuntimeError(f"attempt {each.key} breaks these rules: {broken}")

    def _ask_for_work(self, now: float) -> None:
        """Split the free slots among the tasks that may have work, the least busy first."""
        if self._is_leaving or self._free <= self._promised:
            return
        ready = [uplink for uplink in self._uplinks.values() if uplink.has_work and uplink.told is None]
        if self._may_wait:
            ready = [
                each for each in ready if each.tell_at <= now or self._free > LAZY_SHARE * each.info.slots
            ]
        for place, uplink in enumerate(sorted(ready, key=lambda each: each.busy_slots)):
            if wants := min(math.ceil((self._free - self._promised) / (len(ready) - place)), MAX_WANTS):
                task = uplink.info.task
                self._uplinks[task] = self._uplinks.pop(task)  # so that equals take turns
                self._promised += wants
                self._out += [Call(task, each) for each in uplink.tell(now, wants, self._free, False)]

    def _take_at(self, uplink: Uplink) -> float:
        return math.inf if uplink.has_work or self._is_leaving or self._free <= 0 else uplink.take_at

    def _settle(self, uplink: Uplink, tell: Tell, dealt: int) -> None:
        self._promised -= tell.wants or 0
        if dealt < (tell.wants or 0):
            uplink.has_work = False
        if tell.leaving:
            self._unaware.discard(uplink.info.task)

    def _begin(self, uplink: Uplink, given: Assignment, now: float) -> None:
        if not uplink.may_start(given):
            return
        form: Form = "rollout" if uplink.info.form == "rollout" else "shard"
        uplink.add(attempt := Attempt(next(self._ids), uplink.info.task, given, form, now))
        if self._is_leaving or self._free <= 0:  # two tasks may answer for one free slot
            attempt.steps = attempt.started = given.first
            self._end(attempt, UNSTARTED, now)
            return
        self._free -= 1
        uplink.busy_slots += 1
        self._on_slots[attempt.id] = attempt
        self._out.append(Start(attempt.id, attempt.task, given))
        self._watch(attempt)
        uplink.tell_by(attempt, now + attempt.beat_s)
        uplink.beat_by(now + MAX_BEAT_S)

    def _progress(self, attempt: Attempt, progress: Progress, now: float) -> None:
        """Scores after an interruption are ignored: the function may have caught it, and made one up."""
        uplink, outcome = self._uplinks[attempt.task], progress.outcome
        if outcome:
            del self._on_slots[attempt.id]
            uplink.busy_slots, self._may_wait = uplink.busy_slots - 1, attempt.lazy_s > 0
            if attempt.state == "stopping":
                self._end(attempt, attempt.outcome, now)
        if attempt.state != "running":
            return
        is_trimmed, was_unknown = progress.end < attempt.end, attempt.started is None
        was_waiting = attempt.is_waiting
        is_no_news = attempt.is_only_retimed_by(progress)
        attempt.advance(progress, now)
        if outcome:
            self._end(attempt, outcome, now)
        elif is_no_news:
            self._watch(attempt)
        elif attempt.end <= attempt.given.first:  # a replay that has nothing left to reach
            self._out.append(Stop(attempt.id))
            self._end(attempt, Outcome(), now)
        else:
            self._watch(attempt)
            if was_unknown:
                self._trim(attempt, attempt.wanted_end)
            if attempt.is_waiting and attempt.steps >= attempt.reach:
                uplink.tell_by(attempt, now + GATHER_S)
                is_brief = attempt.lazy_s > MAX_BEAT_S
                uplink.beat_by(now + (DRAW_GAP_S if is_brief else attempt.lazy_s or GATHER_S))
            elif was_waiting and not (is_trimmed or progress.draw):
                if not attempt.is_followed or now - attempt.told_at > LATE_ANSWER_S:
                    uplink.tell_now(attempt, now + GATHER_S)
            elif is_trimmed or progress.draw or (attempt.started is None and not was_unknown):
                gap_s = 0 if is_trimmed or self._is_leaving else attempt.lazy_s or DRAW_GAP_S
                attempt.share_at = now
                uplink.tell_by(attempt, max(now + GATHER_S, attempt.told_at + gap_s))
                if attempt.lazy_s and (progress.draw or not is_trimmed):
                    # a start that is never told cannot be listed as lost
                    uplink.beat_by(max(attempt.due_at, now + DRAW_GAP_S))
            else:  # a replay has moved on, or more rollouts have started
                uplink.tell_by(attempt, max(now + GATHER_S, attempt.told_at + MAX_BEAT_S))

    def _obey(
        self, uplink: Uplink, attempt: Attempt, news: News | None, order: Order | None, now: float
    ) -> None:
        was_last = news is not None and news.state != "running"
        has_untold_start = news and news.started and (attempt.started or 0) > news.started
        if order and (order.confirm or (order.beat_s is None and has_untold_start)):
            attempt.beat_s = MAX_BEAT_S
            if attempt.state == "running":
                self._interrupt(attempt, STOPPED, now)
        elif order.beat_s is None if order else was_last:
            if attempt.state == "running":
                self._out.append(Stop(attempt.id))
            attempt.move("dropped", now)
            uplink.remove(attempt)
            return
        if order and order.beat_s is not None:
            had, attempt.have = attempt.have, max(order.have, attempt.given.first)
            attempt.beat_s = order.beat_s
            if not (was_last or self._is_leaving) and attempt.lazy_s != order.lazy_s:
                attempt.lazy_s = order.lazy_s
                if attempt.have < attempt.drawn:  # or the scheduler would take its last draw to be running
                    uplink.tell_by(attempt, attempt.told_at + (attempt.lazy_s or DRAW_GAP_S))
                uplink.beat_by(attempt.due_at)
            if had != attempt.have < attempt.drawn and (attempt.have < had or attempt.due_at == math.inf):
                uplink.tell_now(
                    attempt, now
                )  # a new scheduler lacks draws, or one message could not hold all
            self._trim(attempt, attempt.end if order.end is None else order.end)
            if news:
                self._clear(attempt, news, order)
        if news:
            attempt.is_heard = was_last and attempt.have >= attempt.drawn
        if self._is_leaving:  # nobody vouches for its quiet attempts any more, and it wants to exit soon
            wait_s = min(attempt.beat_s, MAX_BEAT_S if attempt.state == "running" else RESEND_S)
        else:
            if attempt.is_heard and not attempt.outcome.error:  # it only waits to be let go
                attempt.lazy_s = DRAW_GAP_S
            wait_s = max(attempt.beat_s, MAX_BEAT_S if was_last and attempt.is_heard else GATHER_S)
        if attempt.state == "running" and attempt.is_waiting and attempt.steps >= attempt.reach:
            wait_s = min(wait_s, MAX_BEAT_S)
            uplink.beat_by(now + max(wait_s, DRAW_GAP_S))
        uplink.tell_by(attempt, max(attempt.told_at + wait_s, now + GATHER_S))

    def _clear(self, attempt: Attempt, news: News, order: Order) -> None:
        """An order with no `reach` comes from a scheduler that sets no limit, or else from no scheduler."""
        if order.reach is None and not 0 < news.steps <= order.have:
            return
        attempt.is_followed = order.reach is not None
        reach = attempt.end if order.reach is None else min(order.reach, attempt.end)
        if attempt.state == "running" and reach > attempt.reach:
            attempt.reach = reach
            self._out.append(Clear(attempt.id, reach))

    def _trim(self, attempt: Attempt, end: int) -> None:
        attempt.wanted_end = end
        started = attempt.end if attempt.started is None else attempt.started
        if attempt.state == "running" and max(end, started) < attempt.end:
            self._out.append(Trim(attempt.id, end))

    def _interrupt(self, attempt: Attempt, outcome: Outcome, now: float) -> None:
        """The outcome is told only once the attempt has stopped, since another worker may then start it."""
        attempt.move("stopping", now)
        attempt.outcome = outcome
        self._out.append(Stop(attempt.id))
        if attempt.if_cut_short:  # nothing is left to start
            self._end(attempt, outcome, now)

    def _end(self, attempt: Attempt, outcome: Outcome, now: float) -> None:
        if (last := attempt.if_cut_short) and last.outcome:  # a score that was given stands
            attempt.advance(last, now)
            outcome = last.outcome
        if outcome.cause == "preempted" and not self._is_leaving:  # the signal was for that process alone
            outcome = msgspec.structs.replace(outcome, cause="crashed")
        attempt.move("ended", now)
        attempt.outcome, attempt.share_at = outcome, now
        self._uplinks[attempt.task].note_end(attempt, now)

    def _watch(self, attempt: Attempt) -> None:
        if attempt.given.timeout_s is None:
            return
        heapq.heappush(self._timeouts, (attempt.times_out_at, attempt.id))
        if len(self._timeouts) > 2 * len(self._on_slots):
            self._timeouts = sorted((each.times_out_at, id) for id, each in self._on_slots.items())

    def _excuse_pause(self, now: float) -> None:
        """Its rollouts have most likely stood still with it, as on a machine that was suspended."""
        gap_s, self._polled_at = now - self._polled_at, now
        for attempt in self._on_slots.values() if gap_s > 2 * WATCH_S and self._timeouts else ():
            attempt.timed_from = min(attempt.timed_from + gap_s, now)
            self._watch(attempt)

    def _time_out(self, now: float) -> None:
        while self._timeouts and self._timeouts[0][0] <= now:
            at, id = heapq.heappop(self._timeouts)
            if not (attempt := self._on_slots.get(id)) or attempt.times_out_at > now:
                continue
            if now > at + PAUSE_S:  # a score that came in time may be waiting to be heard
                heapq.heappush(self._timeouts, (now + PAUSE_S, id))
            else:
                error = f"a rollout gave no score within its rollout_timeout_s of {attempt.given.timeout_s:g}"
                self._interrupt(attempt, Outcome(error=error, cause="timeout"), now)
