"""An operator gives a running cluster zones, changes its nodes, and loses a zone with its disks."""

import itertools
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import pytest

from clippool import __version__
from clippool.client import Client
from clippool.ledger.partitions import read_map
from clippool.node import config
from clippool.node.local import LocalCluster
from tests.migration.stored import on_ledger
from tests.node.harness import PATIENCE_S, cli, command, eventually
from tests.node.test_fenced_members import await_voters
from tests.node.test_operations import finish_jobs, start_jobs
from tests.plain_http import Api

pytestmark = pytest.mark.integration


def members(nodes):
    return [node.name for node in nodes if node.ledger]


def test_init_spreads_the_ledger_and_refuses_zones_that_cannot_keep_the_rule(tmp_path):
    cli("init", tmp_path / "good", "--zones", "a,a,a,b,b,b,c,c,c")
    assert members(config.load(tmp_path / "good").nodes) == ["n1", "n4", "n7"]
    for words, reason in [
        (["a,a,b,b"], "at most 1 of a job's 3 replicas"),
        (["a,b,c", "--nodes", 4], "one zone for each of the 4 nodes"),
        (["a,b,,c"], "a zone's name"),
    ]:
        assert reason in cli("init", tmp_path / "bad", "--zones", *words, code=1).stderr
    assert not (tmp_path / "bad").exists()


@contextmanager
def jobs_running(cluster):
    """Every job must succeed, and read the same at the end."""
    results, stop = {}, threading.Event()

    def run():
        with client.reporter("w") as reporter:
            for number in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count()):
                job = client.submit(f"job-{number}", shards=4, deadline_s=600)
                reporter.report_many(job.id, range(4), [0.5] * 4, 10, 20)
                results[job.id] = job.result(timeout=PATIENCE_S)

    with Client(cluster.urls, cluster.token) as client, ThreadPoolExecutor() as pool:
        running = pool.submit(run)
        try:
            yield results
        finally:
            stop.set()
        running.result()
        assert results == {job: client.job(job).result() for job in results}


def test_a_running_cluster_is_given_zones_and_then_outlasts_the_loss_of_one(tmp_path):
    def operate(verb, *words, code=0):
        return cli("cluster", verb, own.dir, *words, code=code).stderr

    def shown():
        return cli("cluster", env=os.environ | own.env()).stdout

    with LocalCluster(tmp_path, nodes=5, reducers=1) as own, jobs_running(own) as results:
        assert "has no zones" in operate("add", "--zone", "a", code=1)
        assert "n4, n5 would have none" in operate("zones", "n1=a,n2=b,n3=c", code=1)
        operate("zones", "n1=a,n2=a,n3=a,n4=b,n5=c")
        assert members(own.config.nodes) == ["n1", "n4", "n5"]

        assert "room for only 2" in operate("drain", "n4", code=1)
        assert "room for only 2" in operate("replace", "n4", "--zone", "c", code=1)
        assert "zone a would hold most" in operate("ledger", "n1,n2,n4", code=1)
        assert "--zone" in operate("add", code=1)
        with subprocess.Popen(
            command("cluster", "replace", own.dir, "n4", "--timeout", PATIENCE_S)
        ) as replace:
            eventually(lambda: "n6" in own.names)
            own.start("n6")
        assert replace.returncode == 0
        own.kill("n4")
        assert members(own.config.nodes) == ["n1", "n5", "n6"] and own.names_in("b") == ["n6"]
        own.wait_healthy()
        eventually(lambda: "0 unavailable, 0 short of a replica." in shown())

        for name in own.names_in("a"):
            own.wipe(name)
        goal = len(results) + 20
        eventually(lambda: len(results) > goal and "0 unavailable, 1,024 short of a replica." in shown())
        (api := Api(own)).urls = [own.url("n5")]
        metrics = api("GET", "/metrics").body.decode()
        assert 'clippool_partitions_under_replicated{reducer="n5/0"} 1024' in metrics
        assert f'release="{__version__}",zone="c"' in metrics and __version__ in shown()
        own.start(*own.names_in("a"))
        own.wait_healthy()


def test_a_zone_loses_its_disks_while_jobs_go_to_five_replicas_and_again_as_they_go_back(tmp_path):
    def sizes_with(size):
        sizes = {len(one.slots) for one in on_ledger(own, read_map).placements}
        return size in sizes and sizes

    with LocalCluster(tmp_path, reducers=1, zones="abcab") as own:
        closed = start_jobs(own)
        with jobs_running(own):
            for names, zone in (own.names, "a"), (own.names[:3], "b"):
                with subprocess.Popen(command("cluster", "ledger", own.dir, ",".join(names))) as changing:
                    try:
                        await_voters(own, *names)  # a ledger of four would not outlast the loss
                        assert 4 not in eventually(partial(sizes_with, len(names)))
                        own.power_off(*(lost := own.names_in(zone)))
                        for name in lost:
                            own.wipe(name)
                        own.start(*lost)
                        assert changing.wait(PATIENCE_S) == 0
                    finally:
                        changing.kill()
                own.wait_healthy()
                assert sizes_with(len(names)) == {len(names)}
        finish_jobs(own, closed)
