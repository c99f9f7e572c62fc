"""A leader is named only among jobs that ran the same tasks on the same metric, the right way up."""

import numpy as np
import pytest
from msgspec.structs import replace

import clippool
from benchmarks.sweeps import evaluation
from clippool.analysis.compare import compare
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.rank import rank
from clippool.model.errors import Conflict
from clippool.model.shardset import ShardSet
from clippool.model.stop import Goal, Stop
from tests.analysis.test_choosing import job as summary
from tests.commands import as_csv
from tests.formats.test_lm_eval_runs import passing, write_run


def scored(name, rate, tasks=100, **spec):
    return evaluation(name, np.random.default_rng(tasks).random((tasks, 8)) < rate, **spec)


def test_one_benchmarks_winner_does_not_lead_a_sweep_whose_others_are_pending():
    jobs = [scored(name, rate, labels={"benchmark": "x"}) for name, rate in [("a", 0.8), ("b", 0.3)]]
    found = [summary(name, benchmark="x") for name in "ab"]
    found += [summary("c", "running", benchmark="y"), summary("d", "incomplete", benchmark="z")]
    ranking = rank(jobs, found=found)
    assert not ranking.overall and ranking.by_label["x"].lead.leader == "a"
    assert ranking.pending == ["y", "z"] and "y: no job is final yet" in str(ranking)


def test_a_short_run_of_easy_tasks_does_not_lead():
    lead = rank([scored("a", 0.5), scored("b", 0.5), scored("short", 0.95, 20)]).lead
    assert (lead.verdict, lead.leader) == ("unknown", None) and "their tasks" in lead.sentence


def test_nor_does_a_run_of_as_many_other_tasks():
    a, b = (
        scored(name, rate, shard_names=[f"t{at}" for at in range(first, first + 100)])
        for name, rate, first in [("a", 0.9, 0), ("b", 0.3, 40)]
    )
    assert rank([a, b]).lead.leader is None


def of_metrics(folder, name, rate, *metrics):
    cells = {"cost": lambda at: 9 - 8 * rate + at % 3} | dict.fromkeys(
        ["pass", "resolved"], lambda at: int(at < 60 * rate)
    )
    (path := folder / f"{name}.csv").write_text(
        as_csv(
            ",".join(["task_id", *metrics]),
            [(f"t{at}", *(cells[one](at) for one in metrics)) for at in range(60)],
        )
    )
    return clippool.read_files(path, name=name, metrics=metrics)


def test_the_metric_that_most_jobs_put_first_leads(tmp_path):
    jobs = [of_metrics(tmp_path, "a", 0.2, "cost", "pass")]
    jobs += [of_metrics(tmp_path, name, rate, "pass", "cost") for name, rate in [("b", 0.9), ("c", 0.5)]]
    assert ((found := rank(jobs)).metric, found.lead.leader) == ("pass", "b")
    assert (lead := rank(jobs[:2]).lead).leader is None and "'cost' and 'pass'" in lead.sentence


def test_a_job_without_that_metric_is_named(tmp_path):
    jobs = [of_metrics(tmp_path, "a", 0.2, "resolved", "cost")]
    jobs += [of_metrics(tmp_path, name, rate, "pass", "cost") for name, rate in [("b", 0.9), ("c", 0.5)]]
    with pytest.raises(Conflict, match="a has none named 'pass'"):
        rank(jobs)
    found = rank(jobs, found=[summary(name, model=name) for name in "abc"])
    assert (found.metric, found.lead.leader, found.lead.verdict) == ("pass", "b", "unproven")
    assert [(one.job, one.why) for one in found.left_out] == [("a", "without that metric")]


def test_a_stored_metric_goes_with_a_files_however_each_is_spelt(tmp_path):
    (path := tmp_path / "a.csv").write_text(as_csv("task_id,Correct", [(at, at % 2) for at in range(9)]))
    assert compare(clippool.read_files(path, metrics="Correct"), clippool.read_files(path)).difference == 0


def test_a_job_that_was_cut_short_says_how_far_it_got():
    whole, other = scored("whole", 0.5), scored("short", 0.5)
    stop = Stop(outcome="unmet", shards=100, look=3, looks=3, z=2.2)
    result = replace(
        other.result, stop=stop, coverage=0.17, counted=ShardSet.of(range(17)), closed_by="deadline"
    )
    spec = replace(other.job.spec, stop=Goal(half_width=0.001))
    short = Evaluation(replace(other.job, spec=spec, result=result), None)
    assert compare(whole, short).stopped[0].startswith("short stopped at 17 of 100 shards")
    assert {one.job: one.size for one in rank([whole, short]).overall} == {
        "whole": "100",
        "short": "17 of 100",
    }


def test_a_harnesss_word_that_lower_is_better_is_taken(tmp_path):
    runs = []
    for name, toxic in {"old": 4, "new": 30}.items():
        (tmp_path / name).mkdir()
        ways = {"tox": {"toxic": False}}
        write_run(tmp_path / name, 1, {"tox": ("toxic", passing(toxic, range(40)))}, higher_is_better=ways)
        runs.append(clippool.read_files(tmp_path / name, name=name))
    assert rank(runs).lead.leader == "old" and clippool.gate(compare(*runs), 0.02).outcome == "worse"
    assert "lower is better" in runs[0].notes[0]
