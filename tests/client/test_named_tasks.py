"""Jobs made from files keep their tasks' and metrics' names, on a running cluster."""

import json

import pytest

import clippool
from tests.commands import as_csv, run


@pytest.fixture
def job_of(cluster, client, name, tmp_path):
    def job_of(label, header, *parts, options=(), without=(), **fields):
        """A job with the spec of all the parts, each of which is then reported alone."""
        paths = [tmp_path / f"{label}{at}.csv" for at in range(len(parts))]
        for path, rows in zip(paths, parts, strict=True):
            path.write_text(as_csv(header, rows))
        spec = json.loads(run("pool", *paths, *options, "--print-spec")[1]) | fields
        spec = {field: value for field, value in spec.items() if field not in without}
        job = client.submit(f"{name}-{label}", deadline_s=600, **spec)
        for path in paths:
            code, _, error = run("report", path, "--job", job.id, env=cluster.env())
            assert not code, error
        job.result(timeout=60)
        return job

    return job_of


def tasks(numbers, passing=()):
    return [(f"task-{number}", int(number >= 12 or number in passing)) for number in numbers]


@pytest.mark.parametrize("without", [(), ("shard_names",)])
def test_a_part_of_a_benchmark_pairs_with_the_whole(job_of, client, without):
    whole = job_of("whole", "task_id,score", tasks(range(48)), without=without)
    part = job_of("part", "task_id,score", tasks(range(12)), without=without)
    found = client.compare(whole.id, part.id)
    assert (found.difference, found.pairs, found.only_in_a, found.only_in_b) == (0, 12, 36, 0)
    assert "missing" not in found.widened and not found.changed
    assert "no clear difference" in str(found) and f"without 36 that only {whole.id} has" in str(found)


def test_the_tasks_that_moved_are_named_though_one_was_added(job_of, client, cluster):
    before = job_of("before", "task_id,score", tasks(range(20), passing=[3]))
    after = job_of("after", "task_id,score", [("a new one", 1)], tasks(range(20), passing=[5, 7]))
    found = client.compare(before.id, after.id)
    assert (found.pairs, found.difference) == (20, pytest.approx(0.05))
    assert [(one.name, one.difference) for one in found.changed] == [
        ("task-3", -1),
        ("task-5", 1),
        ("task-7", 1),
    ]
    story = after.explain(found.changed[0].shard_b)
    assert story.name == "task-3" and "task-3" in story.text
    assert "task-5" in run("compare", before.id, after.id, env=cluster.env())[1]


def test_a_suite_pairs_with_the_same_suite_of_a_larger_job(job_of, client):
    math, code = ([(suite, id, int(suite == "code")) for id in range(6)] for suite in ("math", "code"))
    both = job_of("both", "suite,task_id,score", math, code)
    alone = job_of("alone", "suite,task_id,score", math)
    for found in client.compare(both.id, alone.id), client.compare(alone.id, both.id):
        assert (found.difference, found.pairs, found.widened) == (0, 6, {})


def test_jobs_that_only_declare_names_pair_by_them(client, name):
    for label, names in ("a", "wxyz"), ("b", "zyxwv"):
        job = client.submit(f"{name}-{label}", shards=len(names), shard_names=list(names), deadline_s=600)
        with client.reporter() as reporter:
            for shard, task in enumerate(names):
                reporter.report_scores(job.id, shard, [ord(task) % 2, 1])
        job.result(timeout=60)
    found = client.compare(f"{name}-a", f"{name}-b")
    assert (found.difference, found.pairs, found.paired_by) == (0, 4, "sample")


def test_unlike_jobs_are_refused(job_of, client):
    rows = [(task, task % 2, 5 + task) for task in range(8)]
    passes, costs = (
        job_of(one, "task_id,pass,cost", rows, options=("--metric", one)) for one in ("pass", "cost")
    )
    with pytest.raises(clippool.Conflict, match="no metric in common"):
        client.compare(passes.id, costs.id)
    others = job_of("others", "task_id,score", tasks(range(8)))
    with pytest.raises(clippool.Conflict, match="ran different tasks"):
        client.compare(passes.id, others.id)
    assert client.compare(passes.id, others.id, paired=False).difference == -0.5


def test_a_task_that_the_job_does_not_have_is_refused(client, cluster, name):
    client.submit(name, shards=2, shard_names=["a", "b"], deadline_s=600)
    code, _, error = run("report", "--job", name, stdin="task_id,score\na,1\nc,0\n", env=cluster.env())
    assert code and "no shard named 'c'" in error
    assert not client.job(name).status().progress.counted


@pytest.mark.parametrize(("names", "cause"), [(["a", "a"], "more than once"), (list("abc"), "has 3 names")])
def test_names_must_fit_the_job(client, name, names, cause):
    with pytest.raises(clippool.Invalid, match=cause):
        client.submit(name, shards=2, shard_names=names, deadline_s=600)


ROLLOUTS = [
    {"shard": at, "scores": [{"valid": 1 if at < 3 else None, "reward": int(at < 3)}]} for at in range(6)
]


@pytest.mark.parametrize("metrics", [None, {"valid": {}, "reward": {}}])
def test_a_file_whose_first_metric_has_gaps_sends_what_the_job_takes(client, cluster, name, metrics):
    job = client.submit(name, shards=6, metrics=metrics, min_coverage=0.5, own_scores=True, deadline_s=600)
    code, out, error = run("report", "--job", name, stdin=json.dumps(ROLLOUTS), env=cluster.env())
    assert (code, out.strip()) == (0, f"saved {6 if metrics else 3} reports"), error
    job.close()
    result = job.result(timeout=60)
    assert (result.estimate, result.rollout_coverage) == (1, 0.5)
    assert [metric.estimate for metric in result.metrics.values()] == ([1, 0.5] if metrics else [])
