"""When `wanted` stops waiting for a look's last shards."""

import pytest

from clippool.server.look_times import Cursor, LookTimes, guess_longest_s

LOOKS = 100, 150, 2000
SHARD_S = 100


def at(start, generation=0):
    return Cursor("job", start, generation)


def hand_out(times, cursor, to, now, reports=0):
    times.is_overdue(cursor, reports, 0, now)
    times.move(cursor, to, LOOKS, now)


def first_overdue_s(times, cursor, handed_at, skew_s=0, poll_s=2):
    """All shards but one report after `SHARD_S`."""
    for since_s in range(poll_s, 2000, poll_s):
        reports = (cursor.start - 1) * (since_s >= SHARD_S)
        if (
            times.is_overdue(cursor, reports, max(since_s - SHARD_S + skew_s, 0), handed_at + since_s)
            and reports
        ):
            return since_s
    return None


@pytest.mark.parametrize("skew_s", [0, 5, -5, 1e9, -1e9])
def test_a_straggler_has_three_times_as_long_as_the_others_whatever_the_wall_clocks_say(skew_s):
    hand_out(times := LookTimes(), at(0), at(100), 5000)
    assert first_overdue_s(times, at(100), 5000, skew_s) == pytest.approx(3 * SHARD_S, abs=8)


def test_a_caller_that_seldom_asks_does_not_make_the_other_shards_seem_long():
    hand_out(times := LookTimes(), at(0), at(100), 0)
    assert first_overdue_s(times, at(100), 0, poll_s=400) == 400


@pytest.mark.parametrize(("cursor", "to"), [(at(0), at(100)), (at(100), at(150))])
def test_a_new_loop_and_a_later_look_are_timed_afresh(cursor, to):
    hand_out(times := LookTimes(), at(0), at(100), 0)
    hand_out(times, cursor, to, 5000, reports=cursor.start)
    assert first_overdue_s(times, to, 5000) == 3 * SHARD_S + 2


def test_the_last_of_a_looks_small_batches_is_not_overdue_at_once():
    times = LookTimes()
    for start in range(100):
        hand_out(times, at(start), at(start + 1), start * SHARD_S, reports=start)
    assert not times.is_overdue(at(100), 99, SHARD_S, 100 * SHARD_S)


def test_a_redone_shard_has_three_times_as_long_as_the_first_runs():
    hand_out(times := LookTimes(), at(0), at(100), 0)
    times.is_overdue(at(100), 100, 0, SHARD_S)
    hand_out(times, at(100), at(100, 1), 5000, reports=99)
    assert [times.is_overdue(at(100, 1), 99, 1e9, now) for now in (5299, 5301)] == [False, True]


def test_a_process_that_is_first_asked_midway_does_not_hold_the_look():
    times = LookTimes()
    assert [times.is_overdue(at(100), 99, 1e9, now) for now in (70, 72, 74)] == [False, False, True]


@pytest.mark.parametrize(("is_timed", "limit_s"), [(True, 3 * SHARD_S), (False, 3 * 1000)])
def test_a_rerun_in_a_new_loop_has_three_times_the_longest_shard_or_else_the_jobs_age(is_timed, limit_s):
    times = LookTimes()
    if is_timed:
        hand_out(times, at(0), at(100), 0)
        times.is_overdue(at(100), 100, 0, SHARD_S)
    hand_out(times, at(0), at(7, 1), 1000, reports=99)
    ages = 1000 + limit_s - 1, 1000 + limit_s + 1
    assert [times.is_rerun_overdue(at(7, 1), age_s, age_s) for age_s in ages] == [False, True]


@pytest.mark.parametrize(("age_s", "limit_s"), [(SHARD_S, 3 * SHARD_S), (3200, 100), (4000, 3)])
def test_a_process_asked_midway_waits_by_the_jobs_age_and_the_time_left(age_s, limit_s):
    times, guess_s = LookTimes(), guess_longest_s(age_s, 3600)
    asked = [times.is_overdue(at(100), 98, 1e9, now, guess_s) for now in (0, limit_s - 1, limit_s + 1)]
    assert asked == [False, False, True]
