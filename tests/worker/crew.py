"""Real `clippool worker` processes, and a link to the cluster that can be cut."""

import contextlib
import os
import secrets
import select
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import clippool
from clippool.model.report import summarize
from clippool.worker.seeds import rollout_seeds
from tests.worker.tasks import score

REPOSITORY = Path(__file__).parents[2]
TIMEOUT_S = 90
MAX_DEALS = 5


def wait_for(condition):
    give_up_at = time.monotonic() + TIMEOUT_S
    while not (value := condition()):
        assert time.monotonic() < give_up_at
        time.sleep(0.02)
    return value


class Crew:
    """Its task has a name of its own, so that it takes no other test's jobs."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.client = clippool.Client(cluster.urls, cluster.token)
        self.module = f"task_{secrets.token_hex(4)}"
        self.task = f"{self.module}:run"
        self.trail = folder / "trail"
        self.trail.mkdir()
        self.workers = {}
        (folder / f"{self.module}.py").write_text("from tests.worker.tasks import run\n")

    def hire(self, *names, options=(), **env):
        for name in names:
            self.workers[name] = subprocess.Popen(
                [sys.executable, "-m", "clippool", "worker", "--task", self.task, "--name", name, *options],
                cwd=self.folder,
                env=os.environ | self.cluster.env() | {"PYTHONPATH": str(REPOSITORY), "WHO": name} | env,
            )

    def wait_until_all_work(self):
        """Each must take a shard of a job whose shards never finish."""
        shards = len(self.workers)
        job = self.submit(shards, {"gate": str(self.folder / "never")}, redundancy="none")
        wait_for(lambda: {who for _, _, who in self.attempts()} == set(self.workers))
        job.cancel()
        for mark in self.trail.iterdir():
            mark.unlink()

    def deal_one_shard_each(self, params, **spec):
        """A job of which each worker runs one first attempt. A deal that includes a backup is made again."""
        for deal in range(MAX_DEALS):
            self.trail = self.folder / f"trail-{deal}"
            self.trail.mkdir()
            job = self.submit(len(self.workers), params, **spec)
            wait_for(lambda: {who for _, _, who in self.attempts()} == set(self.workers))
            if not any(attempt for _, attempt, _ in self.attempts()):
                return job
            job.cancel()
        raise AssertionError("every deal included a backup")

    def submit(self, shards, params=(), **spec):
        spec = {"deadline_s": 600, "min_coverage": 1.0, "rollouts_per_shard": 5, "seed": 7} | spec
        params = {"trail": str(self.trail)} | dict(params)
        return self.client.submit(secrets.token_hex(8), shards=shards, task=self.task, params=params, **spec)

    def attempts(self):
        """(shard, attempt, worker) for each that has begun."""
        marks = (mark.name.split(".") for mark in self.trail.iterdir())
        return sorted((int(shard), int(attempt), who) for shard, attempt, who in marks)

    def exact_reports(self, job):
        """Waits for the job. Each shard must count once, with the very record that its seeds give."""
        result, reports, spec = job.result(TIMEOUT_S), job.reports(), job.status().spec
        seeds = [rollout_seeds(spec.seed, shard, spec.rollouts_per_shard) for shard in range(spec.shards)]
        records = [summarize(map(score, each)) for each in seeds]
        assert [(one.estimate, one.precision, one.n) for one in reports] == records
        columns = zip(*records, strict=True)
        pooled = clippool.pool(
            *columns,
            workers=[one.worker for one in reports],
            rollouts_per_shard=spec.rollouts_per_shard,
            value_range=spec.value_range,
        )
        assert result.estimate == pooled.estimate
        return reports

    def close(self):
        for worker in self.workers.values():
            worker.kill()
            worker.wait()
        self.client.close()


class Wire:
    """Forwards connections to a node. While `is_cut`, it carries nothing and closes nothing."""

    def __init__(self, url):
        self.is_cut = self._closed = False
        self._target = urlsplit(url).hostname, urlsplit(url).port
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self._thread = threading.Thread(target=self._forward, daemon=True)
        self._thread.start()

    def _forward(self):
        other_end = {}
        while not self._closed:
            for ready in select.select([] if self.is_cut else [self._listener, *other_end], [], [], 0.02)[0]:
                if self.is_cut:  # it was cut during the wait
                    break
                if ready is self._listener:
                    near, far = ready.accept()[0], socket.create_connection(self._target)
                    other_end |= {near: far, far: near}
                elif ready in other_end and not self._carry(ready, other_end[ready]):
                    for end in (other_end[ready], ready):
                        del other_end[end]
                        end.close()
        for end in (self._listener, *other_end):
            end.close()

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            sink.sendall(data := source.recv(65536))
            return bool(data)
        return False

    def close(self):
        self._closed = True
        self._thread.join()
