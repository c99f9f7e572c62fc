"""A listing is whole, however large its rows."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clippool.node.local import LocalCluster
from tests.plain_http import Api

pytestmark = pytest.mark.integration

SPEC = {"shards": 1, "deadline_s": 600, "labels": {f"l{n}": "x" * 300 for n in range(200)} | {"kind": "wide"}}


def listed(api, query):
    ids, cursor = [], ""
    while cursor is not None:
        page = api("GET", f"/v1/jobs?limit=500{query}{cursor}").json
        assert not page["partial"]
        ids += [job["id"] for job in page["jobs"]]
        cursor = page["next"] and f"&cursor={page['next']}"
    return sorted(ids)


def test_600_jobs_with_60_kb_of_labels_are_all_listed_while_open_and_once_closed(tmp_path):
    with LocalCluster(tmp_path, reducers=2) as cluster, ThreadPoolExecutor(64) as threads:
        api, jobs = Api(cluster), [f"job-{number:03}" for number in range(600)]
        replies = list(threads.map(lambda job: api("PUT", f"/v1/jobs/{job}", SPEC), jobs))
        assert {reply.status for reply in replies} <= {201, 429}
        accepted = [job for job, reply in zip(jobs, replies, strict=True) if reply.status == 201]
        print(len(accepted), "accepted")
        assert accepted and listed(api, "") == listed(api, "&label=kind=wide") == accepted
        cancelling = threads.map(lambda job: api("POST", f"/v1/jobs/{job}/cancel").status, accepted)
        assert listed(api, "") == accepted
        assert set(cancelling) == {200}
        assert listed(api, "&status=cancelled") == listed(api, "&label=kind=wide") == accepted
