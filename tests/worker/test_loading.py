"""A load belongs to no attempt, so it needs a limit of its own."""

from clippool.model.limits import MAX_REST_S
from clippool.model.preparing import FIRST_PATIENCE_S, Patience


def test_a_load_goes_on_while_its_job_asks_and_each_one_that_is_given_up_doubles_the_wait():
    """A job rests for at most as long as it has been turned away so far."""
    patience, rests_until = Patience(), 0
    patience.note_start("slow", 0)
    for now in range(3600):
        assert not patience.has_run_out("other", now)
        if now >= rests_until:
            assert not patience.has_run_out("slow", now)
            rests_until = now + min(now + 1, MAX_REST_S)
    for wait_s in FIRST_PATIENCE_S, 2 * FIRST_PATIENCE_S:
        patience.note_start("gone", now)
        assert not patience.has_run_out("other", now + wait_s - 1)
        now += wait_s
        assert patience.has_run_out("other", now)
