"""A shard's several tasks are no repeats of each other, and two names are two shards."""

import json

import pytest

from clippool.model.errors import Invalid
from tests.commands import as_csv
from tests.formats.test_rivals import means

TASKS = [(at // 4, f"q{at}", int(at % 4 == 0)) for at in range(12)]


@pytest.mark.parametrize(
    "ids", ["shard,task_id", "shard,question_id", "passage,task_id", "passage,sample_id"]
)
@pytest.mark.parametrize("attempt", [False, True])
def test_a_rerun_replaces_only_its_own_task(read, ids, attempt):
    rows = [(*row, 0) for row in TASKS] + [(shard, task, 1, 1) for shard, task, _ in TASKS[1::4]]
    text = as_csv(f"{ids},score,{'attempt' if attempt else 'round'}", rows)
    reports = read(text, repeats="last", shard_by="passage" if "passage" in ids else None)
    assert means(reports) == {(0.5, 4)}


def test_tasks_that_never_ran_again_all_count(read):
    assert means(read(as_csv("shard,task_id,score", TASKS), repeats="last")) == {(0.25, 4)}


@pytest.mark.parametrize("header", ["shard,id,score,round", "shard,sample_id,score,attempt"])
def test_a_rerun_under_a_new_id_of_its_own_replaces_the_shard(read, header):
    rows = [(shard, f"r{shard}{run}", run, run) for shard in range(3) for run in (0, 1)]
    assert means(read(as_csv(header, rows), repeats="last")) == {(1, 1)}


@pytest.mark.parametrize("task", ["task_id", "question_id"])
def test_the_lists_of_a_shards_tasks_all_count(read, task):
    records = [{"shard": shard, task: name, "scores": [score, score]} for shard, name, score in TASKS]
    assert means(read(json.dumps(records))) == means(read(json.dumps(records * 2))) == {(0.25, 8)}
    records += [one | {"scores": [1, 1]} for one in records[1::4]]
    with pytest.raises(Invalid, match="--repeats last"):
        read(json.dumps(records))
    assert means(read(json.dumps(records), repeats="last")) == {(0.5, 8)}


def test_the_lists_of_a_shards_tasks_all_count_whoever_ran_them(read):
    records = [{"shard": at, "task_id": name, "worker": name, "scores": [one] * 2} for at, name, one in TASKS]
    assert means(read(json.dumps(records))) == {(0.25, 8)}


def test_lists_that_may_be_of_several_tasks_must_be_explained(read):
    text = json.dumps([{"shard": at, "problem": name, "scores": [one] * 2} for at, name, one in TASKS])
    with pytest.raises(Invalid, match="--repeats rollouts"):
        read(text)
    assert means(read(text, repeats="rollouts")) == {(0.25, 8)}


def test_rival_lists_of_a_shards_one_task_count_once(read):
    records = [{"shard": 0, "task_id": "a", "attempt": at, "scores": [at, at]} for at in (1, 0)]
    assert means(read(json.dumps(records))) == {(0, 2)}


def test_the_reports_of_a_shards_tasks_are_not_taken_for_repeats(read):
    rows = [(*row, "", 5) for row in TASKS]
    for repeats, times in (None, 1), ("last", 2):
        text = as_csv("shard,task_id,estimate,precision,n", rows * times)
        with pytest.raises(Invalid, match=r"another task .* --shard-by"):
            read(text, repeats=repeats)
        assert len(read(text, repeats=repeats, shard_by="task_id").rows) == 12


@pytest.mark.parametrize("blank", ["", "n/a"])
def test_names_with_an_underscore_are_no_numbers(read, blank):
    names = ["1_10", "11_0", "1_11", "11_1"]
    reports = read(as_csv("shard,score", [*((name, 1) for name in names), ("2_0", blank)]))
    assert reports.names == sorted([*names, "2_0"])


def test_a_shard_is_charged_to_the_worker_of_its_first_score(read):
    rows = [("a", 1, "w1", 1), ("a", 2, "w2", 0), ("b", 1, "w1", 1), ("b", 2, "w1", 1)]
    rows += [("c", 1, "w2", 1), ("c", 2, "w1", ""), ("c", 1, "w3", 1)]
    rows += [("d", 1, "w1", 1), ("d", 2, "w3", 0), ("d", 3, "w3", 0)]
    reports = read(as_csv("task_id,epoch,worker,score", rows))
    ran = [(reports.sources[at].worker, reports.sources[at].others) for at in reports.source]
    assert ran == [("w1", ("w2",)), ("w1", ()), ("w2", ()), ("w1", ("w3",))] and not reports.own_scores


def test_an_id_that_became_a_float_is_the_same(read):
    files = [as_csv("task_id,epoch,score", rows) for rows in ([(7, 1, 0), (8, 1, 1)], [(7.0, 1.0, 1)])]
    reports = read(files, repeats="last")
    assert (reports.names, means(reports)) == (["7", "8"], {(1, 1)})
    assert read(as_csv("task_id,score", [("7", 1), ("7.0", 0), ("7.1", 1)])).names == ["7", "7.0", "7.1"]


@pytest.mark.parametrize("is_unique", [False, True])
def test_a_problems_draws_are_not_taken_for_tasks(read, is_unique):
    rows = [(f"p{at}", draw + 3 * at * is_unique, at % 2) for draw in range(3) for at in range(6)]
    with pytest.raises(Invalid, match="--shard-by"):
        read(text := as_csv("problem_id,sample_id,score", rows))
    assert means(read(text, shard_by="problem_id")) == {(0, 3), (1, 3)}
    assert len(read(as_csv("problem_id,sample_id,score", [(f"p{at}", at, 1) for at in range(6)])).rows) == 6
