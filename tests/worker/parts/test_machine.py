"""The worker's state machine, in virtual time."""

import heapq
import itertools
from random import Random

import pytest

from clippool.model.causes import Cause
from clippool.wire.fleet import ANSWER, FRAME, Do, Happened, Leaving
from clippool.wire.work import WorkerInfo
from clippool.worker.messages import Ended
from tests.worker.parts.leader import Leader
from tests.worker.parts.virtual import VirtualWorker

TASK = "m:f"


def scoring(seconds):
    return lambda brief, grant: (seconds(), Ended(0, 0, Happened.SCORED, [float(grant.rollout)]))


class World:
    """Messages take `delay_s` each way, and each is lost with the chance `loss`."""

    def __init__(self, behave, processes=1, concurrency=4, seed=0, **leader):
        self.random, self.leader = Random(seed), Leader(**leader)
        self.worker = VirtualWorker([WorkerInfo("w", TASK, "z")], processes, concurrency, self.random, behave)
        self.machine, self.now, self.delay_s, self.loss = self.worker.machine, 0.0, 0.01, 0.0
        self.sent, self._mail, self._ties = [], [], itertools.count()

    def post(self, is_frame, message):
        if self.random.random() >= self.loss:
            heapq.heappush(self._mail, (self.now + self.delay_s, next(self._ties), is_frame, message))

    def step(self, is_fed=True):
        for _, frame in self.worker.step(self.now, is_fed):
            self.sent.append((self.now, frame))
            self.post(True, frame)
        self.machine.check()

    def run(self, seconds):
        until = self.now + seconds
        self.step()
        while (at := min(self.worker.wake_at, self._mail[0][0] if self._mail else until)) < until:
            self.now = max(at, self.now)
            self.step(False)
            if self._mail and self._mail[0][0] <= self.now:
                _, _, is_frame, message = heapq.heappop(self._mail)
                if is_frame:
                    self.post(False, self.leader.hear(message))
                else:
                    self.machine.answered(TASK, message, self.now)
                    self.step()
        self.now = until
        self.step(False)


@pytest.mark.parametrize("seed", range(40))
def test_what_a_worker_tells_is_true_through_lost_messages_crashes_and_any_orders(seed):
    random = Random(seed)
    shape = random.choice([1, 3]), random.choice([1, 4])
    world = World(scoring(lambda: random.expovariate(5)), *shape, seed=seed, seats=16)
    leader, world.loss = world.leader, random.choice([0, 0.05, 0.3])
    rows = [row for urgency in range(4) for row in leader.add(40, urgency=urgency % 2)]
    for _ in range(60):
        world.run(random.expovariate(10))
        act, held = random.random(), list(leader.held.values())
        if act < 0.6 and held:
            leader.order(random.choice([Do.STOP, Do.RECALL, Do.HURRY]), random.choice(held))
        elif act < 0.65:
            world.worker.crash(world.now, random)
        elif act < 0.7:
            world.machine.reset(TASK, world.now)
        elif act < 0.75:
            leader.id += 1
        truth = {(one.job, one.rollout): one for one in world.worker.begun}
        for row in rows:
            if row.age_s:
                begun = truth[f"j{row.job}", row.rollout]
                assert row.age_s <= begun.ends_at - begun.started_at + 1e-4
    world.loss = 0
    world.run(random.choice([0, 60]))
    world.machine.drain(world.now)
    world.run(30)
    assert world.machine.has_left and leader.has_left
    truth = {(one.job, one.rollout): one for one in world.worker.begun}
    assert len(truth) == len(world.worker.begun) > 10
    for row in rows:
        if not (begun := truth.get((f"j{row.job}", row.rollout))):
            assert row.kind in (None, Happened.DENIED, Happened.HANDED_BACK)
        elif begun.end:
            assert (row.kind, row.scores, row.uri) == (
                begun.end.kind,
                (row.rollout,),
                f"j{row.job}/{row.rollout}/0",
            )
            assert row.seconds == pytest.approx(begun.ends_at - begun.started_at, abs=1e-4)
        else:
            assert row.outcome in ("STOPPED", "LOST CRASHED")


