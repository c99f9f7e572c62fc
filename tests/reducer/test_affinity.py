import os
import threading

import pytest

from clippool.server.affinity import Affinity, should_pin


@pytest.mark.parametrize(
    ("busy", "waited", "pins"), [(0.8, 0.15, True), (0.2, 0, False), (0.5, 0.5, False)], ids=str
)
def test_it_pins_only_while_it_is_busy_and_has_its_core_to_itself(busy, waited, pins):
    assert should_pin(busy, waited) == pins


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
