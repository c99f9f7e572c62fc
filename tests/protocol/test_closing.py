import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from clippool.protocol.job.closing import CLIENT_RETRY_S, EXTENSION_S, MAX_DRAIN_S, MIN_PATIENCE_S, Arrivals


def replay(shards, min_shards, events):
    """The time at which the end is inferred, and how many shards are in by then."""
    arrivals, counted, ends_at = Arrivals(shards, 0.0), 0, math.inf
    for now, new_shards in events:
        if ends_at < now:
            break
        arrivals.add(now, new_shards)
        counted += new_shards
        if counted >= min_shards:
            ends_at = arrivals.inferred_end_at()
    return ends_at, counted


def steady(start, end, batches, size=1):
    return [(start + (end - start) * (at + 1) / batches, size) for at in range(batches)]


def test_nothing_is_inferred_before_the_first_arrival():
    arrivals = Arrivals(10, 0.0)
    arrivals.add(1.0, 0)
    arrivals.disturb(2.0)
    assert arrivals.inferred_end_at() == math.inf


def test_a_burst_ends_after_the_least_patience_however_long_the_job_queued():
    assert replay(2000, 1960, [(900.0, 1980)]) == (900 + MIN_PATIENCE_S, 1980)


def test_reaching_the_minimum_is_no_reason_to_end():
    assert replay(2000, 1000, steady(0, 10, 1990))[1] == 1990


def test_slow_workers_do_not_hold_a_large_job_open():
    ends_at, counted = replay(100_000, 98_000, steady(0, 10, 990, 100) + steady(10, 210, 1000))
    assert counted >= 99_000
    assert ends_at < 12.5


def test_the_wait_for_a_straggler_is_not_learned_as_a_pause():
    assert replay(60, 59, [*steady(0, 5, 58), (80.0, 1)]) == (80 + MIN_PATIENCE_S, 59)


@pytest.mark.parametrize("waves", [(600, 600, 600, 180), (600, 54), (600, 600, 600, 20)])
def test_a_thin_last_wave_is_waited_for(waves):
    events = [event for at, size in enumerate(waves, 1) for event in steady(900 * at, 900 * at + 1, size)]
    assert replay(sum(waves) + 5, 0.85 * sum(waves), events)[1] == sum(waves)


def test_a_trial_shard_long_before_the_map_does_not_delay_its_end():
    ends_at, _ = replay(2000, 1960, [(1.0, 1), *steady(3600, 3610, 1980)])
    assert ends_at == pytest.approx(3610 + MIN_PATIENCE_S)


@pytest.mark.parametrize("pause_s", [0.01, 0.5, 1.9, 3, 60])
@pytest.mark.parametrize(("shards", "min_shards"), [(3, 1), (10, 5), (100, 98), (5000, 4900)])
def test_a_loop_is_never_cut_off(shards, min_shards, pause_s):
    assert replay(shards, min_shards, steady(0, shards * pause_s, shards))[1] == shards


def test_silence_during_a_disturbance_proves_nothing_and_is_not_learned():
    arrivals = Arrivals(2000, 0.0)
    arrivals.add(1.0, 1500)
    arrivals.disturb(60.0)
    assert 61 < arrivals.inferred_end_at() == 60 + CLIENT_RETRY_S + MIN_PATIENCE_S / 2 + EXTENSION_S
    arrivals.add(60.1, 480)
    assert arrivals.inferred_end_at() == 60.1 + MIN_PATIENCE_S
    assert 60 + CLIENT_RETRY_S < arrivals.drained_at(60.0) <= 60 + MAX_DRAIN_S


def test_a_stall_is_not_learned_though_its_backlog_arrives_before_it_is_noticed():
    arrivals = Arrivals(2000, 0.0)
    arrivals.add(1.0, 1500)
    arrivals.add(9.0, 480)
    arrivals.disturb(9.05)
    assert arrivals.inferred_end_at() == 9.05 + MIN_PATIENCE_S


@pytest.mark.parametrize("counted", [1800, 1980])
def test_a_flapping_node_does_not_keep_a_long_job_open(counted):
    arrivals = Arrivals(2000, 0.0)
    for now, new_shards in steady(600, 3600, counted):
        arrivals.add(now, new_shards)
    undisturbed_at = arrivals.inferred_end_at()
    for now in range(3600, int(undisturbed_at) - 15, 15):
        arrivals.disturb(now)
    assert arrivals.inferred_end_at() == undisturbed_at > 3615


def test_the_drain_is_short_when_quiet_and_lasts_while_reports_land():
    arrivals = Arrivals(2000, 0.0)
    arrivals.add(9.0, 1960)
    assert 10 < arrivals.drained_at(10.0) < 10.2
    for now, new_shards in steady(10, 10.7, 7, size=5):
        assert arrivals.drained_at(10.0) > now
        arrivals.add(now, new_shards)


def test_a_trickle_does_not_prolong_the_drain():
    arrivals = Arrivals(2000, 0.0)
    arrivals.add(9.0, 1960)
    arrivals.add(10.1, 1)
    assert 10.1 < arrivals.drained_at(10.0) < 10.2


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.lists(st.tuples(st.floats(0, 1e4), st.integers(0, 5000)), min_size=1), st.integers(1, 10_000))
@pytest.mark.slow
def test_both_times_are_finite_and_the_drain_is_bounded(steps, missing):
    arrivals, now = Arrivals(sum(new for _, new in steps) + 1 + missing, 0.0), 0.0
    arrivals.add(now, 1)
    for gap_s, new_shards in steps:
        now += gap_s
        arrivals.add(now, new_shards) if new_shards else arrivals.disturb(now)
        assert now <= arrivals.inferred_end_at() < math.inf
        assert now < arrivals.drained_at(now) <= now + MAX_DRAIN_S


@pytest.mark.parametrize(("age_s", "least_s", "most_s"), [(5, 2, 3), (3600, 300, 600)])
def test_after_a_restart_the_patience_follows_the_age_of_the_job(age_s, least_s, most_s):
    arrivals = Arrivals(2000, 0.0)
    arrivals.resume(0.0, 1970, age_s)
    assert least_s < arrivals.inferred_end_at() < most_s


def test_a_fleet_that_stops_at_full_speed_gets_one_extension():
    first, second = steady(0, 2, 100, 12), steady(6, 6.5, 25, 12)
    assert 2 + MIN_PATIENCE_S + EXTENSION_S <= replay(2000, 1000, first)[0] < 5 + EXTENSION_S
    ends_at, counted = replay(2000, 1000, first + second)
    assert counted == 1500
    assert ends_at < 5 + EXTENSION_S


def test_neither_a_few_stragglers_nor_a_map_that_tails_off_extends_the_wait():
    assert replay(2000, 1960, steady(0, 2, 99, 20))[0] == 2 + MIN_PATIENCE_S
    assert replay(2000, 1600, steady(0, 2, 90, 20) + steady(2, 4, 40))[0] < 4 + 2.5
