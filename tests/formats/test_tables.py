import json
import math
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from clippool.model.errors import Invalid
from clippool.model.report import summarize

HEADER = "shard,estimate,precision,n\n"
CLEAN = HEADER + "0,0.35,1083.5,1200\n1,-0.5,4,20\n2,1,,20\n"
EXPECTED = [(0, 0.35, 1083.5, 1200), (1, -0.5, 4, 20), (2, 1, math.inf, 20)]
RECORDS = [
    {"shard": 0, "estimate": 0.35, "precision": 1083.5, "n": 1200},
    {"shard": 1, "estimate": -0.5, "precision": 4, "n": 20},
    {"shard": 2, "estimate": 1, "precision": None, "n": 20},
]
LINES = "".join(json.dumps(record) + "\n" for record in RECORDS)
GERMAN = CLEAN.replace(",", ";").replace(".", ",")


def values(reports):
    return [(int(row["shard"]), *row["values"][0].tolist()) for row in reports.rows]


SAVED = {
    "clean": CLEAN,
    "byte-order mark": "\ufeff" + CLEAN,
    "windows line ends": CLEAN.replace("\n", "\r\n"),
    "old mac line ends": CLEAN.replace("\n", "\r"),
    "tabs": CLEAN.replace(",", "\t"),
    "semicolons": CLEAN.replace(",", ";"),
    "decimal commas": GERMAN,
    "thousands points": GERMAN.replace("1083", "1.083").replace("1200", "1.200"),
    "thousands spaces": GERMAN.replace("1083", "1\u00a0083").replace("1200", "1\u202f200"),
    "thousands commas": CLEAN.replace("1083.5", '"1,083.5"').replace("1200", '"1,200"'),
    "quoted decimal commas": re.sub(r"(-?\d+)\.(\d+)", r'"\1,\2"', CLEAN),
    "minus sign": CLEAN.replace("-", "\u2212"),
    "letter case": CLEAN.replace(HEADER, "Shard ID, ESTIMATE ,Precision,N\n"),
    "blank rows": CLEAN.replace("\n", "\n\n  \n,,,\n"),
    "title": '[draft] Run 7, "final\n\nScore,high\n' + CLEAN,
    "separator line": "sep=;\n" + GERMAN,
    "code fence": f"```csv\n{CLEAN}```\n",
    "unknown columns": CLEAN.replace("\n", ',"a, b\nc"\n').replace('n,"a, b\nc"', "n,log"),
    "total row": CLEAN + "Total,0.85,1087.5,1240\n",
    "joined files": CLEAN + "\ufeff" + CLEAN,
    "nan for no spread": CLEAN.replace(",,", ",NaN,"),
    "json lines": LINES,
    "json lines with gaps": "// run 7\n" + LINES.replace("\n", ",\r\n \n"),
    "python's infinity": LINES.replace("null", "Infinity"),
    "keys in other case": LINES.replace("estimate", "Estimate", 1),
    "numbers as text": re.sub(r"(-?[\d.]+)", r'"\1"', LINES),
    "array": json.dumps(RECORDS, indent=2),
    "lists as columns": json.dumps({key: [record[key] for record in RECORDS] for key in RECORDS[0]}),
    "pandas columns": json.dumps({key: {r["shard"]: r[key] for r in RECORDS} for key in RECORDS[0]}),
    "api body": json.dumps({"reports": RECORDS}),
    "mixed spreads": LINES.replace('"precision": 4', '"stderr": 0.5').replace(
        '"precision": null', '"var": 0'
    ),
}


@pytest.mark.parametrize("form", SAVED)
def test_a_file_as_people_save_it_reads_like_a_clean_one(read, form):
    assert values(read(SAVED[form])) == EXPECTED


