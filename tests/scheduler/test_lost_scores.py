"""A sound worker gains no evidence from draws that have no score, whether they are its own or the others'."""

import numpy as np
import pytest

from clippool.scheduler import checks, ranks
from clippool.scheduler.accounts import Accounts

SHARDS, ROLLOUTS = 200, 6
# Each takes uniform numbers, the shards' pass rates, and which draws are the tested worker's.
SCORES = {
    "pass or fail": lambda luck, rate, _: 1.0 * (luck > 1 - rate),
    "three grades": lambda luck, rate, _: np.digitize(luck + rate, [0.8, 1.2]) / 2,
    "zero or any": lambda luck, rate, _: luck * (luck > 1 - rate),
    "any": lambda luck, *_: luck,
}


def most_evidence(losses, score, seed=0):
    """Against a worker that runs one draw of each shard. Each of `losses` is for one batch of shards.

    It has the share of that worker's draws that are lost, and of the others'. A long draw is five times as
    likely to be. High scores are long in half of the shards, and low ones in the rest.
    """
    accounts, levels, random = Accounts(), [], np.random.default_rng(seed)
    rows, pages = np.array([accounts.row(("w", None))]), np.array([accounts.page("", np.zeros(0))])
    block, is_own = np.arange(SHARDS).repeat(ROLLOUTS), np.arange(SHARDS * ROLLOUTS) % ROLLOUTS == 0
    for own, others in losses:
        luck, rate = random.random(len(block)), random.uniform(0.3, 0.7, SHARDS)[block]
        scores, passes = score(luck, rate, is_own), luck > 1 - rate
        chance = np.where(is_own, own, others) * np.where(passes == block % 2, 5, 1) / 3
        scores[random.random(len(block)) < chance] = np.nan
        won = ranks.winnings(block, scores, 0.0 * block, 1.0 + 0 * block, is_own * 1, 2)
        accounts.credit(rows, pages, won[1:])
        levels.append(accounts.level[rows].item())
    return max(levels)


@pytest.mark.parametrize("kind", SCORES)
@pytest.mark.parametrize(
    "losses",
    [
        pytest.param([(3, 0.33)] * 10, id="it goes with its zone"),
        pytest.param([(3, 0.1)] * 10, id="it dies"),
        pytest.param([(0, 0.33)] * 30, id="another zone goes"),
        pytest.param([(0, 0.33)] * 20 + [(3, 0.02)] * 10, id="another zone goes, and then it dies"),
        pytest.param([(0.5, 0.02)] * 10 + [(0, 0.5)] * 10, id="the other way round"),
        pytest.param([(0, 0.8)] * 20, id="most others go"),
        pytest.param([(3, 0.8)] * 10, id="it goes with them"),
        pytest.param([(0.3, 0.1)] * 30, id="it is often preempted"),
        pytest.param([(0.3, 0.3)] * 30, id="all are"),
    ],
)
def test_losses_make_no_suspect(losses, kind):
    assert max(most_evidence(losses, SCORES[kind], seed) for seed in range(3)) < checks.CONVICTED / 2


@pytest.mark.parametrize("spread", [0.02, 0.5])
def test_wrong_scatter_is_found_though_a_tenth_of_the_draws_are_lost(spread):
    def score(luck, _, is_own):
        return 0.5 + (2 * luck - 1) * np.where(is_own, spread, 0.15)

    assert most_evidence([(0.1, 0.1)] * 3, score) > checks.CONVICTED
