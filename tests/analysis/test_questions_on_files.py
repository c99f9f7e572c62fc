"""Each question on files, through the command line, with no server."""

import numpy as np
import pandas
import pytest
from scipy import stats

import clippool
from tests.commands import as_csv, as_json, run

pytestmark = [pytest.mark.integration, pytest.mark.slow]

HEADER = "model,suite,task_id,epoch,score,cost,uri"


@pytest.fixture
def scores(tmp_path, monkeypatch):
    """By model, task and epoch. They are in a.csv, b.csv and c.csv in any order, and all in all.csv."""
    monkeypatch.chdir(tmp_path)
    rng = np.random.default_rng(0)
    rates = rng.uniform(0.1, 0.7, (60, 1)) + np.array([0, 0, 0.2])[:, None, None]
    rates[:, 7, 0] = 1, 1, 0
    found, everything = 1 * (rng.random((3, 60, 20)) < rates), []
    for model, own in zip("abc", found, strict=True):
        rows = [
            (
                model,
                f"s{task % 2}",
                f"t{task}",
                epoch,
                own[task, epoch],
                1 + epoch / 10,
                f"log/{model}/{task}",
            )
            for task in rng.permutation(60)
            for epoch in range(20)
        ]
        (tmp_path / f"{model}.csv").write_text(as_csv(HEADER, rows))
        everything += rows
    (tmp_path / "all.csv").write_text(as_csv(HEADER, everything))
    return found


def test_a_quantile_of_seconds_says_how_to_name_their_column(scores):
    code, _, error = run("figures", "a.csv", "median(seconds)")
    assert code == 1 and "--column seconds=NAME" in error
    found, _ = as_json("figures", "a.csv", "p92(seconds)", "--column", "seconds=cost")
    assert found["p92(seconds)"]["estimate"] == pytest.approx(2.8)


def test_files_compare_as_a_paired_t_test_does(scores):
    found, notes = as_json("compare", "a.csv", "b.csv", "--column", "group=")
    usual = stats.ttest_rel(scores[1].mean(1), scores[0].mean(1)).confidence_interval()
    assert found["interval"] == pytest.approx(usual, abs=0.003) and found["paired_by"] == "sample"
    assert notes.count("plan:") == 1
    a, b = (clippool.read_files("all.csv", where={"model": model}, group_by="") for model in "ab")
    assert list(clippool.compare(a, b).interval) == found["interval"]


def test_one_table_of_several_models_ranks_as_their_own_files_do(scores):
    apart, together = (
        as_json("rank", "a.csv", "b.csv", "c.csv")[0],
        as_json("rank", "all.csv", "--split-by", "model")[0],
    )
    for one, other in zip(apart["overall"], together["overall"], strict=True):
        assert (one["job"], one["interval"]) == (f"{other['job']}.csv", other["interval"])
    assert [(one["best"], one["worst"]) for one in together["overall"]] == [(1, 1), (2, 3), (2, 3)]


def test_a_gate_on_one_table_does_not_guess_its_baseline(scores, tmp_path):
    rows = (tmp_path / "c.csv").read_text() + (tmp_path / "a.csv").read_text().split("\n", 1)[1]
    (tmp_path / "two.csv").write_text(rows)
    gate = "compare", "two.csv", "--split-by", "model", "--fail-if-worse", 0.02
    assert [run(*gate, "--baseline", name)[0] for name in "acx"] == [0, 4, 2]
    assert run(*gate)[0] == 2 and "--baseline" in run(*gate)[2]


@pytest.mark.parametrize(
    ("arguments", "code", "why"),
    [
        (["a.csv", "nothing.csv"], 1, "no file or folder nothing.csv"),
        (["a.csv", "no/such.csv"], 1, "No such file"),
        (["all.csv", "--split-by", "model"], 2, "has 3"),
        (["all.csv", "--split-by", "colour"], 1, "no column"),
        (["a.csv", "all.csv"], 1, "model"),
    ],
)
def test_bad_input_gets_a_clear_error(scores, arguments, code, why):
    found = run("compare", *arguments)
    assert found[0] == code and why in found[2] and "Traceback" not in found[2]


