"""Each call through HTTP, both SDKs and the command line, on one cluster with TLS and no faults."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import clippool
from clippool.model.quotas import Quota
from tests.backup.site import PLAN, report
from tests.node.harness import eventually
from tests.plain_http import assert_problem
from tests.worker.crew import Crew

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


def test_only_its_owner_lets_a_job_count_other_code(lab, name):
    red, path, asked = lab.teams["red"], f"/v1/jobs/{name}/versions", {"version": "b"}
    with lab.client(red) as client:
        job = client.submit(name, shards=3, deadline_s=600, task="nobody:run")
        assert_problem(lab.call(lab.teams["blue"], "POST", path, asked), 403, "forbidden")
        assert_problem(lab.call(red, "POST", path, {"version": ""}), 422, "invalid", "version")
        assert lab.call(red, "POST", path, asked).json == {"versions": ["b"]}
        assert job.allow_version("a") == job.allow_version("a") == ["a", "b"]
        with pytest.raises(clippool.Invalid, match="has no task"):
            client.submit(f"{name}-own", shards=3, deadline_s=600).allow_version("b")
        declared = client.submit(f"{name}-a", shards=3, deadline_s=600, task="nobody:run", task_version="a")
        with pytest.raises(clippool.Conflict, match="declares the task_version"):
            declared.allow_version("b")
        for one in job, declared, client.job(f"{name}-own"):
            one.cancel()


def test_the_scheduler_gives_up_no_rollout_at_the_first_deadline(lab, name, tmp_path):
    crew, gate = Crew(lab, tmp_path), tmp_path / "gate"
    spec = {
        "shards": 1,
        "rollouts_per_shard": 2,
        "task": crew.task,
        "value_range": (0, 1),
        "min_coverage": 0.5,
    }
    (tmp_path / f"{crew.module}.py").write_text(
        "import os, time\n"
        "def run(shard):\n"
        "    yield 0.5\n"
        "    while not os.path.exists(shard.params['gate']):\n"
        "        time.sleep(0.01)\n"
        "    yield 0.5\n"
    )
    crew.hire(name)
    try:
        with lab.client() as client:
            client.submit(f"{name}-first", deadline_s=600, params={"gate": "/"}, **spec).result(timeout=90)
            job = client.submit(name, deadline_s=6, params={"gate": str(gate)}, rollout_timeout_s=600, **spec)
            job.extend(deadline_s=3600)
            client.submit(f"{name}-clock", shards=1, deadline_s=6).wait(timeout=60)
            gate.touch()
            assert job.result(timeout=60).rollout_coverage == 1
    finally:
        crew.workers[name].kill()
        crew.workers[name].wait()
        crew.client.close()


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
    commands = (lab.dir / "audit.log").read_text()
    assert ["cluster", "token", "add", str(lab.dir), "red"] in [
        json.loads(one)["command"] for one in commands.splitlines()
    ]
    for text in commands, *(lab.log_path(node).read_text() for node in lab.names):
        assert not any(hidden in text for hidden in (secret, lab.token, *lab.teams.values()))


def test_new_labels_are_listed_searched_and_ranked_and_the_result_keeps_its_bytes(lab, name):
    red, other, path = lab.teams["red"], f"{name}-b", f"/v1/jobs/{name}"
    with lab.client(red) as client:
        job, second = (
            client.submit(one, shards=9, labels={"sweep": "typo", "old": name}, **PLAN)
            for one in (name, other)
        )
        assert job.label({"sweep": name}) == {"sweep": name, "old": name}
        assert [one.id for one in client.jobs(labels={"sweep": name}).jobs] == [name]
        for one in job, second:
            report(client, one.id, range(9))
            one.result(timeout=60)
        stored = lab.call(red, "GET", path).body
        assert lab.command(red, "label", other, f"sweep={name}", "--remove", "old")[1] == f"sweep={name}\n"
        assert in_async_client(lab, red, lambda own: own.job(name).label({"old": None})) == {"sweep": name}
        for _ in lab.urls:
            assert [
                one["labels"] for one in lab.call(red, "GET", f"/v1/jobs?label=sweep={name}").json["jobs"]
            ] == [{"sweep": name}] * 2
        assert not client.jobs(labels={"old": name}).jobs
        assert list(client.rank(labels={"sweep": name}, within="sweep").by_label) == [name]
        assert list(
            lab.call(red, "POST", "/v1/rank", {"jobs": [name, other], "within": "sweep"}).json["by_label"]
        ) == [name]
        assert_problem(lab.call(red, "POST", f"{path}/labels", {"labels": {"a": 1}}), 422, "invalid")
        assert_problem(lab.call(red, "POST", f"{path}/labels", {"labels": {"a": "b" * 5000}}), 422, "invalid")
        assert lab.call(lab.teams["blue"], "GET", f"{path}/labels").status == 403
        job.share("blue")
        assert lab.call(lab.teams["blue"], "GET", f"{path}/labels").json == {"labels": {"sweep": name}}
        assert lab.call(lab.teams["blue"], "POST", f"{path}/labels", {"labels": {}}).status == 403
        assert lab.call(red, "GET", path).body == stored


def test_a_labels_key_cannot_be_empty(lab, name):
    red, path, spec = lab.teams["red"], f"/v1/jobs/{name}", {"shards": 1, "deadline_s": 60}
    assert_problem(lab.call(red, "PUT", path, spec | {"labels": {"": "x"}}), 422, "invalid", "empty")
    assert lab.call(red, "PUT", path, spec).status == 201
    assert_problem(lab.call(red, "POST", f"{path}/labels", {"labels": {"": "x"}}), 422, "invalid", "empty")
    assert lab.command(red, "label", name, "=x")[0] == 2
    assert lab.call(red, "POST", f"{path}/labels", {"labels": {"": None}}).json == {"labels": {}}


def test_a_token_ranks_just_the_jobs_that_it_can_read_and_is_told_which_it_cannot(lab, name):
    for team in "red", "blue":
        with lab.client(lab.teams[team]) as client:
            job = client.submit(f"{name}-{team}", shards=9, **PLAN)
            report(client, job.id, range(9))
            job.result(timeout=60)
    question = {"jobs": [f"{name}-red", f"{name}-blue"]}
    for path in "/v1/rank", "/v1/compare":
        assert {lab.call(lab.tokens["admin"], "POST", path, question).status for _ in lab.urls} == {200}
        for token, hidden in (lab.tokens["read"], "red"), (lab.teams["red"], "blue"):
            assert_problem(lab.call(token, "POST", path, question), 403, "forbidden", f"{name}-{hidden}")


def test_only_its_owner_or_an_admin_deletes_a_job(lab, name):
    red, ids = lab.teams["red"], [f"{name}-{number}" for number in range(3)]
    with lab.client(red) as client:
        for one in ids:
            client.submit(one, shards=3, shared_with=["blue"], **PLAN).cancel()
        assert_problem(lab.call(lab.teams["blue"], "DELETE", f"/v1/jobs/{ids[0]}"), 403, "forbidden")
        assert_problem(lab.call(red, "DELETE", f"/v1/jobs/{name}"), 404, "not_found")
        assert lab.command(red, "delete", ids[0])[0] == 1
        assert len(client.jobs(search=name).jobs) == 3
        assert lab.command(red, "delete", ids[0], "--yes")[:2] == (0, f"{ids[0]} is deleted.\n")
        assert in_async_client(lab, red, lambda own: own.job(ids[1]).delete()).id == ids[1]
        assert lab.call(lab.token, "DELETE", f"/v1/jobs/{ids[2]}").json["copies"] == []
        assert not client.jobs(search=name).jobs
        for one in ids:
            with pytest.raises(clippool.Deleted):
                client.job(one).result()
    late = {"job": ids[0], "shard": 1, "estimate": 0.5, "precision": 10, "n": 20}
    assert lab.call(red, "POST", "/v1/reports", {"worker": "w", "reports": [late]}).json["saved"] == 0


def test_a_change_of_labels_copies_no_submitted_one_to_the_ledger_and_a_search_takes_both(lab, name):
    secret = f"secret-{name}"
    with lab.client(lab.teams["red"]) as client:
        job = client.submit(name, shards=1, deadline_s=600, labels={"key": secret})
        job.cancel()
        job.label({"sweep": f"later-{name}"})
        for labels in {"key": secret}, {"key": secret, "sweep": f"later-{name}"}:
            assert [one.id for one in client.jobs(labels=labels).jobs] == [name]
    logs = b"".join(path.read_bytes() for path in Path(lab.dir).glob("**/member/wal/*.wal"))
    assert f"later-{name}".encode() in logs and secret.encode() not in logs
