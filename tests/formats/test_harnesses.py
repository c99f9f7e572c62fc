"""The fixtures are what Inspect AI 0.3.299 and lm-eval 0.4.13 wrote: see `generate.py` beside them."""

import io
import json
import zipfile as deflate_zipfile
from pathlib import Path

import pytest

from clippool import formats
from clippool.formats.readers.inspect_archive import zipfile
from clippool.model.errors import Invalid

FIXTURES = Path(__file__).parents[1] / "fixtures" / "harness"


def fixture(name):
    return (FIXTURES / name).read_bytes()


def members(name):
    with zipfile.ZipFile(FIXTURES / name) as archive:
        return {member: archive.read(member) for member in archive.namelist()}


def zipped(contents):
    data = io.BytesIO()
    with deflate_zipfile.ZipFile(data, "w", deflate_zipfile.ZIP_DEFLATED) as archive:
        for name, content in contents.items():
            archive.writestr(name, content)
    return data.getvalue()


def plain_mean(reports):
    return reports.rows["values"][:, 0, 0].mean()


def rollouts(reports):
    return reports.rows["values"][:, 0, 2].sum()


@pytest.mark.parametrize("name", ["inspect_epochs.eval", "inspect_max.eval", "inspect_named.json"])
def test_plain_mean_is_inspects_own_number_for_every_scorer_and_reducer(read, name):
    header = json.loads(members(name)["header.json"] if name.endswith(".eval") else fixture(name))
    summaries = header["results"]["scores"]
    assert len(summaries) >= 3
    for summary in summaries:
        own = (summary["metrics"].get("accuracy") or summary["metrics"]["mean"])["value"]
        assert plain_mean(read(fixture(name), summary["name"], summary.get("reducer"))) == pytest.approx(own)
    assert plain_mean(read(fixture(name))) == pytest.approx(summaries[0]["metrics"]["accuracy"]["value"])


def test_epochs_form_one_shard_and_an_unscored_sample_is_missing(read):
    reports = read(fixture("inspect_epochs.eval"))
    assert reports.rows["shard"].tolist() == [0, 1, 2, 3, 4, 6, 7]
    assert (reports.shards, rollouts(reports), reports.rows["unscored"].sum()) == (8, 20, 1)
    assert reports.metrics == ["match", "style/brevity", "style/polite"]
    assert read(fixture("inspect_epochs.eval"), "style/polite").rows["shard"].tolist() == [0, 1, 3, 4, 6, 7]


def test_a_requeued_sample_counts_once_by_its_last_run(read):
    log = json.loads(fixture("inspect_named.json"))
    expected = read(json.dumps(log)).rows.tobytes()
    log["samples"] = [sample | {"scores": {"match": {"value": "P"}}} for sample in log["samples"]] + log[
        "samples"
    ]
    assert read(json.dumps(log)).rows.tobytes() == expected


def test_a_sample_that_was_cancelled_and_requeued_is_a_rerun(read):
    log = json.loads(fixture("inspect_named.json"))
    cancelled = log["samples"][0] | {"scores": None, "error": {"message": "CancelledError()"}}
    plain, requeued = (
        sum(read(json.dumps(log | {"samples": [*more, *log["samples"]]})).rollouts.table.columns["retried"])
        for more in ([], [cancelled])
    )
    assert requeued == plain + 1


def test_samples_that_never_ran_are_missing_and_shift_no_other(read):
    log = json.loads(fixture("inspect_named.json"))
    log |= {"status": "cancelled", "results": None, "samples": [s for s in log["samples"] if s["id"] == "d"]}
    reports = read(json.dumps(log))
    assert (reports.rows["shard"].tolist(), reports.names) == ([3], ["a", "b", "c", "d"])
    assert "status is 'cancelled'" in reports.notes[0]


def test_a_killed_run_is_read_from_its_journal(read):
    journal = zipped({name: data for name, data in members("inspect_max.eval").items() if "_journal" in name})
    assert read(journal).rows.tobytes() == read(fixture("inspect_max.eval")).rows.tobytes()
    assert plain_mean(read(journal, None, "mean")) == pytest.approx(5 / 12)


def test_a_figure_that_is_no_plain_mean_is_pointed_out(read):
    log = json.loads(fixture("inspect_named.json"))
    log["results"]["scores"][0]["metrics"]["accuracy"]["value"] = 0.9
    assert "own figure, 0.9, is not the mean" in read(json.dumps(log)).notes[-1]


