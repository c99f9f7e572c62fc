"""A writer that is killed leaves half a record. That never counts, and the rest is read."""

import io
import json

import pyarrow
import pyarrow.parquet
import pytest

from clippool.model.errors import Invalid
from tests.formats.test_harnesses import fixture, rollouts

ROWS = [{"task_id": f"t{at:02}", "note": 'é "a",\n{b}', "score": 0.125 + at % 4 / 4} for at in range(12)]
LINES = "".join(json.dumps(row, ensure_ascii=False) + "\n" for row in ROWS)
CSV = "task_id,note,score\n" + "".join(f'{row["task_id"]},"é ""a""\nb",{row["score"]}\n' for row in ROWS)
FORMS = {
    "lines": LINES,
    "lines with the score first": "".join(json.dumps({"score": 0} | row) + "\n" for row in ROWS),
    "array": json.dumps(ROWS),
    "indented array": json.dumps(ROWS, indent=2),
    "results": json.dumps({"model": "m", "results": ROWS}, indent=1),
    "csv": CSV,
}


@pytest.mark.slow
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("padding", [b"", b"\0" * 9])
def test_a_cut_anywhere_in_the_last_record_leaves_the_others(read, form, padding):
    data, whole = FORMS[form].encode(), read(FORMS[form]).rows
    start = data.index(b"t11")
    end = len(data) - 1 if form == "csv" else data.rindex(b"}", 0, -1 - (form == "results")) + 1
    for cut in range(start + 1, end):
        reports = read(data[:cut] + padding)
        assert reports.rows.tobytes() == whole[:11].tobytes(), data[start:cut]
        assert "cut short" in reports.notes[0] or "no score" in reports.notes[0]
    assert read(data[:end]).rows.tobytes() == whole.tobytes()


@pytest.mark.parametrize("last", ["1", "0.5", "false"])
def test_a_whole_last_row_needs_no_line_end(read, last):
    assert read(f"task_id,score\na,0.25\nb,true\nc,{last}").shards == 3


@pytest.mark.parametrize("torn", ["", '{"task_id": "x", "score": 1, "log": [{"a": 1}, {"a', "PAR1\x15\x04"])
def test_a_torn_file_does_not_stop_those_beside_it(read, torn):
    reports = read([LINES, torn])
    assert reports.shards == 12 and "left out file1" in reports.notes[0]
    with pytest.raises(Invalid, match=r"empty|cut short"):
        read(torn)


def test_a_torn_line_before_others_is_invalid(read):
    text = LINES.replace('"t03", "note"', '"t03", "no\n{"task_id": "again", "note"')
    with pytest.raises(Invalid, match=r"line 4: not valid JSON.*--skip-invalid"):
        read(text)
    assert read(text, skip_invalid=True).names[:5] == ["again", "t00", "t01", "t02", "t04"]


@pytest.mark.parametrize("name", ["inspect_epochs.eval", "inspect_named.json"])
def test_a_log_that_is_cut_short_gives_its_whole_samples(read, name):
    data, whole = fixture(name), read(fixture(name))
    cut = read(data[: len(data) * 2 // 3], None, "mean")
    assert cut.shards == whole.shards and 0 < rollouts(cut) < rollouts(read(data, None, "mean"))


def test_parquet_reads_like_json(read):
    rows = [{"doc": {"id": str(at)}, "metric": {"acc": float(at < 7)}} for at in range(10)]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), data := io.BytesIO())
    reports = read(data.getvalue(), "acc")
    assert reports.rows.tobytes() == read(json.dumps(rows), "metric.acc").rows.tobytes()
    assert (reports.plan.naming, reports.rows["values"][:, 0, 0].sum()) == (("doc.id",), 7)