REFUSED = [
    ("", "it is empty"),
    ("[]", "no reports or scores"),
    (HEADER, "a header and no rows"),
    ("a,b\n1,2\n", "no column is named estimate or score; found 'a', 'b'"),
    ("estimate,precision\n1,2\n", "no column is named n"),
    ("estimate,n\n1,2\n", "no column is named precision, stderr or variance"),
    ("estimate,n,se,stderr\n1,2,3,4\n", "line 2: two columns give the stderr"),
    ("Title\n\n" + CLEAN + "\n3,abc,1,1\n", "line 8: estimate 'abc' is not a number"),
    (CLEAN + "3,,1,1\n", "line 5: estimate has no value"),
    (CLEAN + "3,nan,1,1\n", "line 5: estimate must be a finite number"),
    (CLEAN + "3,1,0,1\n", "line 5: precision must be positive"),
    (CLEAN + "3,1,1,2.5\n", "line 5: n must be a whole number"),
    (CLEAN + "-3,1,1,2\n", "line 5: shard '-3' must be a whole number from 0 to 999,999"),
    (CLEAN + "3b,1,1,2\n", "line 5: shard '3b' is not a number"),
    (CLEAN + "3,0,5,1,20\n", "line 5: 5 cells where the header has 4"),
    (CLEAN + "3,0.5\n", "line 5: 2 cells where the header has 4"),
    (CLEAN + '3,"0.5,1,1\n4,1,1,1\n', "line 5: a quote is misplaced or never closed"),
    (CLEAN + "3,\x1b[2J,1,1\n", r"estimate '\x1b[2J' is not"),
    (GERMAN + "3;0.5;1;1\n", "line 5: estimate '0.5' does not have the decimal comma"),
    ("shard;score\n0;1,200\n", "line 2: score '1,200' is ambiguous"),
    ("estimate,stderr,n\n1,-1,5\n", "line 2: stderr must be finite and not negative"),
    ("shard,score\n0,1\n0,inf\n", "line 3: score must be a finite number"),
    (HEADER + "x,y,z,1\n" * 9, "and 4 more"),
    (LINES + '{"shard": 3, "estimate": true, "n": 1}', "line 4: estimate True is not a number"),
    (LINES + '{"shard": 3, "estim\n' + LINES, "line 4: not valid JSON"),
    (LINES + "7", "line 4: expected an object"),
    (json.dumps([*RECORDS, {"shard": 3, "n": 1}]), "record 4: estimate has no value"),
    ("[" * 100_000, "nested too deeply"),
    (CLEAN.encode() + b"3,caf\xe9,1,1", "line 5 is not UTF-8"),
    (CLEAN.encode("utf-16"), "save the file as UTF-8"),
]


@pytest.mark.parametrize(("content", "message"), REFUSED, ids=[message for _, message in REFUSED])
def test_a_bad_file_gets_its_line_and_cause(read, content, message):
    with pytest.raises(Invalid, match=re.escape(message)):
        read(content)


def test_stderr_and_variance_stand_for_precision(read):
    assert read("estimate,stderr,n\n1,0.5,9\n1,0,9\n1,nan,1\n").rows["values"][:, 0, 1].tolist() == [
        4,
        math.inf,
        math.inf,
    ]
    assert read("estimate,variance,n\n1,0.5,9\n").rows["values"][:, 0, 1].tolist() == [2]


def test_skipped_rows_are_named_and_do_not_use_up_their_shard(read):
    reports = read(HEADER + "0,9,1,5\n0,0.5,1,5\n1,x,1,5\n", skip_invalid=True, value_range=(0, 1))
    assert values(reports) == [(0, 0.5, 1, 5)]
    assert (reports.invalid, reports.shards) == ({0, 1}, 2)
    assert "line 2: estimate 9.0 is outside value_range" in reports.notes[0]


def test_a_repeated_shard_counts_once_by_lowest_attempt_then_earliest(read):
    rows = "0,0.9,1,5,1\n0,0.1,1,5,0\n0,0.2,1,5,0\n1,0.5,1,5,\n1,0.5,1,5,3\n"
    reports = read(HEADER.replace("\n", ",attempt\n") + rows)
    assert values(reports) == [(0, 0.1, 1, 5), (1, 0.5, 1, 5)]
    assert reports.conflicting == {0}
    assert reports.place(0) == "line 3"


def test_scores_become_one_report_per_shard(read):
    reports = read("shard,score\n1,TRUE\n0,0.25\n1,false\n1,\n2,n/a\n1,0\n1,1\n")
    assert values(reports) == [(0, 0.25, math.inf, 1), (1, 0.5, 12, 4)]
    assert (reports.shards, reports.rows["unscored"].tolist()) == (3, [0, 1])


