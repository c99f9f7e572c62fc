import os
import threading

import pytest

from clippool.server.affinity import AWAY_S, Affinity, home_core, should_pin


@pytest.mark.parametrize(
    ("busy", "waited", "pins"), [(0.8, 0.15, True), (0.2, 0, False), (0.5, 0.5, False)], ids=str
)
def test_it_pins_only_while_it_is_busy_and_has_its_core_to_itself(busy, waited, pins):
    assert should_pin(busy, waited) == pins


def test_reducers_have_homes_only_where_there_is_about_a_core_for_each():
    assert [home_core(number, 3, {9, 4, 6, 7}) for number in range(3)] == [4, 6, 7]
    assert home_core(2, 3, {0, 1}) is home_core(0, 4, set(range(64))) is None


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_an_idle_reducer_is_at_home_except_after_another_program_has_wanted_that_core():
    affinity = Affinity(home := max(allowed := os.sched_getaffinity(0)))
    try:
        for waited, now, cores in (0, 1, {home}), (0.5, 2, allowed), (0, 3, allowed), (0, 2 + AWAY_S, {home}):
            affinity.review(0.05, waited, now)
            assert os.sched_getaffinity(0) == cores
    finally:
        affinity.set_pinned(False)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_only_followers_share_the_core_and_all_get_their_cores_back():
    allowed, affinity, done = os.sched_getaffinity(0), Affinity(), threading.Event()
    log, other = (threading.Thread(target=done.wait, name=name) for name in ("log", "archive-read_0"))
    log.start()
    try:
        affinity.set_pinned(True)
        other.start()
        affinity.set_pinned(True)
        assert len(own := os.sched_getaffinity(0)) == 1
        assert [os.sched_getaffinity(one.native_id) for one in (log, other)] == [own, allowed]
        affinity.set_pinned(False)
        assert all(os.sched_getaffinity(one) == allowed for one in (0, log.native_id, other.native_id))
    finally:
        os.sched_setaffinity(0, allowed)
        done.set()
