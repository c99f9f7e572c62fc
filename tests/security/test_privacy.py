"""A team's jobs are its own, until it shares them."""

import os
import signal

import pytest

import clippool
from tests.node.harness import cli, eventually
from tests.plain_http import assert_problem, new_id, report
from tests.security.working import working

pytestmark = pytest.mark.integration

SPEC = {"shards": 40, "deadline_s": 600, "value_range": [0, 1], "params": {"model": "unreleased"}}


@pytest.fixture(scope="module")
def tokens(lab):
    return lab.add_tokens(
        crimson="", blue="", green="", auditor="--roles read_all", viewer="--roles read --teams crimson"
    )


@pytest.fixture
def red(lab, tokens):
    with lab.client(tokens["crimson"]) as client:
        yield client


def final(lab, client, **spec):
    job = client.submit(new_id(), **SPEC | spec)
    lab.call(lab.token, "POST", "/v1/reports", {"reports": [report(job.id, shard) for shard in range(40)]})
    job.result(60)
    return job


def reads(lab, token, job):
    """Whether the token can read the job. Every node, and the listing, must agree."""
    (status,) = {lab.call(token, "GET", f"/v1/jobs/{job.id}").status for _ in lab.urls}
    page = lab.call(token, "GET", "/v1/jobs?limit=500").json
    assert (status, job.id in [one["id"] for one in page["jobs"]]) in [(200, True), (403, False)]
    return status == 200


@pytest.mark.parametrize("is_closed", [False, True])
def test_no_call_tells_another_team_of_a_job(lab, tokens, red, is_closed):
    job = final(lab, red) if is_closed else red.submit(new_id(), **SPEC)
    paths = lab.call("", "GET", "/openapi.json").json["paths"]
    calls = [
        ("GET", path.format(id=job.id, shard=0)) for path in paths if "{id}" in path and "get" in paths[path]
    ]
    calls += [
        ("GET", f"/v1/jobs/{job.id}?wait=60"),
        ("POST", f"/v1/jobs/{job.id}/cancel"),
        ("POST", f"/v1/jobs/{job.id}/share", {"teams": ["blue"]}),
        ("POST", f"/v1/jobs/{job.id}/failures", {"shard": 0, "error": "no"}),
        ("POST", f"/v1/jobs/{job.id}/spent", {"meter": "m", "spent": {"tokens": 7}}),
        ("PUT", f"/v1/jobs/{new_id()}", SPEC | {"from_job": job.id}),
        ("PUT", f"/v1/jobs/{new_id()}", SPEC | {"stop": {"baseline": job.id}}),
    ]
    for token in tokens["blue"], lab.tokens["read"], lab.tokens["submit"]:
        for call in calls:
            assert_problem(reply := lab.call(token, *call), 403, "forbidden")
            assert b"crimson" not in reply.body
    guesses = SPEC, SPEC | {"params": {"model": "other"}}, SPEC | {"shards": 1}
    assert len({lab.call(tokens["blue"], "PUT", f"/v1/jobs/{job.id}", one).body for one in guesses}) == 1
    assert (
        b"crimson"
        not in lab.call(tokens["blue"], "POST", "/v1/reports", {"reports": [report(job.id, 0)]}).body
    )
    for query in "owner=crimson&limit=1", f"search={job.id}":
        assert lab.call(tokens["blue"], "GET", f"/v1/jobs?{query}").json == {
            "jobs": [],
            "next": None,
            "partial": False,
        }
    with lab.client(tokens["blue"]) as blue, pytest.raises(clippool.Unauthorized, match="not shared"):
        blue.compare(job.id, final(lab, blue).id)
    assert [name for name, token in tokens.items() if reads(lab, token, job)] == [
        "crimson",
        "auditor",
        "viewer",
    ]


def test_a_closed_job_is_shared_and_keeps_its_bytes(lab, tokens, red):
    job = final(lab, red)
    before = lab.call(lab.token, "GET", f"/v1/jobs/{job.id}").body
    with pytest.raises(clippool.Invalid):
        job.unshare("blue\n")  # as read from a file. It must not seem to have worked
    assert job.share("blue") == job.shared_with() == ["blue"]
    assert (reads(lab, tokens["blue"], job), reads(lab, tokens["green"], job)) == (True, False)
    assert lab.call(tokens["blue"], "GET", f"/v1/jobs/{job.id}").body == before
    copy = "PUT", f"/v1/jobs/{new_id()}", SPEC | {"from_job": job.id}
    assert lab.call(tokens["blue"], *copy).status == 201
    with lab.client(tokens["blue"]) as blue:
        blue.submit(new_id(), **SPEC, stop={"baseline": job.id})
        blue.compare(job.id, final(lab, blue).id)
        with pytest.raises(clippool.Unauthorized):
            blue.job(job.id).share("green")
    assert job.unshare("blue") == []
    assert not reads(lab, tokens["blue"], job)
    assert lab.call(tokens["blue"], *copy).status == 200


