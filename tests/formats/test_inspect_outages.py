"""An outage of the cluster costs `clippool.inspect.run` time, and no score."""

import asyncio
import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from inspect_ai import Task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, accuracy, scorer
from inspect_ai.solver import solver

import clippool
import clippool.inspect
from clippool.inspect.saving import Saver

pytestmark = [pytest.mark.slow, pytest.mark.integration]


@pytest.fixture
def run(client, name, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    usual = {"client": client, "model": "mockllm/model", "display": "none", "log_dir": str(tmp_path / "logs")}
    return lambda task, job=name, **options: clippool.inspect.run(task, job, **usual | options)


def task_of(work, samples, metrics=(), **options):
    """A sample scores what `work` returns, or 0 if that does not end."""

    @solver
    def working():
        async def solve(state, generate):
            state.store.set("score", await work(state))
            return state

        return solve

    @scorer(metrics=[accuracy(), *metrics])
    def kept():
        async def score(state, target):
            return Score(value=state.store.get("score", 0))

        return score

    if isinstance(samples, int):
        samples = [Sample(f"q{id}", id=id) for id in range(1, samples + 1)]
    return Task(samples, solver=working(), scorer=kept(), **options)


class Line:
    """Forwards a port to a node, and can hold its traffic."""

    def __init__(self, url):
        self._to, self._is_up = (urlsplit(url).hostname, urlsplit(url).port), threading.Event()
        self._is_up.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def hold(self, seconds):
        self._is_up.clear()
        threading.Timer(seconds, self._is_up.set).start()

    def _accept(self):
        with suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(self._to)
                for pair in (near, far), (far, near):
                    threading.Thread(target=self._copy, args=pair, daemon=True).start()

    def _copy(self, source, target):
        with suppress(OSError), source:
            while data := source.recv(2**16):
                self._is_up.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def across_an_outage(cluster, run):
    """The estimate of a run that loses the cluster once its first samples have begun. All should pass."""

    def estimate(at_once, last_step):
        begun, is_out = [], asyncio.Event()

        async def work(state):
            begun.append(state.sample_id)
            if len(begun) == at_once:
                line.hold(8)
                is_out.set()
            await is_out.wait()
            if state.sample_id == begun[0]:
                await asyncio.sleep(2)
                await last_step()
            return 1

        with clippool.Client(line.url, cluster.token) as client:
            job = run(task_of(work, 2 * at_once, time_limit=6), client=client, max_samples=at_once)
            return job.result(60).estimate

    with (line := Line(cluster.urls[0])).listener:
        yield estimate


def test_an_outage_does_not_time_out_a_sample_that_looks_up_a_host(across_an_outage):
    assert across_an_outage(36, lambda: asyncio.get_running_loop().getaddrinfo("localhost", 80)) == 1


def test_an_outage_does_not_time_out_the_samples_of_a_child(across_an_outage, monkeypatch):
    monkeypatch.setattr(clippool.program, "is_child", lambda: True)
    assert across_an_outage(2, lambda: asyncio.sleep(0.1)) == 1


def test_inspects_samples_do_not_run_far_ahead_of_their_saves(run, monkeypatch):
    save, ended, backlogs = Saver.save, [], []

    def save_over_a_long_link(*arguments):
        backlogs.append(len(ended) - len(backlogs))
        time.sleep(0.2 * (len(ended) < 60))
        save(*arguments)

    async def work(state):
        ended.append(state.sample_id)
        return 1

    monkeypatch.setattr(Saver, "save", save_over_a_long_link)
    run(task_of(work, 60), max_samples=4)
    assert max(backlogs) <= 16
