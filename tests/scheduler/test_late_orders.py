"""Of two copies of a rollout, the one that starts first counts, however late its rival's order came."""

import pytest

from clippool.model.provenance import unpack_scores
from tests.scheduler.spread import SpreadFleet


def counted_copy(lengths_s, is_late):
    """Attempt 0 is cleared for rollout 1 at 1 s, and attempt 1 at 1.4 s. A late order comes at 1.9 s."""

    class Late(SpreadFleet):
        def _serve(self, number, clock, message, reply):
            def held(answer):
                is_held = is_late and number == workers.get(0) and 0.9 < self.now < 1.9
                clock.call_at(1.9 if is_held else self.now, lambda: reply(answer))

            super()._serve(number, clock, message, held)

    def draw(worker, given, rollout):
        workers[given.attempt] = worker
        return float(given.attempt), lengths_s[given.attempt] if rollout else 1 + 0.4 * given.attempt

    workers = {}
    fleet = Late([1, 1], draw)
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2")
    source = fleet.run() and job.reports[0].source
    assert not source.lost
    return unpack_scores(source.scores)[1]


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("lengths_s", [(5, 5), (0.01, 5), (5, 0.01), (0.01, 0.01)])
def test_the_choice_follows_the_starts_and_not_the_lengths(lengths_s, is_late):
    assert counted_copy(lengths_s, is_late) == is_late
