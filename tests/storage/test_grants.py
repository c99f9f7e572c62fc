"""Pages of copies follow their measured cost."""

import pytest

from clippool.storage.grants import PAGE_S, Grant


def settled(key_s, **facts):
    grant = Grant()
    for _ in range(10):
        grant.note(grant.of(1024) * key_s, **facts)
    return grant.of(1024)


@pytest.mark.parametrize("key_s", [2e-5, 1e-4, 3e-4])
def test_a_busy_donors_page_takes_the_same_time_at_any_speed(key_s):
    assert settled(key_s, was_full=True, is_busy=True) * key_s == pytest.approx(PAGE_S, rel=0.05)


def test_idle_reducers_copy_whole_pages():
    assert settled(1e-3, was_full=True, is_busy=False) == 1024