def test_a_share_in_the_spec_can_be_withdrawn_and_is_not_inherited(lab, tokens, red):
    closed = final(lab, red, shared_with=["blue"])
    assert not reads(lab, tokens["blue"], red.submit(new_id(), from_job=closed.id))
    for job in closed, red.submit(new_id(), **SPEC, shared_with=["blue"]):
        assert (reads(lab, tokens["blue"], job), reads(lab, tokens["green"], job)) == (True, False)
        job.share("*")
        assert reads(lab, tokens["green"], job)
        with pytest.raises(clippool.Invalid, match="every team"):
            job.unshare("blue")
        job.unshare("*")
        assert (reads(lab, tokens["blue"], job), reads(lab, tokens["green"], job)) == (True, False)
        cli(
            "share",
            job.id,
            "blue",
            "--undo",
            env=os.environ | lab.env() | {"CLIPPOOL_TOKEN": tokens["crimson"]},
        )
        assert not reads(lab, tokens["blue"], job)


def test_pages_are_full_among_other_teams_jobs(lab, tokens, red):
    labels, expected = {"run": new_id()}, []
    with lab.client(tokens["green"]) as green, lab.client() as nobody:
        for client in green, nobody, green:
            expected.insert(0, final(lab, client, labels=labels).id)
            final(lab, red, labels=labels)
        first = green.jobs(2, labels=labels)
        second = green.jobs(2, first.next, labels=labels)
    assert [[job.id for job in page.jobs] for page in (first, second)] == [expected[:2], expected[2:]]
    assert second.next is None


def test_a_team_sees_its_own_workers_and_shared_ones(lab, tokens):
    def seen_by(token):
        return {one["name"] for one in lab.call(token, "GET", "/v1/workers").json["workers"]}

    with (
        working(lab, tokens["crimson"], "reds"),
        working(lab, tokens["blue"], "blues"),
        working(lab, lab.tokens["report"], "shared"),
    ):
        eventually(lambda: seen_by(tokens["auditor"]) == {"reds", "blues", "shared"})
        assert seen_by(tokens["blue"]) == {"blues", "shared"}
        assert seen_by(lab.tokens["read"]) == {"shared"}


def test_the_metrics_and_the_nodes_name_no_job_or_team(lab, tokens, red):
    job = final(lab, red, labels={"checkpoint": "unreleased"})
    for path in ["/metrics", "/v1/cluster"] * 3:
        reply = lab.call(tokens["blue"], "GET", path)
        assert reply.status == 200
        assert not any(word in reply.body.decode() for word in (job.id, "crimson", "unreleased"))


def test_without_the_ledger_a_team_has_its_own_jobs_and_no_withdrawn_one(lab, tokens, red):
    job = final(lab, red, shared_with=["blue"])
    job.unshare("blue")
    members = list(map(lab.ledger_pid, lab.names))
    try:
        for pid in members:
            os.kill(pid, signal.SIGSTOP)
        assert_problem(lab.call(tokens["blue"], "GET", f"/v1/jobs/{job.id}"), 503, "unavailable")
        assert job.status().status == "final"
        with lab.client(tokens["blue"]) as blue:
            pages = [client.jobs(search=job.id) for client in (red, blue)]
        assert [(len(page.jobs), page.partial) for page in pages] == [(1, True), (0, True)]
    finally:
        for pid in members:
            os.kill(pid, signal.SIGCONT)


def test_shares_hold_for_archived_jobs_after_a_restart(lab, tokens, red, tmp_path):
    jobs = [
        final(lab, red, **spec) for spec in ({}, {}, {"shared_with": ["blue"]}, {"shared_with": ["blue"]})
    ]
    jobs[1].share("blue")
    jobs[3].unshare("blue")
    cli("cluster", "backup", lab.dir, tmp_path / "backup")  # which moves every result to the archive
    lab.kill(*lab.names)
    lab.start(*lab.names)
    lab.wait_healthy()
    eventually(lambda: lab.statuses(tokens["blue"]) == {200})
    assert [reads(lab, tokens["blue"], job) for job in jobs] == [False, True, True, False]


def test_only_its_own_team_sends_a_jobs_rollouts_and_each_names_its_token(lab, tokens, red):
    job = red.submit(new_id(), **SPEC, rollouts_per_shard=2)
    one = {"job": job.id, "shard": 0, "rollout": 0, "scores": 1}
    for guess in one, one | {"rollout": 99}:
        assert_problem(lab.call(tokens["blue"], "POST", "/v1/rollouts", guess), 422, "not_assigned")
    with pytest.raises(clippool.Undelivered, match="not_assigned"), lab.client(tokens["blue"]) as blue:
        blue.reporter().report_rollout(**one)
    assert lab.call(tokens["crimson"], "POST", "/v1/rollouts", one | {"rollout": 1}).status == 200
    assert [(each.rollout, each.token) for each in job.rollouts()] == [(1, "crimson")]
