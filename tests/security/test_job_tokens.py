"""Tokens that are safe in a sandbox, and fleets that serve only some teams."""

import asyncio
import os
import subprocess

import pytest
from msgspec.structs import replace

import clippool
from clippool.ledger import admin
from clippool.ledger.store import PAST_ALL
from clippool.model import grants
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.simulate.checker.programs import shard_task
from clippool.wire import stream
from tests.node.harness import cli, command, eventually
from tests.plain_http import assert_problem, new_id, report
from tests.security.working import TASK, working

pytestmark = pytest.mark.integration

SPEC = {"shards": 400, "deadline_s": 600}


@pytest.fixture(scope="module")
def tokens(lab):
    return lab.add_tokens(red="", blue="", green="", both="--teams red,green", one="--teams red")


@pytest.fixture
def job(lab, tokens):
    with lab.client(tokens["red"]) as client:
        yield client.submit(new_id(), **SPEC)


def submit(lab, token, **spec):
    job_id = new_id()
    assert lab.call(token, "PUT", f"/v1/jobs/{job_id}", SPEC | spec).status == 201
    return job_id


def by_json(lab, token, shards, **fields):
    body = {"worker": "impostor", "reports": [report(*one, **fields) for one in shards]}
    return [
        (one["index"], one["code"]) for one in lab.call(token, "POST", "/v1/reports", body).json["refused"]
    ]


def with_provenance(lab, token, shards):
    return by_json(lab, token, shards, others=["framed"], lost=[])


def by_packed_http(lab, token, shards):
    rows = b"".join(packed().pack(key_of(job), shard, 0, 0, 0, 0, 0.5, 1, 1) for job, shard in shards)
    reply = lab.call(token, "POST", "/v1/records", stream.encode(stream.Records(1, "impostor", rows)))
    return [(one.index, one.code) for one in stream.decode_answer(reply.body).refused]


def by_sdk(lab, token, shards):
    refused = []

    def note(rows, _, refusals):
        sent, places = list(packed().iter_unpack(rows)), [(key_of(job), shard) for job, shard in shards]
        refused.extend((places.index(sent[one.index][:2]), one.code) for one in refusals)

    with lab.client(token) as client:
        reporter = client.reporter("impostor", on_records=note, spool=False)
        for one in shards:
            reporter.report(*one, estimate=0.5, precision=1, n=1)
        try:
            reporter.close()
        except clippool.Undelivered:
            assert refused
    return sorted(refused)


WAYS = pytest.mark.parametrize("send", [by_json, with_provenance, by_packed_http, by_sdk])


@WAYS
def test_a_job_token_reports_only_its_shards_and_as_its_worker(lab, tokens, job, send):
    token = job.token(shards=[3, [10, 30, 10]], worker="box", ttl_s=600)
    others = submit(lab, tokens["red"]), submit(lab, tokens["blue"]), submit(lab, lab.token), "none"
    assert send(lab, token, [(job.id, 3)]) == []
    for one in (job.id, 4), *((other, 3) for other in others):
        assert send(lab, token, [one]) == [(0, "not_assigned")]
    flood = send(lab, token, [(job.id, shard) for shard in range(400)])
    assert flood == [(shard, "not_assigned") for shard in range(400) if shard not in (3, 10, 20, 30)]
    job.cancel()
    counted = [(one.shard, one.worker, tuple(one.others), one.token) for one in job.reports()]
    assert counted == [(shard, "box", (), f"red/{token.split('~')[1]}") for shard in (3, 10, 20, 30)]


def test_it_can_make_no_other_call(lab, job):
    token, allowed = job.token(shards=[0], worker="box", ttl_s=600), []
    for path, methods in lab.call("", "GET", "/openapi.json").json["paths"].items():
        for method, operation in methods.items():
            target = path.format(id=job.id, shard=0, name="take", team="red")
            if operation["security"] and lab.call(token, method.upper(), target).status != 403:
                allowed.append(path)
    assert sorted(allowed) == ["/v1/jobs/{id}/failures", "/v1/records", "/v1/reports", "/v1/rollouts"]


