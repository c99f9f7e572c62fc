"""Each call through HTTP, both SDKs and the command line, on one cluster with TLS and no faults."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import clippool
from clippool.model.quotas import Quota
from tests.backup.site import PLAN, report
from tests.node.harness import eventually
from tests.plain_http import assert_problem

pytestmark = pytest.mark.integration


def in_async_client(lab, token, work):
    async def main():
        async with clippool.AsyncClient(lab.urls, token, ca=lab.config.ca) as client:
            return await work(client)

    return asyncio.run(main())


def audit_lines(lab):
    lines = (line for name in lab.names for line in lab.log_path(name).read_text().splitlines())
    return [json.loads(line) for line in lines if '"clippool.audit"' in line and line.endswith("}")]


def test_a_job_outlives_its_first_deadline_and_keeps_its_spec(lab, name):
    red, path = lab.teams["red"], f"/v1/jobs/{name}/deadline"
    with lab.client(red) as client:
        job = client.submit(name, shards=3, deadline_s=8)
        assert job.extend(deadline_s=1000) == 1000
        twin = client.submit(f"{name}-twin", shards=3, deadline_s=8)
        assert lab.call(red, "POST", path, {"deadline_s": 5}).json == {"deadline_s": 1000}
        assert in_async_client(lab, red, lambda other: other.job(name).extend(deadline_s=2000)) == 2000
        assert "3,000 s" in lab.command(red, "extend", name, "--deadline", 3000)[1]
        assert "deadline 3000 s later" in lab.command(red, "status", name)[1]
        assert_problem(lab.call(lab.teams["blue"], "POST", path, {"deadline_s": 9000}), 403, "forbidden")
        assert_problem(lab.call(red, "POST", path, {"deadline_s": 1e12}), 422, "invalid", "deadline_s")
        assert twin.wait(timeout=60).status == "incomplete"
        assert job.status().progress.deadline_s == 3000 and job.peek().deadline_in_s > 2000
        report(client, name, range(3))
        closed = job.wait(timeout=60)
        assert (closed.status, closed.spec.deadline_s) == ("final", 8)
        with pytest.raises(clippool.Conflict, match="is closed"):
            job.extend(deadline_s=4000)


def test_a_quota_holds_against_a_burst_through_every_node(lab, name):
    capped, red, spec = lab.teams["capped"], lab.teams["red"], {"shards": 10, "deadline_s": 3600}

    def submit(number, **changes):
        return lab.call(capped, "PUT", f"/v1/jobs/{name}-{number}", spec | changes)

    assert_problem(lab.call(capped, "POST", "/v1/teams/capped/quota", {}), 403, "forbidden")
    assert_problem(lab.call(lab.token, "POST", "/v1/teams/nobody/quota", {}), 404, "not_found")
    assert_problem(lab.call(lab.token, "POST", "/v1/teams/capped/quota", {"open_jobs": -1}), 422, "invalid")
    assert lab.command(lab.token, "quotas", "set", "capped", "--open-jobs", 3, "--open-shards", 100)[0] == 0
    assert lab.call(red, "GET", "/v1/quotas").json == {"quotas": {}}
    assert lab.command(capped, "quotas")[1].split()[-3:] == ["capped", "3", "100"]
    assert in_async_client(lab, capped, lambda client: client.quotas()) == {"capped": Quota(3, 100)}

    with ThreadPoolExecutor(12) as threads:
        statuses = list(threads.map(lambda n: eventually(lambda: submit(n).status % 503), range(12)))
    made = [number for number, status in enumerate(statuses) if status != 403]
    assert len(made) == 3
    assert_problem(submit("more"), 403, "over_quota", "a quota of 3 open jobs, and has 3")
    assert [submit(made[0]).status for _ in lab.urls] == [200] * 3
    assert lab.call(red, "PUT", f"/v1/jobs/{name}", spec).status == 201
    with lab.client(capped) as client, lab.client() as admin:
        client.job(f"{name}-{made[0]}").cancel()
        with pytest.raises(clippool.OverQuota, match="it has 20, and this job has 81"):
            client.submit(f"{name}-large", shards=81, **PLAN)
        assert lab.call(capped, "GET", f"/v1/jobs/{name}-large").status == 404
        client.submit(f"{name}-large", shards=80, **PLAN)
        admin.set_quota("capped")
        assert (submit("more").status, admin.quotas()) == (201, {})


def test_changes_and_refusals_leave_audit_lines_without_secrets(lab, name):
    red, secret, job_path = lab.teams["red"], "sk-audit-secret", "/v1/jobs/{id}"
    with lab.client(red) as client:
        job = client.submit(name, shards=3, params={"key": secret}, labels={"name": secret}, **PLAN)
        job.share("capped")
        job.extend(deadline_s=7200)
        report(client, name, [0])
        job.cancel()
    assert lab.call(lab.teams["blue"], "POST", f"/v1/jobs/{name}/cancel").status == 403
    assert lab.call(secret, "GET", f"/v1/jobs/{name}?{secret}").status == 401
    with lab.client(secret) as stranger, pytest.raises(clippool.Unauthorized):
        stranger.job(name).status()

    lines = audit_lines(lab)
    assert {
        (one["message"], one["call"], one["by"], one["status"]) for one in lines if one.get("job") == name
    } >= {
        ("change", f"PUT {job_path}", "red", 201),
        *(("change", f"POST {job_path}/{verb}", "red", 200) for verb in ("share", "deadline", "cancel")),
        ("refused", f"POST {job_path}/cancel", "blue", 403),
        ("refused", f"GET {job_path}", None, 401),
    }
    assert any(one.get("request") == {"teams": ["capped"]} for one in lines)
    assert any((one.get("call"), one.get("status")) == ("stream", 401) for one in lines)
    assert any((one["message"], one.get("team")) == ("token added", "red") for one in lines)
    assert all(one["address"].startswith("127.") for one in lines if one.get("job") == name)
    for text in (lab.log_path(node).read_text() for node in lab.names):
        assert not any(hidden in text for hidden in (secret, lab.token, *lab.teams.values()))
