import asyncio
import time
from itertools import accumulate
from types import SimpleNamespace

import pytest

from clippool.model.cluster import Node
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Heartbeat
from clippool.reducer.meter import Meter
from clippool.server.bodies import LargeBody
from clippool.server.main import SystemClock
from clippool.server.processor import SystemProcessor


def test_making_a_large_answer_does_not_count_as_load():
    def parts():
        for _ in range(20):
            until = time.thread_time() + 0.01
            while time.thread_time() < until:
                pass
            yield b"part"

    before = SystemClock.busy_s()
    asyncio.run(LargeBody.of(parts()))
    assert SystemClock.busy_s() - before < 0.1


def idle_meter(cores=1):
    clock, background = SimpleNamespace(now=lambda: 0, busy_s=lambda: 0), SimpleNamespace(spent_s=0)
    processor = SimpleNamespace(cores=cores, waited_s=lambda: 0, threads_s=lambda: 0, system_calls=lambda: 0)
    log = SimpleNamespace(backlog_bytes=0)
    ports = SimpleNamespace(clock=clock, processor=processor, log=log, background=background)
    return Meter(State(lambda key: None), ports), ports


def busy_share(cores, threads_s=0, background_s=0):
    """Of a second in which the event loop ran for a quarter."""
    meter, ports = idle_meter(cores)
    clock, processor, background = ports.clock, ports.processor, ports.background
    clock.now, clock.busy_s, processor.threads_s = lambda: 1, lambda: 0.25, lambda: threads_s
    background.spent_s = background_s
    return meter.usage(0).busy_share


@pytest.mark.parametrize(
    ("gaps_s", "age_s", "expected"),
    [
        ([0.9, 0.01, 0.9], 2, True),
        ([0.9] + [0.01] * 100 + [0.9, 0.01], 3, True),
        ([0.9, 0.01, 0.9], 0.95, False),  # the call came near the end of the first
        ([5, 0.01, 1.1], 1.2, True),
        ([5] + [0.6] * 100, 61, True),
        ([0.9], 9, False),
        ([0.2] * 50, 10, False),  # a busy node still carries out changes
    ],
)
def test_pauses_since_a_call_came_add_up_to_a_standstill(gaps_s, age_s, expected):
    meter, ports = idle_meter()
    *ticks, now = accumulate(gaps_s)
    for at in ticks:
        meter.tick(at)
    ports.clock.now = lambda: now
    assert meter.has_stood_still(age_s) == expected


def test_a_reducer_does_not_count_on_the_cores_of_one_that_is_down():
    assert [busy_share(cores) for cores in (4, 1, 0.25)] == [0.25, 0.25, 1]
    assert [busy_share(cores, threads_s=0.25) for cores in (4, 1, 0.25)] == [0.25, 0.5, 2]


def test_background_work_does_not_count_as_load():
    assert busy_share(1, background_s=0.125) == 0.125


def test_a_reducer_shares_its_cores_only_with_those_that_may_run_on_them(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {2, 3})
    hosts = "here", "here", "here", "there"
    nodes = [
        Node(name=f"n{at}", host=host, port=7400, reducers=1, ledger=at < 3) for at, host in enumerate(hosts)
    ]
    processor = SystemProcessor(nodes[0], nodes)
    assert processor.cores == pytest.approx(2 / 3)
    told = {"n1/0": b"\1\1", "n2/0": b"\0\0\0\1\1", "n3/0": processor.cpus}
    processor.share_with({name: Heartbeat(cpus=cpus) for name, cpus in told.items()})
    assert processor.cores == 1.5
