import json
import random

import msgspec
import pytest

from clippool.model.codec import from_json, to_json
from clippool.model.errors import Conflict, Invalid
from clippool.model.ranges import ids_in, ranges_of
from clippool.model.spec import Spec, StoredSpec
from clippool.model.submission import Submission

FORMAT_1 = (
    "shards deadline_s min_coverage rollouts_per_shard value_range weighting close task params redundancy "
    "seed labels from_job"
)


def parse(**fields):
    return Submission.parse(json.dumps({"shards": 6, "deadline_s": 1} | fields).encode())


@pytest.mark.parametrize(
    "fields", [{}, {"task": "a:b"}, {"task": "a:b", "assignment": "random", "priority": 0}]
)
def test_a_spec_that_uses_nothing_new_is_written_as_the_first_format_was(fields):
    spec = parse(**fields).spec
    assert list(json.loads(to_json(spec))) == FORMAT_1.split()
    assert spec.assignment == ("random" if fields else "unknown")


@pytest.mark.parametrize(
    "fields",
    [{"assignment": "random"}, {"weighting": "shards"}, {"priority": 1}, {"groups": {"a": [[0, 5]]}}],
)
def test_a_feature_of_format_2_survives_the_store(fields):
    spec = parse(**fields).spec
    assert StoredSpec(StoredSpec.of(spec).packed).spec == spec == from_json(to_json(spec), Spec)


@pytest.mark.parametrize("fields", [{"own_scores": True}, {"metrics": {"a": {}, "b": {"judge": True}}}])
def test_a_feature_of_format_3_survives_the_store(fields):
    spec = parse(priority=1, **fields).spec
    assert StoredSpec(StoredSpec.of(spec).packed).spec == spec == from_json(to_json(spec), Spec)


def test_a_stored_spec_keeps_a_field_that_the_api_would_refuse():
    later = {"shards": 6, "deadline_s": 1, "colour": "red"}
    stored = StoredSpec(msgspec.msgpack.encode(later))
    assert stored.spec.shards == 6
    passed_on = msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=StoredSpec)
    assert msgspec.msgpack.decode(passed_on.packed) == later
    with pytest.raises(Invalid, match="colour"):
        parse(colour="red")


def test_only_a_declared_minimum_turns_inference_on_but_an_older_job_is_still_the_same_job():
    assert (parse().spec.close, parse(min_coverage=0.98).spec.close) == ("manual", "auto")
    older = Spec(6, 1, close="auto", seed=5)
    parse().check_same("j", older, accepted_in_format=1)
    for asked, accepted_in in [(parse(), 2), (parse(close="manual"), 1)]:
        with pytest.raises(Conflict, match="close"):
            asked.check_same("j", older, accepted_in)


def test_specs_compare_by_meaning():
    known = parse(groups={"a": [[0, 4, 2]], "b": [[1, 5, 2]]}, metrics={"x": {}, "y": {}}).spec
    parse(groups={"b": [1, 3, 5], "a": [4, 2, 0]}, metrics={"x": {}, "y": {}}).check_same("j", known)
    with pytest.raises(Conflict, match="groups, metrics"):
        parse(groups={"a": [1, 3, 5], "b": [4, 2, 0]}, metrics={"y": {}, "x": {}}).check_same("j", known)


@pytest.mark.parametrize(
    ("fields", "named"),
    [
        ({"groups": {"a": [[0, 4]]}}, "shard 5 is in no group"),
        ({"groups": {"a": [[0, 3]], "b": [[3, 5]]}}, "shard 3 is in both"),
        ({"groups": {"a": [[0, 6]]}}, "0 to 5"),
        ({"groups": {"a": [[0, 5, 0]]}}, "step"),
        ({"groups": {"a": [[0, 10**30]]}}, "0 to 5"),
        ({"groups": {"a": [[0, 5]], "b": []}}, "no shards"),
        ({"metrics": {"x": {"range": [0, 1]}}}, "range"),
        ({"metrics": {"x": {"value_range": [1, 0]}}}, "value_range"),
        ({"metrics": {str(n): {} for n in range(17)}}, "metrics"),
        ({"metrics": {"x": {}}, "value_range": [0, 1]}, "its own value_range"),
    ],
)
def test_a_bad_field_is_named(fields, named):
    with pytest.raises(Invalid, match=named):
        parse(**fields)


@pytest.mark.slow
def test_any_interleaving_of_a_hundred_thousand_shards_fits():
    suites = random.Random(1).choices(range(10), k=100_000)
    ids = [[shard for shard, one in enumerate(suites) if one == suite] for suite in range(10)]
    assert all(ids_in(ranges_of(some), 100_000, "").tolist() == some for some in ids)
    for written in (ranges_of, lambda some: [[shard, shard] for shard in some]):
        groups = {str(suite): written(some) for suite, some in enumerate(ids)}
        assert parse(shards=100_000, groups=groups).spec.group_index().tolist() == suites
