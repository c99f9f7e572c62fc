"""Tables that a data frame or a retry loop wrote."""

import csv
import json

import pyarrow
import pyarrow.parquet
import pytest

from clippool.model.errors import Invalid
from tests.formats.test_agents import figures, write
from tests.formats.test_layouts import read_paths

ROWS = [{"task_id": f"t{at}", "score": at % 2, "answer": f"a{at}", "usage": {"in": at}} for at in range(30)]


def export(path, rows, columns):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, columns, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)


@pytest.mark.parametrize("columns", [["task_id", "score"], list(ROWS[0])])
def test_an_export_of_a_run_is_no_second_run(tmp_path, columns):
    write(tmp_path / "results.jsonl", *ROWS)
    export(tmp_path / "results.csv", [one | {"usage": json.dumps(one["usage"])} for one in ROWS], columns)
    assert figures(read_paths(tmp_path)) == (0.5, 30, 30, 0)
    assert figures(read_paths(tmp_path, repeats="rollouts")) == (0.5, 30, 60, 0)


@pytest.mark.parametrize("change", [{"score": 1}, {"answer": "other"}])
def test_another_run_with_fewer_columns_counts(tmp_path, change):
    write(tmp_path / "results.jsonl", *ROWS)
    export(tmp_path / "results.csv", [ROWS[0] | change, *ROWS[1:]], ["task_id", "score", "answer"])
    assert figures(read_paths(tmp_path))[2] == 60


def test_a_file_that_was_joined_to_its_copy_is_refused(tmp_path):
    write(tmp_path / "all.jsonl", *ROWS, *ROWS)
    with pytest.raises(Invalid, match="from line 31 on"):
        read_paths(tmp_path)
    assert figures(read_paths(tmp_path, repeats="rollouts")) == (0.5, 30, 60, 0)


def test_parquet_folders_name_their_partitions(tmp_path):
    rows = [
        one | {"model": model, "suite": suite} for one in ROWS for model in ("o/a", "o/b") for suite in "xy"
    ]
    pyarrow.parquet.write_to_dataset(pyarrow.Table.from_pylist(rows), tmp_path, ["model", "suite"])
    with pytest.raises(Invalid, match="--where 'model=o/a'"):
        read_paths(tmp_path)
    reports = read_paths(tmp_path, where=(("model", "o/a"),))
    assert (figures(reports), reports.groups.names) == ((0.5, 60, 60, 0), ["x", "y"])


def test_tasks_that_were_tried_until_they_passed_are_refused(read):
    tries = [[1], [0, 1], [0, 0, 1], [0, 0, 0]] * 5
    rows = (f"{task},{at},{score}\n" for task, own in enumerate(tries) for at, score in enumerate(own))
    text = "task_id,trial,score\n" + "".join(rows)
    with pytest.raises(Invalid, match="tried until it passed"):
        read(text)
    assert figures(read(text, where=(("trial", "0"),)))[0] == 0.25
    assert figures(read(text, columns={"rollout": ""}, repeats="last"))[0] == 0.75
