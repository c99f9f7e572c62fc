"""How a worker keeps its parity group up to date, in virtual time."""

from itertools import pairwise

from clippool.worker import uplink
from tests.worker.test_machine import Scene, assignment

RUN_S = 30


def times_asked(parities, mates_at):
    """One slot gets a shard for each of `parities`, which runs for half of the time."""
    shards = [assignment(shard, 1, parity=parity) for shard, parity in enumerate(parities)]
    scene = Scene(*shards, slots=len(shards), seconds=lambda: RUN_S / 2)
    scene.peers, scene.is_saved = mates_at, True
    scene.until(RUN_S)
    return scene.asked_for_peers


def gaps_s(times):
    return [later - earlier for earlier, later in pairwise(times)]


def test_a_full_group_is_refreshed_slowly_and_only_while_a_parity_shard_runs():
    asked = times_asked([(4, 2)], lambda now: 5)
    assert asked[0] < uplink.RESEND_S and RUN_S / 2 - 2 * uplink.REGROUP_S < asked[-1] < RUN_S / 2
    assert min(gaps_s(asked)) >= uplink.REGROUP_S
    assert times_asked([None], lambda now: 5) == []


def test_a_fleet_smaller_than_the_group_is_asked_for_ever_less_often():
    gaps = gaps_s(times_asked([(4, 2)], lambda now: 2))
    assert gaps[0] < gaps[1] < gaps[2] < uplink.REGROUP_S <= min(gaps[3:])
    assert max(gaps) < uplink.REGROUP_S + 2 * uplink.RESEND_S


def test_a_growing_fleet_is_followed_closely_for_the_widest_running_shard():
    gaps = gaps_s(times_asked([(1, 1), (8, 2)], lambda now: min(9, 1 + int(now / uplink.RESEND_S))))
    assert max(gaps[:8]) < 2 * uplink.RESEND_S and min(gaps[8:]) >= uplink.REGROUP_S
