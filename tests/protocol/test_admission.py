"""Admission's rules, in virtual time. `clippool simulate surge` measures them on real reducers."""

from collections import deque
from itertools import pairwise
from random import Random

import pytest

from clippool.model.cluster import Tuning
from clippool.model.spec import Metric, Spec, StoredSpec
from clippool.protocol.admission.capacity import FIRST_SPEED_PER_CORE, WORK_PER_SYSTEM_CALL, Capacity, Usage
from clippool.protocol.admission.pacing import Admission, Led
from clippool.protocol.consensus.state import State
from clippool.protocol.job.work import CLOSING_WORK, OPENING_WORK, work_of
from clippool.protocol.messages import Decide, Pace
from clippool.protocol.reports.values import NO_REPORTS, Entry

SPEC, TICK_S = Spec(2000, 3600), 0.05
USUAL_CAPACITY = FIRST_SPEED_PER_CORE / work_of(SPEC) / 1.3


def large(shards, metrics=1):
    return Spec(shards, 3600, metrics={f"m{index}": Metric() for index in range(metrics)})


class Reducer:
    """Half of a job's work comes during its map phase, and half at the end."""

    def __init__(self, capacity=USUAL_CAPACITY, maps_s=(10,), cores=1, quickness=1):
        self.state, self.others, self.has_replica_down = State(lambda key: None), [], False
        self.admission = Admission(self.state, Tuning(), cores, quickness)
        self.speed, self.maps_s, self.random = capacity * work_of(SPEC), maps_s, Random(1)
        self.coming, self.queued, self.due = deque([0.0] * 2000), 0.0, 0.0

    def observe(self, usage):
        self.admission.observe(usage, 1, [Led(1, self.others, self.has_replica_down)])

    def submit(self, spec=SPEC, owner=None):
        """The job stays open."""
        if self.admission.refusal(StoredSpec.of(spec), owner, None):
            return False
        key = len(self.state.jobs) + 1
        self.state.decide(Decide(key, 0, Entry(str(key), StoredSpec.of(spec), 0, 0, owner, NO_REPORTS)), 0)
        return True

    def offer(self, stored):
        if self.admission.refusal(stored, None, None):
            return False
        spec, ticks = stored.spec, round(self.random.choice(self.maps_s) / TICK_S)
        for part in range(1, 11):
            self.coming[ticks * part // 10] += work_of(spec) / 20
        self.coming[ticks] += work_of(spec) / 2
        return True

    def run(self, rate, seconds, spec=SPEC):
        """Jobs accepted and refused a second, and the longest wait."""
        answers, longest_s, stored = [], 0, StoredSpec.of(spec)
        for _ in range(round(seconds / TICK_S)):
            self.due += rate * TICK_S
            answers += [self.offer(stored) for _ in range(int(self.due))]
            self.due %= 1
            self.queued += self.coming.popleft()
            self.coming.append(0.0)
            done = min(self.queued, self.speed * TICK_S)
            self.queued -= done
            used, delay_s = done / self.speed / TICK_S, self.queued / self.speed
            calls = (used**0.5 - 0.9 * used) * self.speed * TICK_S / 11  # small messages fill spare time
            self.observe(Usage(TICK_S, done, used**0.5, calls, delay_s + 0.01 / (1.1 - used)))
            longest_s = max(longest_s, delay_s)
        return sum(answers) / seconds, answers.count(False) / seconds, longest_s


@pytest.mark.slow
@pytest.mark.parametrize("maps_s", [(0.5,), (10,), (1, 10, 40)])
@pytest.mark.parametrize("times", [2, 5])
@pytest.mark.parametrize("machine", [0.4, 1, 2.5])
def test_a_surge_is_paced_on_slow_and_fast_machines(machine, times, maps_s):
    capacity = machine * USUAL_CAPACITY
    reducer = Reducer(capacity, maps_s)
    reducer.run(0.8 * capacity, 90)
    accepted, _, longest_s = reducer.run(times * capacity, 120)
    assert accepted > 0.9 * capacity
    assert longest_s < 1
    reducer.run(0.8 * capacity, 5)
    assert reducer.run(0.8 * capacity, 30)[1] == 0


def test_a_surge_gets_no_idle_burst_while_the_work_of_earlier_jobs_is_still_to_come():
    reducer = Reducer(maps_s=(90,))
    assert reducer.run(0.8 * USUAL_CAPACITY, 6)[1] == 0
    assert sum(reducer.submit() for _ in range(1000)) < USUAL_CAPACITY


def test_a_load_that_it_can_hold_is_never_refused():
    assert Reducer().run(0.95 * USUAL_CAPACITY, 120)[1] == 0


def test_an_idle_reducer_with_a_third_of_a_core_takes_200_jobs_at_once_but_not_any_number():
    reducer = Reducer(cores=1 / 3)
    reducer.run(0, 10)
    assert 200 <= sum(reducer.submit() for _ in range(1000)) < 400


def test_a_stall_with_little_load_does_not_shut_the_next_wave_out():
    reducer = Reducer()
    reducer.observe(Usage(5, 0, 1, 0, 5))
    reducer.run(0, 5)
    assert all(reducer.submit() for _ in range(200))


@pytest.mark.parametrize("queued_s", [0.2, 0.4])
def test_one_brief_queue_does_not_undo_the_measured_speed(queued_s):
    capacity, calls = Capacity(1), 100_000 * TICK_S / WORK_PER_SYSTEM_CALL
    for _ in range(round(30 / TICK_S)):
        capacity.observe(Usage(TICK_S, 170_000 * TICK_S, 0.95, calls, 0.03))
    before = capacity.speed
    for _ in range(round(1 / TICK_S)):
        capacity.observe(Usage(TICK_S, 170_000 * TICK_S, 0.95, calls, queued_s))
    assert capacity.speed > 0.9 * before


def test_one_team_cannot_take_all_admission():
    reducer = Reducer()
    while reducer.submit(owner="greedy"):
        pass
    assert all(reducer.submit(owner="modest") for _ in range(50))
    assert not reducer.submit(owner="greedy")


@pytest.mark.parametrize("metrics", [(8, 12, 16), (16, 16, 16), (16, 8, 8)])
def test_the_largest_jobs_leave_room_for_small_ones(metrics):
    reducer = Reducer()
    for count in metrics:
        reducer.submit(large(1_000_000, count))
    assert len(reducer.state.jobs) >= 2
    assert reducer.state.open_cells <= Tuning().max_open_shards_per_reducer
    assert all(reducer.submit() for _ in range(200))


@pytest.mark.slow
def test_a_job_pays_for_its_shards_metrics_and_groups():
    groups = {f"g{index}": [(2 * index, 2 * index + 1)] for index in range(1000)}
    wide = Spec(2000, 3600, metrics=large(1, 16).metrics, groups=groups)
    rates = []
    for spec in Spec(20, 3600), SPEC, large(2000, 16), wide, large(100_000):
        reducer = Reducer()
        reducer.run(1000, 60, spec)
        rates.append(reducer.run(1000, 60, spec)[0])
    assert all(more > 1.5 * fewer > 0 for more, fewer in pairwise(rates))


def test_the_busiest_replica_sets_the_pace_but_a_sick_one_only_halves_it():
    def accepted(*shares):
        reducer = Reducer()
        reducer.others = [Pace(share * reducer.speed, is_outrun=True) for share in shares]
        reducer.run(USUAL_CAPACITY, 20)
        return reducer.run(USUAL_CAPACITY, 20)[0] / USUAL_CAPACITY

    assert accepted(0.5, 0.6) == pytest.approx(0.5, abs=0.02)
    assert accepted(0.01, 0.6) == pytest.approx(0.3, abs=0.02)


@pytest.mark.parametrize("machine", [0.3, 0.6, 1, 1.2])
def test_a_new_reducer_refuses_nothing_below_its_capacity(machine):
    capacity = machine * USUAL_CAPACITY
    assert Reducer(capacity).run(0.95 * capacity, 60)[1] == 0


def test_a_new_reducer_on_a_fast_machine_refuses_nothing_below_its_capacity():
    capacity = 2.5 * USUAL_CAPACITY
    assert Reducer(capacity, quickness=2.5).run(0.95 * capacity, 60)[1] == 0


# A new reducer's trace, every 2 s: work done and lost, in thousands a second, and its busy share.
FIRST_SECONDS = [(0, 2, 0.1), (0, 2, 0.04), (10, 7, 0.16), (13, 9, 0.19), (8, 8, 0.16), (20, 12, 0.28)]
FIRST_SECONDS += [(57, 122, 0.53), (127, 161, 0.54), (176, 158, 0.72), (230, 158, 0.67), (253, 162, 0.5)]


def test_submits_that_come_before_their_reports_do_not_pull_the_speed_down():
    capacity, full_load = Capacity(cores=1), [(364, 161, 0.95)] * 20
    speeds = []
    for done, lost, busy in FIRST_SECONDS + full_load:
        capacity.observe(Usage(2, 2000 * done, busy, 2000 * lost // WORK_PER_SYSTEM_CALL, 0))
        speeds.append(capacity.speed)
    assert speeds[-1] == pytest.approx((364 + 161) * 1000 / 0.95, rel=0.01)
    assert min(speeds) > 0.95 * speeds[-1]


def test_a_long_surge_with_short_queues_does_not_use_up_the_slack():
    capacity = Capacity(cores=1)
    for _ in range(1200):
        capacity.observe(Usage(0.25, 0.25 * capacity.safe_rate, capacity.safe_rate / 500_000, 0, 0))
    assert 0.8 < capacity.safe_rate / 500_000 < 0.9


def test_a_brief_surge_does_not_leave_a_steady_load_refused():
    reducer = Reducer()
    reducer.run(0.8 * USUAL_CAPACITY, 60)
    assert reducer.run(3 * USUAL_CAPACITY, 1)[1] > 0
    reducer.run(0.97 * USUAL_CAPACITY, 30)
    assert reducer.run(0.97 * USUAL_CAPACITY, 60)[1] == 0


@pytest.mark.slow
def test_a_surge_leaves_room_for_the_return_of_a_replica_that_is_down():
    def accepted(has_replica_down):
        reducer = Reducer()
        reducer.has_replica_down = has_replica_down
        reducer.run(2 * USUAL_CAPACITY, 60)
        return reducer.run(2 * USUAL_CAPACITY, 60)[0]

    assert 0.93 < accepted(True) / accepted(False) / 0.85 < 1


def test_a_sweep_leaves_room_for_its_teams_other_tasks_and_many_tasks_leave_room_for_another_team():
    def of(task):
        return Spec(50, 3600, rollouts_per_shard=1, task=f"evals:{task}")

    reducer = Reducer()
    while reducer.submit(of("sweep"), "greedy"):
        pass
    assert all(reducer.submit(of("other"), "greedy") for _ in range(50))
    assert not reducer.submit(of("sweep"), "greedy")
    assert not all(reducer.submit(of(f"t{number}"), "greedy") for number in range(1000))
    assert all(reducer.submit(of("sweep"), "modest") for _ in range(50))


def test_a_job_with_a_task_pays_for_its_close_when_that_comes():
    sweep, other = (Spec(50, 3600, rollouts_per_shard=1, task=f"evals:{task}") for task in ("sweep", "other"))
    reducer, work = Reducer(), FIRST_SPEED_PER_CORE * TICK_S
    assert work_of(sweep) == OPENING_WORK and work_of(sweep, 0) == OPENING_WORK + CLOSING_WORK
    assert reducer.submit(sweep)
    for _ in range(round(10 / TICK_S)):
        reducer.state.unpaid_work[None, sweep.task] = 1.2 * work
        reducer.observe(Usage(TICK_S, work, 1, 0, 0.1))
    assert not reducer.submit(sweep)
    assert all(reducer.submit(other) for _ in range(50))
