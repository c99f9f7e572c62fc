"""Too many jobs, and clients that stall: neither may cost an accepted job, or hold up anyone else."""

import asyncio
import contextlib
import os
import socket
import time
from urllib.parse import urlsplit

import aiohttp
import numpy as np
import psutil
import pytest

from clippool import AsyncClient, Client, NotFound, Overloaded
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from clippool.simulate.run import own_cluster
from clippool.wire.frames import LENGTH
from clippool.wire.stream import Call, encode, upgrade_request

pytestmark = pytest.mark.integration

LIMIT, SHARDS = 40, 2000
MAX_GROWTH_BYTES = 100 * 2**20


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    tuning = Tuning(max_open_jobs=LIMIT)
    with LocalCluster(tmp_path_factory.mktemp("small"), reducers=1, tuning=tuning) as cluster:
        yield cluster


def reducer_bytes(cluster):
    pids = [pid for name in cluster.names for pid in cluster.reducer_pids(name)]
    return {pid: psutil.Process(pid).memory_info().rss for pid in pids}


def assert_bounded(cluster, before):
    after = reducer_bytes(cluster)
    assert after.keys() == before.keys(), "a reducer restarted"
    assert max(after[pid] - before[pid] for pid in before) < MAX_GROWTH_BYTES


def finish(client, ids, shards=SHARDS):
    with client.reporter("w") as reporter:
        for id in ids:
            reporter.report_many(id, np.arange(shards), np.arange(shards) % 2, 1.0, 20)
    return [client.job(id).result(timeout=60) for id in ids]


def submit_at_once(cluster, ids, shards=SHARDS):
    """Plain HTTP, spread over the nodes. Returns each id's status, Retry-After and code."""
    urls, headers = cluster.urls, {"Authorization": f"Bearer {cluster.token}"}

    async def put(session, index, id):
        spec = {"shards": shards, "deadline_s": 600}
        async with session.put(f"{urls[index % len(urls)]}/v1/jobs/{id}", json=spec) as answer:
            return answer.status, answer.headers.get("Retry-After"), (await answer.json()).get("code")

    async def put_all():
        async with aiohttp.ClientSession(
            headers=headers, connector=aiohttp.TCPConnector(limit=15)
        ) as session:
            return await asyncio.gather(*(put(session, index, id) for index, id in enumerate(ids)))

    return dict(zip(ids, asyncio.run(put_all()), strict=True))


def test_five_times_the_limit_is_refused_with_a_hint_and_accepted_jobs_finish(small):
    before = reducer_bytes(small)
    with Client(small.urls, small.token) as client:
        for wave in range(3):
            answers = submit_at_once(small, [f"wave{wave}-{index}" for index in range(5 * LIMIT)])
            accepted = [id for id, (status, _, _) in answers.items() if status == 201]
            refused = [id for id in answers if id not in accepted]
            # Nodes admit side by side, so they may overshoot by what is in flight at the others.
            assert LIMIT / 2 <= len(accepted) <= LIMIT + 15
            for status, retry_after, code in map(answers.get, refused):
                assert (status, code) == (429, "overloaded")
                assert int(retry_after) >= 1
            with pytest.raises(NotFound):
                client.job(refused[0]).status()
            assert {status for status, _, _ in submit_at_once(small, accepted).values()} == {200}
            assert [(result.coverage, result.estimate) for result in finish(client, accepted)] == [
                (1, pytest.approx(0.5))
            ] * len(accepted)
    assert_bounded(small, before)


def test_a_client_that_follows_the_hint_gets_in_once_there_is_room(small):
    async def run():
        async with AsyncClient(small.urls, small.token, timeout=120) as client:

            async def evaluate(id):
                job = await client.submit(id, shards=1, deadline_s=600)
                async with client.reporter("w") as reporter:
                    reporter.report(id, 0, 0.25, 10, 20)
                return (await job.result(timeout=60)).estimate

            return await asyncio.gather(*(evaluate(f"patient-{index}") for index in range(5 * LIMIT)))

    assert asyncio.run(run()) == [0.25] * 5 * LIMIT


def test_empty_jobs_of_the_largest_size_leave_room_for_a_small_one(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster, Client(cluster.urls, cluster.token) as client:
        for index, metrics in enumerate((8, 12, 16)):
            spec = {"shards": 1_000_000, "metrics": {f"m{column}": {} for column in range(metrics)}}
            with contextlib.suppress(Overloaded):  # the third is past the cap on memory
                client.submit(f"large-{index}", deadline_s=600, timeout=1.9, **spec)
        assert client.job("large-1").status().status == "running"
        assert submit_at_once(cluster, ["small"], shards=20)["small"][0] == 201


def test_a_new_cluster_on_two_cores_takes_200_jobs_at_once():
    with own_cluster(cpus=",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))) as cluster:
        answers = submit_at_once(cluster, [f"job-{index}" for index in range(200)])
    assert [status for status, _, _ in answers.values()] == [201] * 200


def stalled_openings(cluster, big):
    auth = f"Host: x\r\nAuthorization: Bearer {cluster.token}\r\n"
    stream, target = upgrade_request("x", cluster.token), f"/v1/jobs/{big}/reports"
    frames = [encode(Call(index + 1, "GET", target)) for index in range(300)]
    return {
        "says nothing": b"",
        "stops in its headers": b"POST /v1/reports HTTP/1.1\r\nHost",
        "stops in its body": f"POST /v1/reports HTTP/1.1\r\n{auth}Content-Length: 8000000\r\n\r\n{{".encode(),
        "stops in a frame": stream + LENGTH.pack(8_000_000) + b"\x94",
        "never reads over HTTP": f"GET {target} HTTP/1.1\r\n{auth}\r\n".encode() * 300,
        "never reads its stream": stream + b"".join(LENGTH.pack(len(frame)) + frame for frame in frames),
    }


@pytest.mark.parametrize(
    ("habit", "count"),
    [
        ("says nothing", 50),
        ("stops in its headers", 50),
        ("stops in its body", 50),
        ("stops in a frame", 50),
        ("never reads over HTTP", 1),
        ("never reads its stream", 1),
    ],
)
def test_stalled_clients_hold_nothing_up(small, habit, count):
    with Client(small.urls, small.token) as client, contextlib.ExitStack() as stack:
        big = f"big-{habit.replace(' ', '-')}"
        client.submit(big, shards=10_000, deadline_s=600)  # its reports are 0.8 MB of JSON
        finish(client, [big], 10_000)
        before = reducer_bytes(small)
        for url in map(urlsplit, small.urls * count):
            stalled = stack.enter_context(socket.create_connection((url.hostname, url.port)))
            stalled.sendall(stalled_openings(small, big)[habit])
        ids = [f"past-{habit.replace(' ', '-')}-{index}" for index in range(6)]
        for id in ids:
            client.submit(id, shards=SHARDS, deadline_s=600)
        assert [result.coverage for result in finish(client, ids)] == [1] * len(ids)
        time.sleep(2)  # for unread answers to pile up, if they are going to
        assert_bounded(small, before)