def test_a_file_compares_with_a_job_as_with_that_jobs_file(scores, cluster, name, tmp_path):
    (tmp_path / "spec.json").write_text(run("pool", "a.csv", "--print-spec")[1])
    (tmp_path / name).mkdir()  # which must not hide the job
    for step in (
        ["submit", name, "--spec", "spec.json", "--deadline-s", 60],
        ["report", "a.csv", "--job", name],
        ["result", name],
    ):
        assert run(*step, env=cluster.env())[0] == 0
    mixed = as_json("compare", name, "c.csv", env=cluster.env())[0]
    assert mixed == as_json("compare", "a.csv", "c.csv")[0] | {"a": name}


def test_a_folder_of_inspect_logs_splits_by_model(tmp_path):
    from inspect_ai import Task, eval
    from inspect_ai.dataset import Sample
    from inspect_ai.scorer import Score, accuracy, scorer
    from inspect_ai.solver import solver

    @solver
    def idle():
        async def solve(state, generate):
            return state

        return solve

    @scorer(metrics=[accuracy()])
    def solved():
        async def score(state, target):
            return Score(value=int(state.sample_id <= int(state.model.name)))

        return score

    task = Task([Sample("?", id=at + 1) for at in range(20)], solver=idle(), scorer=solved(), name="quiz")
    for solves in 5, 17:
        eval(task, model=f"mockllm/{solves}", log_dir=str(tmp_path / f"m{solves}"), display="none")
    found = as_json("compare", tmp_path / "m5", tmp_path / "m17")[0]
    assert (found["difference"], found["pairs"]) == (pytest.approx(0.6), 20)
    assert "mockllm/17 is best" in run("rank", tmp_path, "--split-by", "model")[1]


def test_the_gate_has_an_exit_code_for_each_outcome(scores):
    for a, b, code, outcome in ("a", "c", 0, "pass"), ("c", "a", 4, "worse"), ("a", "b", 5, "cannot tell"):
        found = run("compare", f"{a}.csv", f"{b}.csv", "--fail-if-worse", 0.001)
        assert found[0] == code and found[1].splitlines()[-1].startswith(outcome)
    found = as_json("compare", "c.csv", "a.csv", "--fail-if-worse", 0, "--lower-is-better")[0]
    assert found["gate"]["outcome"] == "pass" and found["left_out"] == []
    assert run("compare", "a.csv", "b.csv", "--each-group")[0] == 2


def test_regressed_lists_the_broken_task_with_its_link(scores):
    code, out, _ = run("regressed", "a.csv", "c.csv", "--out", "tasks.csv")
    assert code == 0 and "1 of 60 tasks regressed" in out and "log/c/7" in out and "submit" not in out
    frame = pandas.read_csv("tasks.csv")
    assert len(frame) == 60 and frame[frame.regressed][["group", "uri_a"]].values.tolist() == [
        ["s1", "log/a/7"]
    ]


def test_figures_and_tags_on_files(scores, tmp_path):
    names = clippool.read_files("a.csv").job.spec.shard_names
    tagged = [name for name in names if int(name.rpartition("t")[2]) < 20]
    (tmp_path / "tags.csv").write_text(
        as_csv("\ufeffTask,Tag", [(name, "early") for name in [*tagged, "t999"]])
    )
    options = "--metric", "score", "--metric", "cost", "--tags", "tags.csv"
    found, notes = as_json("figures", "a.csv", "pass@1", "cost/score", "median(cost)", *options)
    assert found["pass@1"]["by_tag"]["early"]["estimate"] == pytest.approx(scores[0, :20].mean())
    assert found["cost/score"]["estimate"] == pytest.approx(1.95 / scores[0].mean())
    assert found["median(cost)"]["estimate"] == 1.9 and "lacks 1 task of tags.csv: t999" in notes
    assert "tag early" in run("figures", "a.csv", "p99.9(cost)", *options)[1]
    lines = run("compare", "a.csv", "c.csv", "--figure", "cost/score", "--figure", "p99.9(cost)", *options)[
        1
    ].splitlines()
    assert any(line.startswith("cost/score  ") and line.endswith("c.csv is lower") for line in lines)


def test_a_plan_from_one_file(scores):
    found = as_json("plan", "a.csv", "--difference", 0.05)[0]
    assert found["within"] == pytest.approx(2 * scores[0].var(axis=1, ddof=1).mean())


def test_passes_of_k_refuse_shards_of_several_tasks(scores):
    with pytest.raises(clippool.Invalid, match="one task a shard"):
        clippool.figures(clippool.read_files("a.csv", shard_by="suite", group_by=""), "pass@2")