def test_the_times_of_frames_do_not_depend_on_the_draws():
    times = []
    for seconds in 0.013, 0.4, 100:
        world = World(scoring(lambda seconds=seconds: seconds), beat_s=0.25)
        world.leader.add(500)
        world.run(5)
        times.append([at for at, _ in world.sent])
    assert times[0] == times[1] == times[2] and 20 <= len(times[0]) <= 23


def test_a_hurried_end_and_a_denial_go_at_once():
    world = World(scoring(lambda: 13.0), concurrency=1, beat_s=10)
    first, second = world.leader.add(2)
    world.run(1)
    world.leader.order(Do.HURRY, first)
    world.leader.order(Do.RECALL, second)
    world.post(False, world.leader.answer())
    world.run(0.1)
    assert second.outcome == "DENIED"
    world.run(12)
    assert first.outcome == "SCORED"


def test_a_silent_cluster_costs_running_and_waiting_rollouts_nothing():
    world = World(scoring(lambda: 5.0))
    rows = world.leader.add(12)
    world.run(1)
    world.loss = 1
    world.run(600)
    world.loss = 0
    world.run(1)
    assert {(row.outcome, round(row.seconds, 3)) for row in rows} == {("SCORED", 5)}


def test_an_answer_of_an_earlier_session_or_another_leader_is_not_obeyed():
    world = World(scoring(lambda: 1.0))
    world.run(1)
    [row] = world.leader.add()
    late = world.leader.answer()
    world.machine.reset(TASK, world.now)
    world.machine.answered(TASK, late, world.now)
    world.run(1)
    assert row.outcome == "DENIED"
    leader, session, *rest = ANSWER.struct.unpack_from(late)
    for stale in (leader, session), (leader + 1, session + 1):
        world.machine.answered(TASK, ANSWER.struct.pack(*stale, *rest) + late[ANSWER.size :], world.now)
    world.run(5)
    assert not world.worker.begun and world.leader.session == session + 1


def test_a_leader_that_turns_down_each_hello_gets_one_for_each_beat():
    world = World(scoring(lambda: 1.0))
    world.leader.hear = lambda frame: ANSWER.struct.pack(
        7, FRAME.struct.unpack_from(frame)[2], 0, 1, 0, 0, 0, 0, True
    )
    world.run(10)
    assert 10 <= len(world.sent) <= 12


def test_ends_that_fill_several_frames_all_arrive():
    def fail(brief, grant):
        return 1.0, Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "é" * 5000)

    world = World(fail, concurrency=1500, seats=1500, beat_s=0.5)
    rows = world.leader.add(1500)
    world.run(0.9)
    world.machine.reset(TASK, world.now)
    world.loss = 1
    world.run(2)
    world.loss = 0
    world.run(2)
    assert {(row.outcome, row.trace) for row in rows} == {("FAILED ERROR", "é" * 4096)}


def test_an_end_is_kept_until_its_receipt_and_told_again_to_a_new_leader():
    world = World(scoring(lambda: 2.0), keeps_ends=True)
    [row] = world.leader.add()
    world.run(100)
    row.kind, row.age_s, world.leader.keeps_ends = None, 0, False
    world.leader.id += 1
    world.run(1)
    assert (row.outcome, round(row.seconds, 3), len(world.worker.begun)) == ("SCORED", 2, 1)
    world.leader.id += 1
    world.run(1)
    assert not world.leader.hello.held


def test_an_answer_that_comes_twice_starts_nothing_twice():
    world = World(scoring(lambda: 1.0))
    world.run(1)
    [row] = world.leader.add()
    world.run(0.015)  # until no answer is on its way
    while world._mail:
        world.run(0.005)
    for answer in [world.leader.answer()] * 2:
        world.machine.answered(TASK, answer, world.now)
    world.run(3)
    assert (row.outcome, len(world.worker.begun)) == ("SCORED", 1)


