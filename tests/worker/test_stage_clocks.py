"""A rollout's time limit stands still during its set-up, which has a limit of its own."""

from clippool.worker.attempt import Attempt

from clippool.worker.commands import Progress
from tests.worker.test_machine import assignment


def test_each_clock_goes_on_from_where_it_stood():
    def due_after(now, is_between, steps=0):
        attempt.advance(Progress(0, steps, steps + 1, 5, is_between=is_between), now)
        return attempt.times_out_at

    attempt = Attempt(0, "t", assignment(timeout_s=10, cleanup_s=60), "rollout", 0)
    assert due_after(2, True) == 70
    assert due_after(20, False) == 20 + 10
    assert due_after(24, True) == 24 + (70 - 20)
    assert due_after(54, False) == 54 + (10 - 4)
    assert due_after(55, False, steps=1) == 55 + 10
    assert due_after(57, True, steps=1) == 55 + 70
