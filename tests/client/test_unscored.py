"""`report_scores` does not know which metric a job has first, and `unscored` is right all the same."""

import pytest

import clippool
from clippool.client.spool.segments import MAGIC, OLDER_MAGICS, Entry, read_entries
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.wire.stream import Records, decode_answer, encode

SPEC = {"shards": 2, "deadline_s": 600, "min_coverage": 0.1, "close": "manual"}
# Of five rollouts, four have a cost and one has a pass.
ROLLOUTS = [{"cost": 2, "pass": 1}, {"cost": 1}, {"cost": 3, "pass": None}, {"cost": 2}, None]


def submit(client, name, *metrics):
    return client.submit(name, metrics={metric: {} for metric in metrics}, **SPEC)


def figures(job):
    result = job.result(60)
    coverages = {name: metric.rollout_coverage for name, metric in result.metrics.items()}
    return [one.unscored for one in job.reports()], result.unscored, coverages


@pytest.mark.parametrize("step", [1, -1])
def test_the_order_of_a_dicts_keys_changes_nothing(client, name, step):
    rollouts = [one and dict(list(one.items())[::step]) for one in ROLLOUTS]
    jobs = submit(client, f"{name}-pass", "pass", "cost"), submit(client, f"{name}-cost", "cost", "pass")
    with client.reporter() as reporter:
        for shard in range(2):
            for job in jobs:
                reporter.report_scores(job.id, shard, rollouts)
    assert figures(jobs[0]) == ([4, 4], 8, {"pass": 0.2, "cost": 0.8})
    assert figures(jobs[1]) == ([1, 1], 2, {"pass": 0.2, "cost": 0.8})


def test_no_rollout_need_name_the_first_metric(client, name):
    job = submit(client, name, "pass", "cost")
    with client.reporter() as reporter:
        reporter.report_scores(job.id, 0, ROLLOUTS)
        reporter.report_scores(job.id, 1, [{"cost": 1}, {"cost": 2}, None, None])
    assert figures(job) == ([4, 4], 8, {"pass": 0.1, "cost": 0.65})


def test_reports_that_come_before_their_job_are_recounted_from_the_spool(client, name, tmp_path):
    reporter = client.reporter(spool=tmp_path, wait_for_job_s=0)
    for shard in range(2):
        reporter.report_scores(name, shard, ROLLOUTS)
    with pytest.raises(clippool.Undelivered, match="no job has this id"):
        reporter.close()
    job = submit(client, name, "pass", "cost")
    with client.reporter(spool=tmp_path) as reporter:
        assert reporter.resend() == 2
    assert figures(job)[0] == [4, 4]


def test_over_plain_http_each_refusal_names_its_own_report(client, name):
    job = submit(client, name, "pass", "cost")
    places = ("no-such-job", 0), (name, 0), (name, 7), ("no-such-job", 1), (name, 1)
    rows = b"".join(packed(2).pack(key_of(id), shard, 0, 0, 1, 0, 2, 6, 4, 1, 1, 1) for id, shard in places)
    saved = decode_answer(
        client.call("POST", "/v1/records", encode(Records(0, "w", rows, ("cost", "pass"), "cost"))).body
    )
    assert [(one.index, one.code) for one in saved.refused] == [
        (0, "unknown_job"),
        (2, "invalid"),
        (3, "unknown_job"),
    ]
    assert figures(job)[0] == [4, 4]


def test_a_spool_of_version_2_opens(tmp_path):
    data = OLDER_MAGICS[1] + bytes.fromhex("1000000023fa741694a177a16ac404726f777392a161a162")
    assert len(OLDER_MAGICS[1]) == len(MAGIC)
    assert list(read_entries(data, tmp_path / "a.spool")) == [Entry("w", "j", b"rows", ("a", "b"))]