def test_thousands_of_slots_fill_and_report_in_a_few_frames():
    world = World(scoring(lambda: 2.0), concurrency=3000, seats=3000, beat_s=1)
    rows = world.leader.add(3000)
    world.run(3.1)
    assert {row.outcome for row in rows} == {"SCORED"} and len(world.sent) < 10


def test_a_worker_with_notice_says_so_at_once_and_waits_out_any_outage_for_its_score():
    world = World(scoring(lambda: 2.0), concurrency=1, beat_s=1)
    first, second = world.leader.add(2)
    world.run(1.5)
    world.machine.drain(world.now)
    world.run(0.05)
    assert (world.leader.slots, first.outcome, second.outcome) == (0, None, "DENIED")
    world.loss = 1
    world.run(1000)
    assert not world.machine.has_left
    world.loss = 0
    world.run(10)
    assert world.machine.has_left and (first.outcome, len(world.worker.begun)) == ("SCORED", 1)


def test_a_draw_is_handed_back_as_preempted_only_once_it_has_stopped(monkeypatch):
    world = World(scoring(lambda: 100.0))
    [row] = world.leader.add()
    world.run(2.5)
    obey, held = world.worker._obey, []
    monkeypatch.setattr(world.worker, "_obey", lambda instruction, now: held.append(instruction))
    world.machine.abandon(world.now)
    world.run(4)
    assert row.outcome is None
    for instruction in held:
        obey(instruction, world.now)
    world.run(0.1)
    assert row.outcome == "LOST PREEMPTED"


@pytest.mark.parametrize("is_spoilt", [True, False])
def test_slow_failures_are_kept_back_until_probes_show_whether_their_process_is_spoilt(is_spoilt):
    def behave(brief, grant):
        if grant.rollout < (4 if is_spoilt else 3):
            return 60.0, Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "OSError", "OSError at grader.py:1")
        return 60.0, Ended(0, 0, Happened.SCORED, [1.0])

    world = World(behave, concurrency=1, beat_s=1)
    rows = world.leader.add(4, on_error={"": 0})
    world.run(245)
    others = ["LOST ERROR"] * 3 if is_spoilt else ["FAILED ERROR", "FAILED ERROR", "SCORED"]
    assert [row.outcome for row in rows] == ["FAILED ERROR", *others]
    assert {round(row.seconds) for row in rows} == {60} and max(row.age_s for row in rows) < 60.001


def test_a_worker_says_at_once_that_it_drains():
    world = World(scoring(lambda: 60))
    world.run(1)
    world.leader.add()
    world.run(2)
    assert world.leader.leaving == Leaving.NO
    world.machine.drain(world.now)
    world.run(0.1)
    assert world.leader.leaving == Leaving.SOON


def test_a_draw_that_starts_while_its_stop_is_on_the_way_has_no_negative_length():
    """A leader reads no frame that has one, and every later session would tell of it again."""
    world = World(scoring(lambda: 100), concurrency=1, seats=2)
    _, second = world.leader.add(2)
    world.run(2)
    worker, obey = world.worker, world.worker._obey

    def start_it_first(instruction, now):
        if instruction.orders.stops:
            process = worker._processes[instruction.process]
            process.slots = 2
            worker._fill(process, now + 1e-4)
        obey(instruction, now + 2e-4)

    worker._obey = start_it_first
    world.leader.order(Do.STOP, second)
    world.run(3)
    assert len(worker.begun) == 2 and (second.outcome, second.seconds) == ("STOPPED", 0)


def test_a_beat_that_changes_a_little_with_each_answer_adds_no_frames():
    world = World(scoring(lambda: 100.0))
    world.now = 1e6
    world.leader.add(4)
    for _ in range(1000):
        world.leader.beat_s = world.random.uniform(0.49, 0.51)
        world.run(0.1)
    assert 195 <= len(world.sent) <= 205


def test_no_frame_is_made_while_the_connection_is_clogged():
    world = World(scoring(lambda: 1))
    world.run(1)
    assert not world.machine.poll(10, is_clogged=True) and world.machine.wake_at < 11
    assert world.machine.poll(11)
