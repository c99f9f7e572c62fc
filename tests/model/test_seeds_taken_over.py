"""A job's size decides its rollouts' seeds."""

import json

import pytest

from clippool.model.errors import Invalid
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.model.takeover import adds_rollouts, spec_taking_over


def test_a_from_job_gives_no_seed_to_two_rollouts():
    old = Spec(50, 60, task="t:f", rollouts_per_shard=20, seed=1)

    def taken_over(**more):
        spec = spec_taking_over(Submission.of(Spec(100, 60, task="t:f", from_job="old", **more)), old, [])
        adds_rollouts(spec, old, [])
        return spec

    assert taken_over().rollouts_per_shard == 20
    with pytest.raises(Invalid, match="same seeds"):
        taken_over(rollouts_per_shard=10)


def test_a_from_job_keeps_its_checkpoint_unless_its_earlier_job_could_name_none():
    def affinity(had, old_format=14, **given):
        body = json.dumps({"shards": 5, "deadline_s": 60, "from_job": "old", **given}).encode()
        old = Spec(5, 60, task="t:f", seed=1, affinity=had)
        return spec_taking_over(Submission.parse(body), old, [], old_format).affinity

    assert affinity("a") == affinity("a", affinity="a") == affinity(None, 13, affinity="a") == "a"
    for had, given in ("a", "b"), ("a", None), (None, "b"):
        with pytest.raises(Invalid, match="has another affinity"):
            affinity(had, affinity=given)
