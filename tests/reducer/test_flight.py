"""Counting votes by sets, against the rule read one vote at a time."""

import random

import pytest

from clippool.reducer.flight import Flight
from clippool.reducer.messages import ABSTAIN, SEALED

JOBS = range(1, 7)


@pytest.mark.parametrize("seed", range(200))
def test_a_job_is_saved_by_two_replicas_in_one_epoch_and_by_nothing_less(seed):
    rng, flight, cast = random.Random(seed), Flight([], False, 1), set()
    flight.unsaved.update(JOBS)
    for _ in range(8):
        reducer, keys = rng.choice("abc"), rng.sample(JOBS, rng.randint(1, len(JOBS)))
        choices = rng.sample([0, 1, ABSTAIN, SEALED], rng.randint(1, 3))
        votes = {key: rng.choice(choices) for key in keys}
        sealed = flight.count_votes(reducer, keys, list(votes.values()))

        cast |= {(key, reducer, vote) for key, vote in votes.items() if vote >= 0}
        saved = {
            key for key, one, epoch in cast for other in set("abc") - {one} if (key, other, epoch) in cast
        }
        assert flight.unsaved == set(JOBS) - saved
        assert sealed == {key for key in keys if votes[key] == SEALED} - saved
