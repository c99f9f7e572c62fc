import pytest

from clippool.protocol.linger import MIN_GAP_S, SLOT_S, Linger


def sends(linger, start, end, frames):
    """When batches go while reports keep coming."""
    times, now = [], start
    while (now := now + max(linger.wait_s(now, now, frames), 0)) < end:
        linger.spend(now, frames)
        times.append(now)
    return times


@pytest.mark.parametrize(("reducers", "frames", "round_s"), [(3, 3, SLOT_S), (12, 1, SLOT_S), (12, 12, 0.03)])
def test_a_burst_goes_at_once_and_a_lasting_load_in_rounds_at_the_same_times_of_day(
    reducers, frames, round_s
):
    linger = Linger()
    linger.reducers = reducers
    for start in 0.0042, 5.0077:
        times = sends(linger, start, start + 1, frames)
        assert times[:3] == pytest.approx([start, start + MIN_GAP_S, start + 2 * MIN_GAP_S])
        rounds = [time / round_s for time in times[-10:]]
        assert rounds == pytest.approx(range(round(rounds[0]), round(rounds[0]) + 10))
