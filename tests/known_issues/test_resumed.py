import pytest

from tests.backup.site import PLAN, Site
from tests.backup.test_resumed import report_rollouts


@pytest.mark.integration
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/2390: a loss hides its shard's mark")
def test_one_rollouts_loss_hides_no_other_rerun_in_a_resumed_job(tmp_path):
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        client.submit("uneven", shards=1, max_rollouts_per_shard=4, **PLAN)
        client.submit("unbegun", shards=1, rollouts_per_shard=4, **PLAN)
        report_rollouts(client, "uneven", [0], lost=["preempted"])
        old = site.wait_for_backup().location
        site.lose_every_disk()
        site.verb("restore", old)
        jobs = site.verb("resume", old)["jobs"].values()
        report_rollouts(client, "unbegun-resumed", [0], lost=["preempted"])
        for job in jobs:
            report_rollouts(client, job, [1, 2, 3])
        assert [client.job(job).result(timeout=60).unknown_draws for job in jobs] == [4, 4]
