"""Named tokens through a restore and a rotation."""

import json

import pytest

from tests.node.harness import cli, eventually
from tests.security.lab import Lab

pytestmark = pytest.mark.integration


def states(lab):
    return {one["name"]: one["state"] for one in json.loads(lab.tokens_verb("list", "--json").stdout)}


def test_restored_tokens_stay_off_until_they_are_confirmed(lab, tmp_path):
    backup = tmp_path / "backup"
    with Lab(tmp_path / "old") as old:
        tokens = old.add_tokens(leaked="", good="", other="")
        with old.client(tokens["other"]) as client:
            job = client.submit("baseline", shards=1, deadline_s=60)
            job.cancel()
            job.share("good")
        cli("cluster", "backup", old.dir, backup)
        old.tokens_verb("revoke", "leaked")
    assert "These tokens are off" in cli("cluster", "restore", lab.dir, backup).stdout
    lab.tokens_verb("confirm", "good")
    eventually(lambda: lab.statuses(tokens["good"]) == {200})
    assert lab.statuses(tokens["leaked"]) == lab.statuses(tokens["other"]) == {401}
    assert lab.call(tokens["good"], "GET", "/v1/jobs/baseline").status == 403
    cli("cluster", "confirm-shares", lab.dir)
    assert lab.call(tokens["good"], "GET", "/v1/jobs/baseline").status == 200

    cli("cluster", "backup", lab.dir, tmp_path / "later")
    cli("cluster", "restore", lab.dir, tmp_path / "later", "--current")
    assert states(lab).items() >= {"good": "on", "leaked": "off", "other": "off"}.items()

    lab.tokens_verb("revoke", "leaked")
    cli("cluster", "restore", lab.dir, backup, "--current")
    eventually(lambda: lab.statuses(tokens["other"]) == {200})
    assert lab.statuses(tokens["leaked"]) == {401}
    assert "no token is named" in lab.tokens_verb("confirm", "leaked", code=1).stderr


def test_a_team_holds_two_tokens_until_the_old_one_is_revoked(lab):
    old = lab.add_token("team")
    assert lab.call(old, "PUT", "/v1/jobs/ours", {"shards": 1, "deadline_s": 600}).status == 201
    new = lab.tokens_verb("rotate", "team").stdout.strip()
    eventually(lambda: lab.statuses(new) == {200})
    assert lab.statuses(old) == {200}
    assert "two tokens already" in lab.tokens_verb("rotate", "team", code=1).stderr
    lab.tokens_verb("revoke", "team", "--old")
    eventually(lambda: lab.statuses(old) == {401})
    assert lab.call(new, "POST", "/v1/jobs/ours/cancel").json["owner"] == "team"
