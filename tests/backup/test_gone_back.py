"""Every disk is put back from a copy, and the cluster goes on with no command. The series loses nothing."""

from types import SimpleNamespace

import pytest

import clippool
from tests.backup.site import PLAN, Site, report
from tests.backup.test_old_disk import SCHEDULED, counted, taken_over, worker
from tests.node.harness import copy_disk, eventually

pytestmark = pytest.mark.integration

ONLY_TWO = """
import asyncio, clippool

@clippool.rollout
async def run(rollout):
    await asyncio.sleep(0 if rollout.shard in (4, 5) else 3600)
    return 0.0
"""


def cancelled_with(client, job, shards):
    report(client, job, shards)
    client.job(job).cancel()


@pytest.fixture(scope="module")
def gone_back(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site") / "cluster", tmp_path_factory.mktemp("store")) as site:
        with site.client() as client:
            for name in "closes", "closes-twice", "whole":
                client.submit(name, shards=10, **PLAN)
                report(client, name, [0])
            client.submit("scheduled", **SCHEDULED)
            site.wait_for_backup()  # disks from before the series began would start another
            roll_backs = [copy_disk(site, name) for name in site.names]
            for name in "was-open", "was-closed", "was-open-too", "deleted":
                client.submit(name, shards=10, **PLAN)
            for name in "closes", "was-open", "was-open-too", "deleted":
                report(client, name, [1, 2])
            for name in "closes-twice", "was-closed":
                cancelled_with(client, name, [1, 2])
            with worker(site, is_first=True):
                eventually(lambda: counted(client, "scheduled") == [0, 1, 2, 3])
                series = site.wait_for_backup().location
        site.power_off(*site.names)
        for roll_back in roll_backs:
            roll_back()
        site.start(*site.names)
        site.wait_healthy()
        with site.client() as client:
            for name in "was-open", "was-closed", "was-open-too", "deleted":
                client.submit(name, shards=10, **PLAN)
            for name in "was-closed", "was-open-too":
                report(client, name, [7])
            for name in "closes", "closes-twice", "was-open", "deleted", "whole":
                cancelled_with(client, name, [7])
            client.job("deleted").delete()
            with worker(site, task=ONLY_TWO):
                eventually(lambda: counted(client, "scheduled") == [4, 5])
            for _ in range(4):  # so that the writer has had rounds in which to drop their pieces
                site.wait_for_backup()
            summary = site.verb("restore", series)
            yield SimpleNamespace(site=site, series=series, client=client, summary=summary)


def shards_of_namesakes(client, summary):
    """By id: what the job that has it counted, and what its namesake did."""

    def shards_of(job):
        try:
            status = client.job(job).status()
        except clippool.Deleted:
            return None
        return list((status.result or status.progress).counted)

    return {old: (shards_of(old), shards_of(new)) for new, old in summary["renamed"].items()}


def test_a_job_that_closed_gets_its_forgotten_reports_as_late_ones(gone_back):
    assert gone_back.summary["closed_early"] == ["closes"]
    assert taken_over(gone_back.client, "closes") == [0, 1, 2, 7]


def test_draws_that_ran_again_before_the_restore_are_marked(gone_back):
    progress = gone_back.client.job("scheduled").status().progress
    assert list(progress.counted) == [0, 1, 2, 3, 4, 5] and {4, 5} <= set(progress.ever_failed)


def test_a_job_whose_id_is_taken_comes_back_under_another(gone_back):
    assert shards_of_namesakes(gone_back.client, gone_back.summary) == {
        "closes-twice": ([0, 7], [0, 1, 2]),
        "deleted": (None, [1, 2]),
        "was-closed": ([7], [1, 2]),
        "was-open": ([7], [1, 2]),
        "was-open-too": ([7], [1, 2]),
    }
    gone_back.site.wait_for_backup()
    assert gone_back.site.verb("restore", gone_back.series)["renamed"] == gone_back.summary["renamed"]


def test_such_a_job_is_resumed_if_it_was_open(gone_back):
    resumed = gone_back.site.verb("resume", gone_back.series)["jobs"]
    assert sorted(map(gone_back.summary["renamed"].get, resumed)) == ["deleted", "was-open", "was-open-too"]
    assert all(counted(gone_back.client, job) == [1, 2] for job in resumed.values())


def test_a_new_cluster_gets_both_jobs_of_each_id(gone_back):
    (site := gone_back.site).wait_for_backup()
    site.lose_every_disk()
    summary = site.verb("restore", gone_back.series)
    with site.client() as client:
        assert shards_of_namesakes(client, summary) == {
            "closes-twice": ([0, 1, 2], [0, 7]),
            "deleted": (None, [1, 2]),
            "was-closed": ([1, 2], [7]),
            "was-open": ([7], [1, 2]),
            "was-open-too": ([7], [1, 2]),
        }
        assert taken_over(client, "whole") == [0, 7]
        client.submit("again", from_job="closes")
        assert counted(client, "again") == [0, 1, 2, 7]
