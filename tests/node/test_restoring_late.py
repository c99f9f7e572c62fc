"""A backup is restored after the cluster has moved on, or into one with other settings."""

import json
import time

import msgspec
import pytest

import clippool
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from tests.node.harness import cli, eventually
from tests.plain_http import Api, assert_problem

pytestmark = pytest.mark.integration


@pytest.fixture
def new(tmp_path):
    with LocalCluster(tmp_path / "new", reducers=1) as cluster:
        yield cluster


def back_up(cluster, path):
    cli("cluster", "backup", cluster.dir, path)
    return path


def check_banned(cluster, expected):
    time.sleep(4)  # a reducer trusts its own last change for 3 s
    api = Api(cluster)
    for _ in api.urls:
        assert {worker["name"] for worker in api("GET", "/v1/workers").json["workers"]} == expected


def test_the_later_verdict_or_limit_is_kept_in_any_order_of_restores(own, new, tmp_path):
    with clippool.Client(own.urls, own.token) as client:
        client.ban("mended"), client.ban("broken"), client.ban("relapsed"), client.clear("relapsed")
        client.set_limit("kept", 1), client.set_limit("raised", 1), client.set_limit("removed", 1)
        first = back_up(own, tmp_path / "first.db")
        client.clear("mended"), client.ban("relapsed")
        client.set_limit("raised", 2), client.remove_limit("removed")
    cli("cluster", "restore", own.dir, first)
    check_banned(own, {"broken", "relapsed"})
    for path in first, back_up(own, tmp_path / "second.db"), first:
        cli("cluster", "restore", new.dir, path)
    check_banned(new, {"broken", "relapsed"})
    with clippool.Client(new.urls, new.token) as client:
        assert client.limits() == {"kept": 1, "raised": 2}


def test_named_tokens_are_restored_but_for_revoked_ones(own, new, tmp_path):
    def add(cluster, name):
        return cli("cluster", "token", "add", cluster.dir, name).stdout.strip()

    def working(cluster):
        return {
            name
            for name, token in tokens.items()
            if Api(cluster)("GET", "/v1/jobs", token=token).status == 200
        }

    def names(cluster):
        return {
            one["name"] for one in json.loads(cli("cluster", "token", "list", cluster.dir, "--json").stdout)
        }

    tokens = {name: add(own, name) for name in ("kept", "leaked", "taken")} | {"newer": add(new, "taken")}
    first = back_up(own, tmp_path / "first.db")
    assert not any(token.encode() in first.read_bytes() for token in tokens.values())
    cli("cluster", "token", "revoke", own.dir, "leaked")
    cli("cluster", "restore", own.dir, first)
    assert names(own) == {"kept", "taken"}
    for path in first, back_up(own, tmp_path / "second.db"), first:
        cli("cluster", "restore", new.dir, path, "--current")
    assert names(new) == {"kept", "taken"}
    eventually(lambda: working(new) == {"kept", "newer"})


def test_reports_that_had_expired_are_gone_until_an_earlier_backup_brings_them(new, tmp_path):
    with LocalCluster(tmp_path / "old", reducers=1) as old:
        api = Api(old)
        api.save(job := api.submit(), range(10))
        closed, path = api.closed(job), f"/v1/jobs/{job}/reports"
        early = back_up(old, tmp_path / "early.db")
        old.stop(*old.names)
        old.config.save(msgspec.structs.replace(old.config.settings, tuning=Tuning(keep_reports_s=0)))
        old.start(*old.names)
        old.wait_healthy()
        time.sleep(3)  # for each archive to drop them
        late = back_up(old, tmp_path / "late.db")
    assert "reports" in cli("cluster", "restore", new.dir, late, code=1).stderr
    api = Api(new)
    assert api.closed(job) == closed
    for _ in api.urls:
        assert_problem(api("GET", path), 410, "expired", job)
    assert_problem(
        api("PUT", "/v1/jobs/heir", {"shards": 10, "deadline_s": 9, "from_job": job}), 410, "expired"
    )
    new.wait_healthy()
    cli("cluster", "restore", new.dir, early)
    assert len(api("GET", path).json["reports"]) == 10