@pytest.mark.parametrize(
    ("task", "name"),
    [
        ("choice", "acc,none"),
        ("choice", "acc_norm,none"),
        ("filtered", "exact_match,whole"),
        ("filtered", "exact_match,first-letter"),
    ],
)
def test_plain_mean_is_lm_evals_own_number(read, task, name):
    own = json.loads(fixture("lm_eval_results.json"))["results"][task][name]
    samples = fixture(f"lm_eval_{task}.jsonl")
    assert plain_mean(read(samples, name)) == pytest.approx(own)
    assert plain_mean(read(samples, *name.split(","))) == pytest.approx(own)


def test_a_second_filter_or_copy_is_not_counted_twice(read):
    reports = read(fixture("lm_eval_filtered.jsonl") * 2, "exact_match")
    assert (rollouts(reports), plain_mean(reports)) == (12, 0.25)


def test_documents_of_joined_tasks_stay_apart(read):
    samples = fixture("lm_eval_choice.jsonl")
    assert rollouts(read(samples + samples.replace(b'"doc_hash": "', b'"doc_hash": "other'), "acc")) == 24


def lm_eval_folder(folder, *tasks, with_results=True):
    """The files under the names that the harness gave them."""
    time = "2026-01-02T03-04-05.678901"
    for task in tasks:
        (folder / f"samples_{task}_{time}.jsonl").write_bytes(fixture(f"lm_eval_{task}.jsonl"))
    if with_results:
        (folder / f"results_{time}.json").write_bytes(fixture("lm_eval_results.json"))
    return formats.find(sorted(map(str, folder.glob("samples_*"))), [])


@pytest.mark.parametrize("with_results", [True, False])
@pytest.mark.parametrize("metric", ["4096", "8192"])
def test_documents_of_other_lengths_do_not_count(tmp_path, metric, with_results):
    own = json.loads(fixture("lm_eval_results.json"))["results"]["lengths"][f"{metric},none"]
    reports = formats.read(
        lm_eval_folder(tmp_path, "lengths", with_results=with_results), formats.Rules(metrics=(metric,))
    )
    assert (plain_mean(reports), reports.shards) == (pytest.approx(own), 6)
    assert "left out 6 of the documents" in reports.notes[0]


def test_an_aggregate_that_is_no_mean_is_refused_and_a_score_of_minus_one_is_kept(tmp_path, read):
    sources = lm_eval_folder(tmp_path, "odd")
    with pytest.raises(Invalid, match=r"'middle' is not a mean.*results give 36, and the mean is 42.1"):
        formats.read(sources, formats.Rules())
    assert plain_mean(formats.read(sources, formats.Rules(metrics=("vote",)))) == 0
    with pytest.raises(Invalid, match="its -1 may be a score"):
        read(fixture("lm_eval_odd.jsonl"), "vote")


def test_a_folder_of_tasks_has_a_group_for_each_and_one_without_the_metric_is_missing(tmp_path):
    reports = formats.read(lm_eval_folder(tmp_path, "choice", "filtered"), formats.Rules())
    assert (reports.groups.names, reports.shards, rollouts(reports)) == (["choice", "filtered"], 24, 12)


def test_logs_of_two_models_are_not_mixed(read):
    log = fixture("inspect_named.json")
    with pytest.raises(Invalid, match="several models"):
        read([log, log.replace(b"mockllm/model", b"mockllm/other")])


REFUSED = [
    (fixture("lm_eval_choice.jsonl"), "f1", "'f1' is not a mean.*'acc', 'acc_norm'"),
    (fixture("lm_eval_choice.jsonl"), "acc,strict", "no filter is named 'strict'; found 'none'"),
    (fixture("lm_eval_results.json"), None, "--log_samples"),
    (fixture("inspect_max.eval"), "f1", "no metric is named 'f1'; found 'match', 'style/brevity'"),
    (fixture("inspect_max.eval")[:90], None, "cut short before its first sample"),
    (
        fixture("inspect_named.json").replace(b'"C"', b'"great"'),
        None,
        "epoch 1: score 'great' is not a number",
    ),
    (b'{"version": 2, "eval": {}, "samples": [{}]}', None, "not laid out as an Inspect AI log"),
    (zipped({"xl/workbook.xml": ""}), None, "save a spreadsheet as CSV"),
]


@pytest.mark.parametrize(("content", "metric", "message"), REFUSED, ids=[case[2] for case in REFUSED])
def test_what_cannot_be_pooled_says_why(read, content, metric, message):
    with pytest.raises(Invalid, match=message):
        read(content, metric)
