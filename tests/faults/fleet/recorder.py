"""Keeps two teams' jobs running on real workers, and records what they see while a test makes faults."""

import copy
import http.client
import itertools
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from urllib.parse import urlsplit

import psutil

from clippool.dispatch.places import Places
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import node_of
from tests.faults.fleet.record import Job, Reading, Record, Run, Worker
from tests.worker.crew import REPOSITORY, TIMEOUT_S, wait_for

TASK = "tests.faults.fleet.task:run"
TEAMS = "safety", "product"
SLOTS, SHARD_SLOTS = 24, 6
SPEC = {
    "task": TASK,
    "shards": 25,
    "rollouts_per_shard": 4,
    "value_range": [0, 1],
    "deadline_s": 3600,
    "min_coverage": 1,
}
CLIPPOOL = sys.executable, "-m", "clippool"
CALL_TIMEOUT_S, POLL_S = 2, 0.1


class Recorder:
    def __init__(self, cluster, folder):
        self.cluster, self.record = cluster, Record()
        self._folder, self._processes = folder, {}
        self._nodes = itertools.cycle(cluster.names)
        self._tokens = {team: self._new_token(team) for team in TEAMS}
        self._tokens[None] = self._new_token("fleet", "--roles", "report")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self._processes)

    def _new_token(self, *words):
        command = *CLIPPOOL, "cluster", "token", "add", str(self.cluster.dir), *words
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()[-1]

    @property
    def leaders_node(self):
        """While all nodes are healthy."""
        return node_of(Places(list(reducers_of(self.cluster.config.nodes)), 0).owner_of(TASK))

    # Workers

    def hire(self, team=None, form="rollout"):
        self.record.workers[name := f"w{len(self.record.workers)}"] = Worker(team)
        env = {"CLIPPOOL_TOKEN": self._tokens[team], "WORKER": name, "FORM": form}
        slots = ("--concurrency", str(SLOTS)) if form == "rollout" else ("--processes", str(SHARD_SLOTS))
        with open(self._folder / f"{name}.log", "wb") as log:
            self._processes[name] = subprocess.Popen(
                [*CLIPPOOL, "worker", "--task", TASK, "--name", name, *slots],
                cwd=self._folder,
                env=os.environ | self.cluster.env() | env | {"PYTHONPATH": str(REPOSITORY)},
                stdout=log,
                stderr=log,
            )
        return name

    def _family(self, name):
        return [worker := psutil.Process(self._processes[name].pid), *worker.children(recursive=True)]

    def send(self, number, *names):
        """To every process of these workers."""
        processes = [process for name in names for process in self._family(name)]
        for name in names:
            self.record.workers[name].is_harmed = True
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def kill(self, *names):
        self.send(signal.SIGKILL, *names)
        for name in names:
            self._processes.pop(name).wait()
            self.record.workers[name].killed_at = time.monotonic()

    def dismiss(self, name):
        self.record.workers[name].is_harmed = True
        self._processes[name].terminate()
        self.work_until(lambda: self._processes[name].poll() is not None)
        del self._processes[name]

    def ban(self, name):
        worker = self.record.workers[name]
        worker.banned_at = time.monotonic()
        self._insist("POST", "/v1/workers/ban", self.cluster.token, {"worker": name})
        worker.shut_out_of = {job.id for job in self.open_jobs if not self._read(job).result}

    def runs(self):
        fields = {}
        for path in self._folder.glob("*.runs"):
            for line in map(json.loads, path.read_text().split("\n")[:-1]):
                fields.setdefault(line["uri"], {}).update(line)
        return [Run(**one) for one in fields.values()]

    # Calls

    def _call(self, node, method, path, token, body=None):
        """Returns None if the node cannot answer now. It must never refuse."""
        connection = http.client.HTTPConnection(
            urlsplit(self.cluster.url(node)).netloc, timeout=CALL_TIMEOUT_S
        )
        try:
            text = None if body is None else json.dumps(body)
            connection.request(method, path, text, {"Authorization": f"Bearer {token}"})
            status, answer = (reply := connection.getresponse()).status, reply.read()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
        assert status < 300 or status in (429, 503), (method, path, status, answer)
        return json.loads(answer) if status < 300 else None

    def _insist(self, *call):
        wait_for(lambda: self._call(next(self._nodes), *call) is not None)

    def _try_reading(self, job, node):
        path, token = f"/v1/jobs/{job.id}", self._tokens[job.team]
        if (status := self._call(node, "GET", path, token)) is None:
            return None
        if (page := self._call(node, "GET", f"{path}/rollouts", token)) is None:
            return None
        for row in page["rollouts"]:
            row.setdefault("uri", repr(row["scores"]))
        job.readings.append(
            reading := Reading(node, status["status"], status.get("result"), page["rollouts"])
        )
        return reading

    def _read(self, job, node=None):
        return wait_for(lambda: self._try_reading(job, node or next(self._nodes)))

    # Jobs

    @property
    def open_jobs(self):
        return [job for job in self.record.jobs.values() if not job.is_closed]

    def submit(self, team, **changes):
        job = Job(f"job-{len(self.record.jobs)}", SPEC | changes, team)
        self._insist("PUT", f"/v1/jobs/{job.id}", self._tokens[team], job.spec)
        self.record.jobs[job.id] = job
        return job

    def cancel(self, job):
        job.was_cancelled = True
        self._insist("POST", f"/v1/jobs/{job.id}/cancel", self._tokens[job.team], {})
        wait_for(lambda: self._read(job).result)

    def work_until(self, condition, jobs_each=2):
        """Meanwhile each team keeps so many jobs open, and reads them."""
        give_up_at = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < give_up_at, [(job.id, job.readings[-1:]) for job in self.open_jobs]
            for team in TEAMS:
                if sum(job.team == team for job in self.open_jobs) < jobs_each:
                    self.submit(team)
            for job in self.open_jobs:
                self._read(job)
            time.sleep(POLL_S)

    def work(self, *names):
        """Until each of these workers, or else each that is in no trouble, has refilled all of its slots."""
        workers, since = self.record.workers, time.monotonic()
        names = names or [name for name, one in workers.items() if not (one.is_harmed or one.banned_at)]

        def have_all_worked():
            starters = [run.worker for run in self.runs() if run.start > since]
            return all(starters.count(name) >= SLOTS for name in names)

        self.work_until(have_all_worked)

    def finish_jobs(self):
        """Those that are open now. Others follow them, so that the load goes on."""
        jobs = self.open_jobs
        self.work_until(lambda: all(job.is_closed for job in jobs))

    def finish(self):
        """Lets the open jobs end, and reads every job from every node after all have lost power."""
        self.work_until(lambda: not self.open_jobs, jobs_each=0)
        self.cluster.wait_healthy()
        self.cluster.power_off(*self.cluster.names)
        self.cluster.start(*self.cluster.names)
        for job, node in itertools.product(self.record.jobs.values(), self.cluster.names):
            self._read(job, node)
        self.record.runs = self.runs()
        return copy.deepcopy(self.record)
