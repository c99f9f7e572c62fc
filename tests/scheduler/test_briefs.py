"""Grants with large briefs are paced by their bytes."""

from collections import Counter

import pytest

from clippool.scheduler import briefs
from tests.scheduler.scripts import Script


class Measured(Script):
    def __init__(self, *arguments):
        self.sent = []
        super().__init__(*arguments)

    def call(self, method, *arguments):
        found = super().call(method, *arguments)
        if method == "answers":
            self.sent += [(self.now, size) for size in found.sizes.tolist()]
        return found


@pytest.mark.parametrize(("slots", "rollouts"), [([400], 1), ([10] * 40, 20)])
def test_no_answer_and_no_turn_carries_too_much_and_a_small_job_does_not_wait(slots, rollouts, monkeypatch):
    monkeypatch.setattr(briefs, "MAX_UNSTARTED_BYTES", 200_000)
    monkeypatch.setattr(briefs, "BYTES_PER_S", 4_000_000)
    world = Measured(slots, lambda *_: 0.3)
    for _ in range(200 // rollouts):
        world.submit(rollouts, params={"prompt": "x" * 20_000})
    small = world.submit(2)
    assert world.finish(small) < 1 and world.end() < 30
    by_time = Counter()
    for at, size in world.sent:
        by_time[at] += size
    assert max(size for _, size in world.sent) < 250_000 and max(by_time.values()) < 600_000
