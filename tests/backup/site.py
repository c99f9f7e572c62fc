"""A cluster with TLS and a continuous backup, and the disaster that both kinds of store must survive."""

import json
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

import clippool
from clippool.node.config import BackupSettings
from tests.node.harness import cli, eventually
from tests.security.lab import Lab

EVERY_S = 0.3
PLAN = {"deadline_s": 3600, "value_range": (0, 1)}


class Site(Lab):
    def __init__(self, folder, store, **options):
        super().__init__(folder, zones="abc", **options)
        self.config.save(replace(self.config.settings, backup=BackupSettings(str(store), EVERY_S)))

    def backup(self):
        with self.client() as client:
            return eventually(lambda: client.cluster().backup)

    def wait_for_backup(self):
        """Until its age says that it has all that was confirmed before this call."""
        began = time.monotonic()

        def has_caught_up():
            asked, backup = time.monotonic(), self.backup()
            return backup.age_s is not None and backup.age_s < asked - began and backup

        return eventually(has_caught_up, "the backup")

    def lose_every_disk(self):
        self.power_off(*self.names)
        for name in self.names:
            self.wipe(name)
        self.start(*self.names)
        self.wait_healthy()

    def verb(self, verb, *arguments, code=0):
        return json.loads(cli("cluster", verb, self.dir, *arguments, "--json", code=code).stdout)

    def read(self, path):
        reply = self.call(self.token, "GET", path)
        assert reply.status == 200, reply
        return reply.body


def report(client, job, shards, score=0.5, worker="w", **options):
    with client.reporter(worker) as reporter:
        for shard in shards:
            reporter.report(job, shard, score, 10, 20, **options)


def finish(client, name):
    job = client.submit(name, shards=3, **PLAN)
    report(client, name, range(3))
    job.result(timeout=60)


def survive_the_loss_of_every_disk(folder, store):
    with Site(folder, store) as site:
        token = site.tokens_verb("add", "red").stdout.strip()
        eventually(lambda: all(site.call(token, "GET", "/v1/jobs").status == 200 for _ in site.names))
        with site.client(token) as red, site.client() as admin:
            admin.ban("broken")
            admin.set_quota("red", open_jobs=3)
            finish(red, "done")
            red.submit("cancelled", shards=2, **PLAN).cancel()
            whole = red.submit("whole", shards=20, shared_with=["blue"], **PLAN)
            red.submit("singly", shards=3, rollouts_per_shard=4, **PLAN)
            report(red, "whole", range(10))
            report(red, "whole", [10, 11], 0.0, "liar")
            report(red, "whole", [12], 0.25, attempt=1)
            with red.reporter("w") as reporter:
                for number in range(6):
                    reporter.report_rollout("singly", *divmod(number, 4), number % 2, uri=f"log/{number}")

            site.kill(writer := site.wait_for_backup().node)
            whole.redo(workers=["liar"])
            whole.unshare("blue")
            whole.extend(deadline_s=7200)
            report(red, "whole", [12, 13])
            with suppress(clippool.ClippoolError):
                report(red, "cancelled", [1])
            finish(red, "after-the-kill")
            old = site.wait_for_backup()
            assert old.node != writer and not old.problem
            results = {name: red.job(name).status() for name in ("done", "cancelled", "after-the-kill")}
            rollouts = list(red.job("singly").rollouts())

        site.lose_every_disk()
        assert site.wait_for_backup().location != old.location
        restored = site.verb("restore", store)
        assert (restored["jobs"], restored["interrupted"]) == (3, ["singly", "whole"])
        assert restored["tokens_off"] == ["red"] and site.call(token, "GET", "/v1/jobs").status == 401
        site.wait_for_backup()
        assert "several clusters" in cli("cluster", "restore", site.dir, store, code=1).stderr
        assert site.verb("restore", old.location) == restored
        assert b"clippool_backup_age_seconds{" in site.read("/metrics")
        assert b"broken" in site.read("/v1/workers")

        for _ in range(2):
            resumed = site.verb("resume", old.location)
            assert resumed["jobs"] == {"singly": "singly-resumed", "whole": "whole-resumed"}
        with site.client() as admin:
            assert {name: admin.job(name).status() for name in results} == results
            counted = [(one.shard, one.estimate, one.worker) for one in admin.job("whole").reports()]
            assert counted == [(shard, 0.5, "w") for shard in (*range(10), 12, 13)]
            assert list(admin.job("singly").rollouts()) == rollouts
            with pytest.raises(clippool.Cancelled) as error:
                admin.job("whole").result(timeout=10)
            assert error.value.job.result.interrupted and error.value.job.result.estimate is None
            assert list(admin.submit("again", from_job="cancelled").status().progress.counted) == [1]

            job = admin.job("whole-resumed")
            assert (job.status().owner, job.shared_with()) == ("red", [])
            assert job.status().spec.deadline_s == 7200

            site.tokens_verb("confirm", "red")
            eventually(lambda: site.statuses(token) == {200})
            assert admin.quotas()["red"].open_jobs == 3
            with site.client(token) as red, pytest.raises(clippool.OverQuota):
                red.submit("third", shards=1, **PLAN), red.submit("fourth", shards=1, **PLAN)
            admin.job("third").cancel()

            missing = list(job.status().progress.missing)
            assert missing == [10, 11, *range(14, 20)]
            report(admin, job.id, missing)
            assert job.result(timeout=60).unknown_draws == 20 * len(missing)
            with admin.reporter("w") as reporter:
                for number in range(6, 12):
                    reporter.report_rollout("singly-resumed", *divmod(number, 4), number % 2)
            result = admin.job("singly-resumed").result(timeout=60)
            assert (result.estimate, result.unknown_draws) == (0.5, 6)
