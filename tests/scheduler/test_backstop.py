"""The leader's own time limit on a draw that has a declared one."""

import pytest

from tests.scheduler.scripts import Script


@pytest.mark.parametrize("is_paused", [True, False])
def test_a_draw_that_its_worker_does_not_charge_gets_no_declared_score(is_paused):
    """It takes 35 s, of which its worker charges under 10. The rest is a pause, or a wait for the loop."""
    world = Script([4], lambda _, held: setattr(held, "timeout_s", 0) or (2 if held.draw else 35))
    job = world.submit(4, rollout_timeout_s=10, cleanup_s=1, score_on_timeout=0)
    if is_paused:
        world.cut_off(0, 1, 31)
    world.end()
    assert set(job.scores().values()) == {1}
