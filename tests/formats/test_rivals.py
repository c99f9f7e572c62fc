"""Rows of different rollouts are not rivals, and no row is dropped for the sake of a guess."""

import json

import pytest

from clippool.model.errors import Invalid
from tests.commands import as_csv


def means(reports):
    return set(map(tuple, reports.rows["values"][:, 0, ::2].tolist()))


def test_rollouts_that_were_dealt_to_several_workers_all_count(read):
    rows = [(f"t{task}", f"w{(task + at) % 4}", int(at == 0)) for task in range(12) for at in range(4)]
    assert means(read(as_csv("task_id,worker,score", rows))) == {(0.25, 4)}


def test_epochs_of_different_attempts_all_count(read):
    rows = [(f"t{task}", at, int(at > 1), int(at == 1)) for task in range(6) for at in (1, 2, 3, 4)]
    assert means(read(as_csv("task_id,epoch,attempt,score", rows))) == {(0.25, 4)}


@pytest.mark.parametrize("header", ["task_id,attempt,score", "shard,attempt,score", "shard,worker,score"])
def test_a_second_run_with_no_rollout_ids_must_be_explained(read, header):
    text = as_csv(header, [(task, run, run) for run in (0, 1) for task in range(3) for _ in range(2)])
    with pytest.raises(Invalid, match="--repeats last"):
        read(text)
    assert means(read(text, repeats="last")) == {(1, 2)}
    assert means(read(text, repeats="rollouts")) == {(0.5, 4)}


def test_a_tasks_lists_of_different_epochs_all_count(read):
    records = [{"task_id": "a", "epoch": epoch, "scores": [epoch, epoch]} for epoch in (0, 1, 1)]
    assert means(read(json.dumps(records))) == {(0.5, 4)}
    with pytest.raises(Invalid, match="--repeats"):
        read(json.dumps(records).replace("epoch", "note"))


def test_reports_of_different_epochs_are_not_taken_for_repeats(read):
    text = "task_id,epoch,estimate,precision,n\na,1,1,,5\na,2,0,,5\n"
    with pytest.raises(Invalid, match="other rollouts"):
        read(text)
    assert means(read(text, repeats="last")) == {(0, 5)}


@pytest.mark.parametrize("task", ["task_id", "question_id", "id"])
@pytest.mark.parametrize("shard", ["passage", "shard"])
def test_each_task_of_a_shard_counts_its_own_epochs(read, shard, task):
    rows = [(at // 4, f"q{at}", epoch, int(at % 4 == 0)) for at in range(8) for epoch in (1, 2, 2)]
    reports = read(
        as_csv(f"{shard},{task},epoch,score", rows), shard_by="passage" if shard != "shard" else None
    )
    assert means(reports) == {(0.25, 8)}


def test_suites_keep_their_tasks_apart_under_another_grouping(read):
    rows = [
        (model, suite, task, int(suite == "math"))
        for model in "AB"
        for suite, tasks in (("math", 5), ("swe", 3))
        for task in range(tasks)
    ]
    reports = read(as_csv("model,suite,task_id,score", rows), group_by="model")
    assert (reports.shards, reports.groups.names, means(reports)) == (16, ["A", "B"], {(0, 1), (1, 1)})


def test_long_names_of_groups_stay_apart(read):
    text = as_csv("suite,score", [("path/" * 40 + end, 1) for end in "12"])
    assert len(read(text).groups.names) == 2


def test_records_that_where_leaves_out_are_not_missing(read):
    records = [{"model": model, "scores": [1, 0]} for model in "BBAA"]
    assert read(json.dumps(records), where=(("model", "A"),)).shards == 2


@pytest.mark.parametrize("header", ["sample_id,id", "sample_id,task_id", "prompt,name"])
@pytest.mark.parametrize("label", ["{run}{task}e{epoch}", "{run}{task}"])
def test_an_id_or_prompt_that_is_new_in_a_rerun_does_not_hide_it(read, header, label):
    rows = [
        (label.format(run=run, task=task, epoch=epoch), f"t{task}", epoch, run)
        for run, tasks in enumerate([4, 2])
        for task in range(tasks)
        for epoch in (1, 2)
    ]
    text, column = as_csv(f"{header},epoch,score", rows), header.partition(",")[2]
    assert means(read(text, shard_by=column, repeats="last")) == {(0, 2), (1, 2)}
    with pytest.raises(Invalid, match="same rollout"):
        read(text, shard_by=column)


@pytest.mark.parametrize("own", ["{draw}", "{task}-{epoch}-{draw}"])
def test_a_rollout_may_have_an_epoch_and_an_id(read, own):
    records = [
        {"task_id": task, "rollout_id": own.format(task=task, epoch=epoch, draw=draw), "epoch": epoch}
        | {"score": epoch % 2, "worker": "host", "worker_id": task}
        for task in "ab"
        for epoch in (1, 2)
        for draw in range(2 if own == "{draw}" else 1)
    ]
    assert means(read(json.dumps(records))) == {(0.5, len(records) / 2)}
