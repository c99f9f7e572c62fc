"""The limit on open jobs, fed by a made-up load in virtual time."""

from collections import Counter
from types import SimpleNamespace

from clippool.model.cluster import Tuning
from clippool.model.spec import Spec
from clippool.protocol.admission import MIN_LIMIT, Admission
from clippool.protocol.state import weight_of

SPEC, TICK_S = Spec(2000, 3600), 0.05
WEIGHT = weight_of(SPEC)


class Load:
    """Jobs fall due 10 s after they get in, and are then cleared at a fixed speed."""

    def __init__(self, jobs_per_s):
        self.state = SimpleNamespace(jobs=[], weight=0, open_shards=0, weight_by_owner=Counter())
        self.admission, self.speed, self.now = Admission(self.state, Tuning()), jobs_per_s, 0
        self.admission.set_share(1)

    def offer(self, count, owner=None):
        for accepted in range(count):
            if self.admission.refusal(SPEC, owner, None):
                return accepted
            self.state.jobs.append(self.now)
            self.state.weight += WEIGHT
            self.state.weight_by_owner[owner] += WEIGHT
        return count

    def run(self, offered_per_s, seconds):
        """Jobs cleared a second, and the longest wait."""
        cleared, longest_s, jobs = 0, 0, self.state.jobs
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            self.offer(round(offered_per_s * TICK_S))
            for _ in range(round(self.speed * TICK_S)):
                if jobs and self.now - jobs[0] >= 10:
                    self.admission.on_closed(WEIGHT, self.now - jobs.pop(0))
                    self.state.weight -= WEIGHT
                    self.state.weight_by_owner[None] -= WEIGHT
                    cleared += 1
            delay_s = max(self.now - jobs[0] - 10, 0) if jobs else 0
            longest_s = max(longest_s, delay_s)
            self.admission.observe(delay_s, 0.2, TICK_S)
        return cleared / seconds, longest_s


def test_two_thousand_jobs_get_in_at_once():
    assert Load(100).offer(2000) == 2000


def test_a_surge_is_refused_and_the_accepted_jobs_keep_their_pace():
    load = Load(200)
    load.run(160, 40)
    cleared_per_s, longest_s = load.run(1000, 120)
    assert cleared_per_s > 0.9 * 200
    assert longest_s < 3


def test_a_stall_with_little_load_does_not_shut_the_next_wave_out():
    load = Load(100)
    load.offer(10)
    load.admission.observe(5, 0, 0.5)
    assert load.admission.limit == MIN_LIMIT
    load.run(0, 1)
    assert load.offer(1500) == 1500


def test_one_team_cannot_take_all_admission():
    load = Load(100)
    assert load.offer(10_000, "greedy") < 10_000
    assert load.offer(1, "greedy") == 0
    assert load.offer(100, "modest") == 100


def test_a_job_that_closes_as_it_opens_does_no_harm():
    load = Load(100)
    load.admission.on_closed(WEIGHT, 0)
    load.run(0, 1)
    assert load.offer(100) == 100