@pytest.mark.parametrize(
    "content",
    [
        "shard,rollout,score\n0,a,1\n0,b,0\n0,a,1\n0,b,0\n",
        "shard,attempt,epoch,score\n0,1,1,1\n0,1,2,1\n0,0,1,1\n0,0,2,0\n",
        "shard,worker,epoch,score\n0,a,1,1\n0,b,1,1\n0,a,2,0\n0,b,2,1\n",
        "shard,worker,score\n0,a,1\n0,a,0\n0,b,1\n0,b,0\n",
        '{"shard": 0, "scores": [1, null, 0]}\n{"shard": 0, "scores": [1, 1]}',
    ],
)
def test_scores_of_a_second_run_of_a_shard_are_not_added(read, content):
    assert values(read(content)) == [(0, 0.5, 4, 2)]


def test_named_shards_get_numbers_that_ignore_the_order_of_rows(read):
    reports = read("task_id,Reward\nb,1\n10,0\na,0.5\n9,0.25\n", metric="reward")
    assert reports.names == ["9", "10", "a", "b"]
    assert reports.rows["values"][:, 0, 0].tolist() == [0.25, 0, 0.5, 1]
    assert not reports.plan.numbered


def test_names_that_look_alike_are_pointed_out(read):
    assert "'Alpha' and 'alpha' are spelled differently" in read("shard,score\nalpha,1\nAlpha,0\n").notes[0]


def test_one_job_is_read_out_of_several(read):
    content = "job,shard,score\na,0,1\nb,0,0\nb,7,oops\n"
    reports = read(content, job="a")
    assert (values(reports), reports.shards) == ([(0, 1, math.inf, 1)], 1)
    with pytest.raises(Invalid, match="no row is of job 'c'; found 'a', 'b'"):
        read(content, job="c")


def groups(reports):
    return reports.groups.ranges()


def test_one_name_in_two_suites_is_two_shards(read):
    for column in ("task_id", "shard"):
        reports = read(f"Suite,{column},score\nshop,0,0\nair,0,1\nair,1,1\n")
        assert (reports.names, groups(reports)) == (["air/0", "shop/0", "1"], {"air": [0, 2], "shop": [1]})


def test_shards_with_no_row_or_no_group_share_one(read):
    assert groups(read("shard,group,score\n0,a,1\n1,,1\n2,b,0\n", shards=4)) == {
        "(none)": [1, 3],
        "a": [0],
        "b": [2],
    }


def test_a_row_with_no_group_is_in_that_of_its_shard(read):
    text = "suite,task_id,epoch,score\n,a,1,1\nmath,a,2,0\nswe,b,1,1\n,b,2,1\n"
    assert groups(read(text)) == {"math": [0], "swe": [1]}
    assert groups(read(text.replace("epoch", "note"), repeats="rollouts")) == {"math": [0], "swe": [1]}


def test_any_column_can_name_groups_or_shards(read):
    reports = read(
        "domain,passage,task_id,score\nx,p,1,1\nx,p,2,0\ny,q,3,0\n", group_by="Domain", shard_by="passage"
    )
    assert (reports.names, groups(reports)) == (["p", "q"], {"x": [0], "y": [1]})
    with pytest.raises(Invalid, match="no column is named 'topic'"):
        read(CLEAN, group_by="topic")


SEVERAL = [
    "shard,Pass,cost\n0,1,2\n0,0,4\n0,,\n1,true,\n",
    '{"shard": 0, "scores": [{"pass": 1, "cost": 2}, {"pass": 0, "cost": 4}, null]}'
    '{"shard": 1, "scores": [{"pass": 1}]}',
    '{"shard": 0, "pass": [1, 0, null], "cost": [2, 4]}{"shard": 1, "pass": 1}',
    "unscored,pass.estimate,pass.se,pass.n,cost.estimate,cost.precision,cost.n\n1,0.5,0.5,2,3,1,2\n0,1,,1,NaN,,0\n",
]


