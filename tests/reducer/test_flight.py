"""Dealing a flight and counting its votes by sets, against the rules read one job and one vote at a time."""

import math
import random

import pytest
from clippool.reducer.flight import Flight, Request, Route
from clippool.reducer.messages import ABSTAIN, SEALED
from clippool.reducer.table import limits_of, squeeze

from clippool.model.report import PACKED
from clippool.model.spec import Spec

JOBS = range(6)
LIMITS = limits_of(Spec(shards=10, deadline_s=1))


def flight_of(reports, assigned=False):
    rows = b"".join(PACKED.pack(key, shard, 0, estimate, 1, 1) for key, shard, estimate in reports)
    return Flight([Request("w", rows, print)], assigned, 1)


def set_of(places):
    return sum(1 << place for place in places)


@pytest.mark.parametrize("seed", range(200))
def test_a_job_is_saved_by_two_replicas_in_one_epoch_and_by_nothing_less(seed):
    rng, flight, cast = random.Random(seed), flight_of((key, 0, 0.5) for key in JOBS), set()
    flight.deal(dict.fromkeys(JOBS, Route(("a", "b", "c"), LIMITS, False)))
    for _ in range(8):
        reducer, keys = rng.choice("abc"), sorted(rng.sample(JOBS, rng.randint(1, len(JOBS))))
        choices = rng.sample([0, 1, ABSTAIN, SEALED], rng.randint(1, 3))
        votes = {key: rng.choice(choices) for key in keys}
        sealed = flight.count_votes(reducer, set_of(keys), list(votes.values()))

        cast |= {(key, reducer, vote) for key, vote in votes.items() if vote >= 0}
        saved = {
            key for key, one, epoch in cast for other in set("abc") - {one} if (key, other, epoch) in cast
        }
        assert flight.unsaved == set_of(set(JOBS) - saved)
        assert sealed == set_of({key for key in keys if votes[key] == SEALED} - saved)
        assert all(flight.has_vote(key, reducer, 1) == ((key, reducer, 1) in cast) for key in JOBS)


def test_an_answer_with_too_few_votes_saves_nothing():
    flight = flight_of((key, 0, 0.5) for key in JOBS)
    flight.deal(dict.fromkeys(JOBS, Route(("a", "b", "c"), LIMITS, False)))
    flight.count_votes("a", set_of(JOBS), [0] * len(JOBS))
    with pytest.raises(IndexError):
        flight.count_votes("b", set_of(JOBS), [0, 0])
    assert flight.unsaved == set_of(JOBS)


@pytest.mark.parametrize("assigned", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_each_job_is_dealt_whole_to_its_replicas_or_left_undealt(seed, assigned):
    rng = random.Random(seed)
    keys = [rng.getrandbits(64) for _ in range(rng.choice([1, 8, 9, 300]))]
    reports = [(key, rng.randrange(11), rng.choice([0.5] * 9 + [math.nan])) for key in keys * 2]
    routes = {key: Route(tuple(rng.sample("abcde", 3)), LIMITS, rng.random() < 0.2) for key in keys[1:]}
    flight = flight_of(reports, assigned)
    shares = flight.deal(routes)

    invalid = {key for key, shard, estimate in reports if shard == 10 or math.isnan(estimate)}
    dealt = [key for key in routes if key not in invalid and (assigned or not routes[key].needs_ticket)]
    assert flight.undealt() == [key for key in keys if key not in dealt]
    assert shares.keys() == {reducer for key in dealt for reducer in routes[key].reducers}
    for reducer, (append, jobs) in shares.items():
        assert append.keys == [key for key in dealt if reducer in routes[key].reducers]
        assert append.runs == [squeeze(flight.runs[key]) for key in append.keys]
        assert jobs == set_of(map(keys.index, append.keys))
    assert flight.give_up(flight.unsaved) == dealt and not flight.unsaved
