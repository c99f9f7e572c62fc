"""A restore from a series gives each forgotten rollout back with its uri, wherever the rollout ends up."""

import numpy as np
import pytest

from tests.backup.site import PLAN, Site
from tests.node.harness import copy_disk

SPEC = {"shards": 1000, "rollouts_per_shard": 20, "close": "hold", **PLAN}  # several slices


def uris_of(numbers):
    return {number: f"s3://é/{number}" * (number % 5) for number in numbers}


def send(client, job, numbers):
    with client.reporter("w", spool=False) as reporter:
        shards, rollouts = np.divmod(numbers, 20)
        reporter.report_rollouts(job, shards, rollouts, rollouts % 2, uris=uris_of(numbers).values())


def listed(job):
    return {20 * one.shard + one.rollout: one.uri for one in job.rollouts()}


@pytest.mark.integration
def test_open_closed_and_forgotten_jobs_get_their_uris_back(tmp_path):
    kept, forgotten = range(0, 20_000, 3), range(1, 20_000, 3)
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site:
        with site.client() as client:
            for name in "open", "closes":
                send(client, client.submit(name, **SPEC).id, kept)
            roll_backs = [copy_disk(site, name) for name in site.names]
            client.submit("forgotten", **SPEC)
            for name in "open", "closes", "forgotten":
                send(client, name, forgotten)
            series = site.wait_for_backup().location
        site.power_off(*site.names)
        for roll_back in roll_backs:
            roll_back()
        site.start(*site.names)
        site.wait_healthy()
        with site.client() as client:
            client.job("closes").cancel()
            for _ in range(2):
                assert not site.verb("restore", series)["renamed"]
            heir = client.submit("heir", from_job="closes", **SPEC)
            assert listed(client.job("open")) == listed(heir) == uris_of([*kept, *forgotten])
            assert listed(client.job("closes")) == uris_of(kept)
            assert listed(client.job("forgotten")) == uris_of(forgotten)