def test_it_records_failures_only_of_its_shards(lab, job):
    token, path = job.token(shards=[1], worker="box", ttl_s=600), f"/v1/jobs/{job.id}/failures"
    assert_problem(
        lab.call(token, "POST", path, {"shard": 2, "error": "no"}), 403, "forbidden", "only shards"
    )
    with lab.client(token) as client, client.reporter("impostor") as reporter:
        reporter.fail(job.id, 1, "out of memory")
    assert [(one.shard, one.worker) for one in job.status().progress.failures] == [(1, "box")]


def test_a_changed_token_is_refused(lab, job):
    token = job.token(shards=[1], worker="box", ttl_s=600)
    grant, signature = grants.claimed_by(token.encode()), token.rpartition("~")[2]
    changes = {"shards": [2]}, {"worker": "w"}, {"job": "other"}, {"expires_ms": 2**50}, {"id": "0" * 12}
    forged = [f"{grants.sign(b'', replace(grant, **one)).rpartition('~')[0]}~{signature}" for one in changes]
    for one in *forged, grants.sign(b"", grant), token[:-1], token + "A", "job~", "job~~~", "job~a~A~b":
        assert_problem(lab.call(one, "POST", "/v1/reports", {"reports": []}), 401, "unauthorized")


def test_it_ends_when_it_expires_or_its_maker_is_revoked_also_on_an_open_stream(lab):
    with lab.client(lab.add_token("brief")) as client:
        job = client.submit(new_id(), **SPEC)
        short, long = (job.token(shards=[0], worker="box", ttl_s=ttl_s) for ttl_s in (0.5, 600))
    eventually(lambda: b"expired" in lab.call(short, "POST", "/v1/reports", {"reports": []}).body)
    with lab.client(long) as client:
        assert client.call("POST", "/v1/reports", b'{"reports": []}').status == 200
        lab.tokens_verb("revoke", "brief")
        eventually(lambda: client.call("POST", "/v1/reports", b'{"reports": []}').status == 401)


def test_only_the_owner_makes_one_and_bad_input_is_named(lab, tokens, job):
    good = {"shards": [0], "worker": "box", "ttl_s": 60}
    job.share("blue")
    assert lab.call(tokens["blue"], "POST", f"/v1/jobs/{job.id}/tokens", {"tokens": [good]}).status == 403
    for field, value in ("shards", [400]), ("shards", []), ("worker", ""), ("ttl_s", 0), ("ttl_s", 1e99):
        with pytest.raises(clippool.Invalid, match=field):
            job.token(**good | {field: value})
    with lab.client(tokens["red"]) as client, pytest.raises(clippool.Invalid, match="do not fit"):
        client.job(submit(lab, tokens["red"], shards=10**6)).token(
            **good | {"shards": [n * n for n in range(1000)]}
        )


def test_making_many_writes_nothing_to_the_ledger(lab, tokens):
    """Earlier tests' jobs and the ledger's upkeep can cause a write, so a new job may be tried.

    No try may add a key but theirs, so that a write at the first use fails too.
    """

    async def keys_in(ledger):
        keys = (one.key for one in await ledger.scan(b"\0", PAST_ALL, keys_only=True))
        return {
            key for key in keys if not key.startswith((b"record/", b"scheduling/records/", b"amended/latest"))
        }

    async def run(job):
        async with (
            admin.connect(lab.config.nodes, lab.config.tls()) as ledger,
            clippool.AsyncClient(lab.urls, tokens["red"], ca=lab.config.ca) as client,
        ):
            before, keys = await ledger.revision(), await keys_in(ledger)
            made = await client.job(job).tokens({f"box-{n}": [n % 400] for n in range(40_000)}, ttl_s=600)
            after = await ledger.revision()
            assert keys and await keys_in(ledger) <= keys
            return after == before and (job, made)

    job, made = eventually(lambda: asyncio.run(run(submit(lab, tokens["red"]))))
    assert len(set(made.values())) == 40_000
    assert by_json(lab, made["box-39999"], [(job, 399), (job, 0)]) == [(1, "not_assigned")]


