"""Which of a search's jobs meet each other."""

import asyncio

import pytest

from clippool.model import choosing
from clippool.model.errors import Invalid, Unavailable
from clippool.model.job import JobPage, JobSummary


def job(name, status="final", shards=10, from_job="", **labels):
    rest = {"accepted_at": "", "coverage": 1, "estimate": 0}
    return JobSummary(id=name, status=status, shards=shards, labels=labels, from_job=from_job, **rest)


def split(found, within=None, **named):
    chosen = choosing.chosen(found)
    return choosing.split({one.id: one.labels for one in found if one.id in chosen} | named, within, found)


def test_a_sweep_is_split_by_benchmark_and_by_no_other_label():
    found = [job(on + day, benchmark=on, day=day) for on in "xy" for day in "12"] + [job("stray")]
    how = split(found)
    assert {at: part.jobs for at, part in how.parts.items()} == {("x",): ["x1", "x2"], ("y",): ["y1", "y2"]}
    assert [(one.job, one.why) for one in how.left_out] == [("stray", "unlabelled")]
    assert [part.differing for part in split(found, "day").parts.values()] == ["benchmark"] * 2
    with pytest.raises(Invalid, match="no label 'seed'"):
        split(found, ["benchmark", "seed"])


def test_a_job_that_is_named_is_never_left_out():
    found = [job("a", benchmark="x"), job("b", benchmark="y")]
    [part] = split(found, file={}).parts.values()
    assert (part.jobs, part.differing) == (["a", "b", "file"], None)
    with pytest.raises(Invalid, match="file has no label"):
        split(found, "benchmark", file={})


def test_a_benchmarks_table_awaits_only_its_own_jobs():
    found = [
        job("redone", from_job="cancelled", benchmark="x"),
        job("cancelled", "cancelled", from_job="first", benchmark="x"),
        job("first", benchmark="x"),
        *(job(on, "running", benchmark=on) for on in "xy"),
    ]
    how = split(found)
    [part] = how.parts.values()
    assert (how.within, part.jobs, [one.job for one in part.absent]) == (["benchmark"], ["redone"], ["x"])
    assert how.pending == [("y",)] and split(found[:-1]).within == []


@pytest.mark.parametrize(
    ("found", "differing"),
    [
        ([job("a", model="a"), job("b", model="a"), job("c", model="b")], None),
        ([job("a", agent="a"), job("b", agent="b")], None),
        ([job("a", suite="x"), job("b", suite="x"), job("c", suite="y")], "suite"),
        ([job("a", model="a", suite="x"), job("b", model="b", suite="y")], "suite"),
        ([job("a"), job("b", shards=20)], "their numbers of tasks"),
    ],
)
def test_any_label_may_name_the_benchmark_until_someone_says(found, differing):
    assert split(found).parts[()].differing == differing
    assert split(found, "").parts[()].differing is None


def test_a_search_is_read_whole_or_refused():
    def find(*pages):
        return asyncio.run(choosing.find(lambda cursor: asyncio.sleep(0, pages[int(cursor or 0)])))

    first = JobPage([job("a")] * choosing.MAX_JOBS, "1")
    assert find(first, JobPage([job("b", "running")], None))[-1].id == "b"
    with pytest.raises(Invalid, match="up to 500"):
        find(first, JobPage([job("b")], None))
    with pytest.raises(Unavailable):
        find(first, JobPage([], None, partial=True))
