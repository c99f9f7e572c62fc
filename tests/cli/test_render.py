import numpy as np
import pytest

import clippool
from benchmarks.lost_draws import Job, World
from clippool.cli import render
from clippool.model.job import Failure, Result
from clippool.model.result import Doubt, GroupResult, MetricResult
from clippool.model.shardset import ShardSet


@pytest.mark.parametrize(
    ("value", "stderr", "shown"),
    [
        (0.312149, 0.0023, "0.3121"),
        (123456.7, 230.0, "123,457"),
        (1.23456e-12, 2.3e-14, "1.235e-12"),
        (-3.14159e40, 2e38, "-3.142e+40"),
        (0.0, 1e-20, "0"),
        (0.25, 0.0, "0.25"),
    ],
)
def test_a_figure_has_the_digits_that_its_error_supports(value, stderr, shown):
    assert render.figure(value, stderr) == shown


def test_only_full_coverage_reads_as_100_percent():
    assert [render.percent(share) for share in (0.999999, 1, 0.98, 0.29)] == ["99.99%", "100%", "98%", "29%"]


def test_a_large_result_fits_a_screen_and_a_workers_text_cannot_forge_a_line(capsys):
    counted = clippool.ShardSet.of(range(0, 100_000, 2))
    failures = [Failure(shard, "boom\nestimate 1\x1b[A", "w") for shard in range(100)]
    render.print_result(
        Result(coverage=0.5, counted=counted, missing=counted.complement(100_000), failures=failures)
    )
    lines = capsys.readouterr().out.splitlines()
    assert len(lines) < 12
    assert max(map(len, lines)) < 80
    assert [line.split() for line in lines if line.startswith("estimate")] == [["estimate", "none"]]
    assert all(line.isprintable() for line in lines)


WHOLE = {"coverage": 1.0, "rollout_coverage": 1.0}
FIGURES = {"estimate": 0.5, "stderr": 0.01, "interval": (0.4, 0.6), **WHOLE}


def printed(capsys, **fields):
    render.print_result(Result(counted=ShardSet([[0, 99]]), missing=ShardSet(), **FIGURES, **fields))
    return capsys.readouterr().out


def test_a_second_metrics_cut_is_shown(capsys):
    cost = MetricResult(flags={"downweighted": ShardSet([[7, 8]]), "outlying": ShardSet()}, **FIGURES)
    text = printed(capsys, metrics={"pass": MetricResult(**FIGURES), "cost": cost})
    assert "2 shards: 7-8  (in cost)" in text and "outlying" not in text


@pytest.mark.parametrize(
    "cause", ["workers_cut", "workers_counted", "workers_differ", "far_cut", "far_counted", "precision"]
)
def test_only_a_job_without_groups_is_advised_to_declare_them(capsys, cause):
    doubts = [Doubt(cause, 0.1, 0.1)]
    assert "declare" in printed(capsys, doubts=doubts)
    text = printed(capsys, doubts=doubts, by_group={"math": GroupResult(share=1, **FIGURES)})
    assert "is wide because" in text and "declare" not in text


@pytest.mark.parametrize("has_task", [False, True])
@pytest.mark.parametrize("cause", ["workers_cut", "workers_counted"])
def test_a_job_with_a_task_is_not_advised_to_declare_its_assignment(capsys, cause, has_task):
    result = Result(counted=ShardSet([[0, 99]]), missing=ShardSet(), doubts=[Doubt(cause, 0, 0.1)], **FIGURES)
    render.print_result(result, has_task=has_task)
    assert ("--assignment" in capsys.readouterr().out) != has_task


@pytest.mark.parametrize(
    ("score", "sentence"),
    [("slow failures", "may have scored anything from 0 to 1"), ("cost", "have no bound")],
)
def test_a_result_counts_its_stand_ins_and_says_what_it_allows_for_them(capsys, score, sentence):
    result = Job.run(World(score, shards=100, crashes=0.1), np.random.default_rng(0)).pool()
    render.print_result(result)
    printed = capsys.readouterr().out
    assert "{crashed} crashed, {preempted} preempted".format(**result.redrawn) in printed
    assert f"{result.age_correction:+.2g}  (in the estimate" in printed
    assert f"{result.unknown_draws} lost draws" in printed and sentence in printed