def test_the_commands_make_one_and_report_with_it(lab, tokens, job, tmp_path):
    env = os.environ | lab.env() | {"CLIPPOOL_TOKEN": tokens["red"]}
    token = cli("token", job.id, "--shards", "5-6", "--worker", "box", "--ttl", 60, env=env).stdout.strip()
    assert by_json(lab, token, [(job.id, 6), (job.id, 7)]) == [(1, "not_assigned")]
    (tmp_path / "own.csv").write_text("shard,estimate,precision,n\n5,0.5,10,4\n")
    cli("report", tmp_path / "own.csv", "--job", job.id, env=env | {"CLIPPOOL_TOKEN": token})
    assert job.explain(5).report.worker == "box"


@WAYS
def test_a_limited_fleet_reports_only_for_its_teams(lab, tokens, send):
    shards = [(submit(lab, tokens[team]), 0) for team in ("red", "green", "blue")]
    for _ in lab.urls:
        assert send(lab, tokens["both"], shards) == [(2, "not_assigned")]
        assert send(lab, tokens["one"], shards) == [(1, "not_assigned"), (2, "not_assigned")]


def test_a_limited_fleet_is_dealt_only_its_teams_shards(lab, tokens):
    spec = {"shards": 6, "deadline_s": 600, "task": TASK, "rollouts_per_shard": 1}
    with lab.client(tokens["blue"]) as blue, working(lab, tokens["both"], "limited"):
        urgent = blue.submit(new_id(), priority=1, **spec)
        for team in "red", "green":
            with lab.client(tokens[team]) as client:
                assert client.submit(new_id(), **spec).result(90).rollouts == 6
        urgent.cancel()
        assert not urgent.status().result.rollouts_run


def test_a_limited_fleets_worker_runs_jobs_whose_reports_name_its_token(lab, tokens):
    env = os.environ | lab.env() | {"CLIPPOOL_TOKEN": tokens["both"]}
    spec = {
        "task": shard_task.NAME,
        "rollouts_per_shard": 2,
        "params": {"kind": "pass_fail", "broken": [], "flaky": False},
    }
    with subprocess.Popen(
        command("worker", "--task", shard_task.NAME, "--slots", 1),
        env=env,
        cwd=os.path.dirname(shard_task.__file__),
    ) as worker:
        try:
            for team in "red", "green":
                with lab.client(tokens[team]) as client:
                    (job := client.submit(new_id(), shards=3, deadline_s=600, **spec)).result(90)
                    assert [one.token for one in job.reports()] == ["both"] * 3
        finally:
            worker.kill()


def by_rollouts(lab, token, shards, **fields):
    body = {
        "rollouts": [
            {"job": job, "shard": shard, "rollout": 0, "scores": 1} | fields for job, shard in shards
        ]
    }
    return [
        (one["index"], one["code"]) for one in lab.call(token, "POST", "/v1/rollouts", body).json["refused"]
    ]


@pytest.mark.parametrize("send", [by_json, by_rollouts])
def test_a_redo_of_its_worker_ends_a_token_and_no_later_one(lab, tokens, send):
    job = submit(lab, owner := tokens["red"], rollouts_per_shard=1)

    def post(verb, body, token=owner):
        return lab.call(token, "POST", f"/v1/jobs/{job}/{verb}", body)

    def token_for(worker):
        return post("tokens", {"tokens": [{"shards": [[0, 9]], "worker": worker, "ttl_s": 600}]}).json[
            "tokens"
        ][0]

    liar, other = token_for("liar"), token_for("other")
    assert send(lab, liar, [(job, 0)]) == []
    assert post("redo", {"workers": ["liar"]}).json["generation"] == 1
    for generation in 0, 1:
        assert send(lab, liar, [(job, 0), (job, 1)], generation=generation) == [(0, "void"), (1, "void")]
    assert_problem(post("failures", {"shard": 2, "error": "x"}, liar), 403, "forbidden", "was redone")
    assert send(lab, token_for("liar"), [(job, 0)], generation=1) == send(lab, other, [(job, 3)]) == []
    assert post("cancel", {}).json["result"]["counted"] == [[0, 0], [3, 3]]
    assert send(lab, liar, [(job, 1)], generation=1) == [(0, "void")]  # or a `from_job` would take it


def test_no_redo_ends_a_token_of_an_earlier_release_which_may_have_been_made_after_it():
    assert not grants.why_ended("0123456789ab", "w", {key_of("w"): 1})
