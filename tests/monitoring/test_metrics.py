import asyncio
import os
import re
import signal
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import pytest
from prometheus_client import CollectorRegistry
from prometheus_client.parser import text_string_to_metric_families

import clippool
from clippool.node.local import LocalCluster
from clippool.protocol.reports.values import Closed
from clippool.server import metrics

pytestmark = pytest.mark.integration

PATIENCE_S = 60


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("metrics"), reducers=2) as running:
        yield running


@pytest.fixture
def scrape(own_cluster, fetch):
    def scrape(url):
        status, _, body = fetch(url + "/metrics", own_cluster.tokens["read"])
        assert status == 200
        return list(text_string_to_metric_families(body.decode()))

    return scrape


def up(families):
    return {sample.labels["reducer"]: sample.value for sample in families[0].samples}


def test_one_scrape_per_node_adds_up_to_what_happened(own_cluster, scrape):
    def totals():
        sums = Counter()
        for sample in (s for url in own_cluster.urls for family in scrape(url) for s in family.samples):
            sums[sample.name.removeprefix("clippool_"), sample.labels.get("status")] += sample.value
        return sums

    for index, url in enumerate(own_cluster.urls * 2):
        with clippool.Client(url, own_cluster.token) as client:
            job = client.submit(f"counted-{index}", shards=10, deadline_s=600)
            with client.reporter() as reporter:
                reporter.report_many(job.id, range(10), 0.5, 80, 20)
            job.result(timeout=PATIENCE_S)
    with clippool.Client(own_cluster.urls, own_cluster.token) as client:
        client.submit("dropped", shards=7, deadline_s=600).cancel()
        client.jobs()
    give_up_at = time.monotonic() + PATIENCE_S
    while (sums := totals())["job_duration_seconds_count", None] < 7 and time.monotonic() < give_up_at:
        time.sleep(0.1)
    assert [sums["jobs_closed_total", status] for status in ("final", "incomplete", "cancelled")] == [6, 0, 1]
    assert (sums["shards_missing_total", None], sums["reducer_up", None]) == (7, 6)
    assert sums["reports_received_total", None] >= 60  # a slow answer makes the client send again
    assert sums["jobs_admitted_total", None] >= 7
    assert sums["process_resident_memory_bytes", None] > 0


@pytest.mark.parametrize(
    ("silent_s", "runs", "count"),
    [
        ((0, 0), (7, 7), 0),
        ((0, 600), (7, 7), 1),
        ((3, 0), (7, 7), 1),
        ((0, 0), (7, 8), 1),
        ((0, 0), (0, 0), 1),
    ],
)
def test_the_second_replica_counts_a_job_unless_the_first_had_only_stalled(
    silent_s, runs, count, monkeypatch
):
    async def close():
        summary = mock.Mock(status="cancelled")
        closed = mock.Mock(Closed, is_restored=False, summary=summary, accepted_ms=0, closed_ms=1, body=b"{}")
        reducer.peers.heartbeats = {"a": mock.Mock(run_id=runs[0])}
        reducer.peers.silent_for_s = {"a": silent_s[0]}.get
        metrics._Closings(reducer, registry)._on_decided(1, closed)
        reducer.peers.silent_for_s = {"a": silent_s[1]}.get
        reducer.peers.heartbeats = {"a": mock.Mock(run_id=runs[1])}
        await asyncio.sleep(0.02)  # timers fire in their order

    reducer, registry = mock.Mock(), CollectorRegistry()
    reducer.name, reducer.replica.map.placement_of(1).reducers = "b", ("a", "b", "c")
    reducer.peers.is_live, reducer.state.burst = "a".__ne__, ()
    for name in "TALLY_DELAY_S", "STALL_S":
        monkeypatch.setattr(metrics, name, 0.001, raising=False)
    asyncio.run(close())
    assert registry.get_sample_value("clippool_jobs_closed_total", {"status": "cancelled"}) == count


def test_the_manual_lists_exactly_the_metrics(own_cluster, scrape):
    manual = (Path(__file__).parents[2] / "docs" / "reference" / "monitoring.md").read_text()
    listed = {
        name.removesuffix("_total") for name in re.findall(r"^\| `(clippool_\w+)", manual, re.MULTILINE)
    }
    assert listed == {one.name for one in scrape(own_cluster.urls[0]) if one.name.startswith("clippool_")}


def test_a_dead_reducer_shows_as_down_beside_its_sibling(own_cluster, scrape):
    name = own_cluster.names[0]
    assert up(scrape(own_cluster.url(name))) == {f"{name}/0": 1, f"{name}/1": 1}
    supervisor, victim = own_cluster.pids(name)[0], own_cluster.reducer_pids(name)[0]
    os.kill(supervisor, signal.SIGSTOP)  # or it would start another at once
    try:
        os.kill(victim, signal.SIGKILL)
        while len(os.listdir(f"/proc/{victim}/task")) > 1 or victim in own_cluster.pids(name):
            time.sleep(0.05)
        assert sorted(up(scrape(own_cluster.url(name))).values()) == [0, 1]
    finally:
        os.kill(supervisor, signal.SIGCONT)
    own_cluster.wait_healthy()