@pytest.mark.parametrize("content", SEVERAL)
def test_several_metrics_read_alike_in_every_form(read, content):
    reports = read(content, ("pass", "cost"))
    assert reports.rows["values"].tolist() == [[[0.5, 4, 2], [3, 1, 2]], [[1, math.inf, 1], [0, math.inf, 0]]]
    assert (reports.metrics, reports.rows["unscored"].tolist()) == (["pass", "cost"], [1, 0])


def test_a_file_may_have_only_the_first_of_a_jobs_metrics(read):
    assert read("score,tokens\n1,9\n", ("pass", "cost", "tokens"), metrics_of_job=True).metrics == [
        "pass",
        "tokens",
    ]
    with pytest.raises(Invalid, match="no column is named 'cost'"):
        read("pass,tokens\n1,9\n", ("pass", "cost"))


def test_each_of_several_files_has_its_own_decimal_mark_and_name(read):
    files = ["shard;score\n0;0,5\n", "shard,score\n1,1.200\n"]
    assert [row[1] for row in values(read(files))] == [0.5, 1.2]
    with pytest.raises(Invalid, match="file2, line 2: score 'x' is not a number"):
        read([*files, "shard,score\n2,x\n"])
    with pytest.raises(Invalid, match="file0 has scores with a shard column, but file2 has reports"):
        read([*files, CLEAN])


@pytest.mark.parametrize(
    ("content", "rules", "note"),
    [
        ("Run 7\n0,1\nshard,score\n1,1\n", {}, "the lines above it are left out"),
        ("job,score\na,1\nb,0\n", {"job": "a"}, "left out 1 of the rows, which are of other jobs"),
        ("suite,task_id,score\nx,a,1\ny,a,0\n", {}, "in several groups is a shard in each: 'a'"),
        ('score\n1\n""\n', {}, "1 of the 2 rollouts have no score"),
        ("shard,epoch,score\n0,1,1\n0,1,1\n", {}, "a repeated rollout counts once"),
        (CLEAN + "1,0.7,4,20\n", {}, "differ from another row of the same shard, as line 5 does from line 3"),
    ],
)
def test_no_row_is_dropped_quietly(read, content, rules, note):
    assert note in "\n".join(read(content, **rules).notes)


def test_a_skipped_score_is_an_unscored_rollout_and_a_retry_fills_a_blank(read):
    rows = read("shard,epoch,score\n0,1,x\n0,2,\n0,2,1\n", skip_invalid=True).rows
    assert (rows["values"][0, 0, 2], rows["unscored"][0]) == (1, 1)


@pytest.mark.slow
@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.integers(0, 5), st.floats(-1e6, 1e6)), min_size=1), st.booleans())
def test_scores_read_exactly_as_the_reporter_summarizes_them(read, scores, commas):
    text = "shard;score\n9;0.5\n" + "".join(f"{shard};{score!r}\n" for shard, score in scores)
    scores = [*scores, (9, 0.5)]
    shards = sorted({shard for shard, _ in scores})
    expected = [(one, *summarize(score for shard, score in scores if shard == one)) for one in shards]
    assert values(read(text.replace(".", ",") if commas else text, repeats="rollouts")) == expected


@pytest.mark.slow
@settings(derandomize=True, deadline=None, max_examples=400)
@given(
    st.sampled_from(list(SAVED.values())),
    st.integers(0, 200),
    st.integers(0, 9),
    st.text('01,.;"\n{}[]:e-\0 '),
)
def test_a_damaged_file_gives_valid_reports_or_a_message(read, text, at, cut, insert):
    try:
        rows = read(text[:at] + insert + text[at + cut :]).rows
    except Invalid as error:
        assert str(error).isprintable()
    else:
        assert (rows["values"][:, 0, 1] > 0).all() and (rows["values"][:, 0, 2] >= 1).all()


@pytest.mark.slow
@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.lists(st.sampled_from([0, 1, None]), min_size=1).filter(any), min_size=1))
def test_passes_read_exactly_as_the_reporter_summarizes_them(read, shards):
    text = "shard,score\n" + "".join(f"{at},{one}\n" for at, own in enumerate(shards) for one in own)
    expected = [(at, *summarize(one for one in own if one is not None)) for at, own in enumerate(shards)]
    assert values(read(text.replace("None", ""))) == expected
