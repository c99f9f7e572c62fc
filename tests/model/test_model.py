import math
import random

import pytest

from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid
from clippool.model.job import Job, Result
from clippool.model.report import summarize
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.model.submission import Submission


@pytest.mark.parametrize("share", [0, 0.01, 0.5, 0.99, 1])
def test_a_shard_set_acts_as_a_set_and_survives_json(share):
    rng = random.Random(1)
    shards = {shard for shard in range(3000) if rng.random() < share}
    counted = ShardSet.of(shards)
    assert list(counted) == sorted(shards)
    assert [shard for shard in range(-1, 3001) if shard in counted] == sorted(shards)
    assert counted.complement(3000) == set(range(3000)) - shards
    result = Result(coverage=share, counted=counted, missing=counted.complement(3000))
    job = Job(id="j", status="incomplete", spec=Spec(3000, 1.0), accepted_at="", result=result)
    assert from_json(to_json(job), Job) == job


@pytest.mark.parametrize("min_coverage", [0.07, 0.29, 0.56, 0.9, 0.98, 1, 1e-9])
def test_the_least_count_is_the_first_that_reaches_the_coverage(min_coverage):
    for shards in range(1, 300):
        wanted = next(count for count in range(1, shards + 1) if count / shards >= min_coverage)
        assert Spec(shards, 1, min_coverage).min_shards == wanted


@pytest.mark.parametrize(
    ("extra", "named"),
    [
        ('"value_range": [1, 0]', "value_range"),
        ('"redundancy": "replicate:2"', "needs a task"),
        ('"task": "a:b", "redundancy": "parity:0+1"', "redundancy"),
        ('"min_coverage": 0', "min_coverage"),
        ('"shard": 1', "shard"),
    ],
)
def test_a_bad_spec_names_its_field(extra, named):
    with pytest.raises(Invalid, match=named):
        Submission.parse(f'{{"shards": 5, "deadline_s": 1, {extra}}}'.encode())


def test_equal_scores_have_their_own_value_and_no_spread():
    assert summarize([0.1] * 3) == (0.1, math.inf, 3)
    assert summarize([1, 0, 0, 1]) == (0.5, 12, 4)
