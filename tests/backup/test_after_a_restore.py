"""What a restore and a resume keep out: teams that may have been unshared, and workers that were redone."""

import pytest

from clippool.ledger.store import Txn
from clippool.node.backup.shipper import SERIES_KEY
from tests.backup.site import PLAN, Site, finish
from tests.node.harness import cli, eventually
from tests.node.test_removing_in_zones import operating
from tests.worker.crew import Crew

pytestmark = pytest.mark.integration


def test_shares_wait_and_redone_workers_stay_out_also_in_the_cluster_that_writes_the_series(tmp_path):
    def readers(job):
        return admin.job(job).shared_with()

    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site, site.client() as admin:
        tokens = site.add_tokens(red="", blue="")
        with site.client(tokens["red"]) as red:
            finish(red, "by-call")
            red.job("by-call").share("blue")
            red.submit("by-spec", shards=1, shared_with=["blue"], **PLAN).cancel()
            red.submit("taken", shards=1, **PLAN)
            crew = Crew(site, tmp_path)
            run = red.submit("run", shards=2, task=crew.task, close="hold", shared_with=["blue"], **PLAN)
            try:
                crew.hire("broken")
                eventually(lambda: run.status().progress.counted)
            finally:
                crew.workers["broken"].kill()
                crew.workers["broken"].wait()
                crew.client.close()
            run.redo(workers=["broken"])
        old = site.wait_for_backup().location
        site.lose_every_disk()
        as_an_old_disk_has_it = Txn({}, {SERIES_KEY: old.rpartition("/")[2].encode()})
        operating(site, lambda operator: operator.ledger.commit(as_an_old_disk_has_it))
        eventually(lambda: site.wait_for_backup().location == old)

        assert site.verb("restore", old)["shares_off"] == 3
        site.tokens_verb("confirm", "--all")
        eventually(lambda: site.statuses(tokens["blue"]) == {200})
        assert site.call(tokens["blue"], "GET", "/v1/jobs").json["jobs"] == []
        assert site.call(tokens["blue"], "GET", "/v1/jobs/by-spec").status == 403

        admin.submit("taken-resumed", shards=1, **PLAN)
        for _ in range(2):
            site.wait_for_backup()
            resumed = site.verb("resume", old, code=1)
            assert resumed["jobs"] == {"run": "run-resumed"} and list(resumed["refused"]) == ["taken"]
            assert site.call(site.token, "POST", "/v1/jobs/run/labels", {"labels": {"a": "b"}}).status == 200
        assert admin.job("run-resumed").status().spec.without_workers == ["broken"]

        assert readers("run-resumed") == admin.job("by-call").unshare("blue") == []
        cli("cluster", "confirm-shares", site.dir)
        assert site.verb("restore", old)["shares_off"] == 0
        assert list(map(readers, ["by-call", "by-spec", "run-resumed"])) == [[], ["blue"], ["blue"]]
