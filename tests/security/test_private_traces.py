"""A failed draw's text is for its job's readers, and is erased with the job."""

import pytest

from tests.fleet.failing import submit, working
from tests.housekeeping.test_deletion import IN_COUNTED, IN_LATE, traces
from tests.node.harness import eventually
from tests.plain_http import assert_problem

pytestmark = pytest.mark.integration


def test_only_readers_see_a_trace_and_it_leaves_every_disk_with_its_job(lab):
    tokens = lab.add_tokens(crimson="", blue="")
    disks = [lab.data_dir(name) for name in lab.names]
    paths = [f"/v1/jobs/leak{end}" for end in ("", "/shards/0", "/shards/0/logs")]

    def check_readers():
        for path in paths:
            assert IN_COUNTED.encode() in lab.call(tokens["crimson"], "GET", path).body
            for token in tokens["blue"], lab.tokens["read"], lab.tokens["submit"], lab.tokens["report"]:
                assert_problem(lab.call(token, "GET", path), 403, "forbidden")

    with lab.client(tokens["crimson"]) as client, working(lab.env() | {"CLIPPOOL_TOKEN": tokens["crimson"]}):
        job = submit(client, "leak", {"said": IN_COUNTED, "printed": IN_LATE}, score_on_error=0, close="hold")
        eventually(lambda: job.status().progress.coverage == 1, "its rollouts")
        check_readers()
        job.close()
        job.result(60)
        check_readers()
        job.share("blue")
        assert IN_LATE.encode() in lab.call(tokens["blue"], "GET", paths[-1]).body
        assert {secret for _, secret in traces(*disks)} >= {IN_COUNTED, IN_LATE}
        job.delete()
        for path in paths:
            assert_problem(lab.call(tokens["crimson"], "GET", path), 410, "deleted")
        eventually(lambda: not traces(*disks), "the erasure")
