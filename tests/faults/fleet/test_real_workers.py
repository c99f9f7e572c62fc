"""Real workers run jobs through faults. The record keeps every promise, and one with a bug does not."""

import copy
import os
import signal
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pytest

from clippool.node.local import LocalCluster
from tests.faults.fleet import promises
from tests.faults.fleet.recorder import TEAMS, Recorder

pytestmark = [pytest.mark.integration, pytest.mark.slow]
on_the_record = pytest.mark.xdist_group("fleet-record")


@contextmanager
def recording(folder, *variables):
    prefix = ["env", *variables]
    with (
        LocalCluster(folder / "cluster", reducers=1, prefix=lambda _: prefix) as cluster,
        Recorder(cluster, folder) as recorder,
    ):
        yield recorder


def fail_nodes(recorder):
    cluster = recorder.cluster
    for fault, repair in (
        (cluster.kill, cluster.start),
        (cluster.pause, cluster.resume),
        (cluster.wipe, cluster.start),
    ):
        fault(node := recorder.leaders_node)
        recorder.work()
        repair(node)
        cluster.wait_healthy()
        recorder.work()
    cluster.power_off(*cluster.names)
    cluster.start(*cluster.names)
    cluster.wait_healthy()
    recorder.work()


def fail_workers(recorder, killed, paused, dismissed, banned):
    """The first goes with the leader's node, and the second comes back after it has been given up."""
    cluster = recorder.cluster
    recorder.kill(killed)
    cluster.kill(node := recorder.leaders_node)
    recorder.work()
    cluster.start(node)
    recorder.send(signal.SIGSTOP, paused)
    recorder.finish_jobs()
    recorder.send(signal.SIGCONT, paused)
    recorder.work(paused)
    recorder.dismiss(dismissed)
    recorder.ban(banned)
    recorder.finish_jobs()


def end_jobs_early(recorder):
    cancelled = recorder.submit(TEAMS[0], priority=1)
    recorder.work_until(lambda: cancelled.readings and cancelled.readings[-1].rollouts)
    recorder.cancel(cancelled)
    recorder.submit(TEAMS[0], from_job=cancelled.id)
    recorder.submit(TEAMS[1], shards=2000, deadline_s=2)


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    with recording(tmp_path_factory.mktemp("fleet")) as recorder:
        recorder.hire(TEAMS[0])
        victims = [recorder.hire() for _ in range(5)][1:]
        recorder.work()
        fail_nodes(recorder)
        fail_workers(recorder, *victims)
        end_jobs_early(recorder)
        return recorder.finish()


@on_the_record
def test_every_promise_holds_through_faults(record):
    assert promises.broken(record) == {}
    endings = [job.readings[-1] for job in record.jobs.values()]
    assert {"final", "incomplete"} <= {one.status for one in endings}
    assert any(one.result["redrawn"] for one in endings)


def test_every_promise_holds_for_shard_functions(tmp_path):
    with recording(tmp_path) as recorder:
        workers = [recorder.hire(form=form) for form in ("generator", "list") * 3]
        recorder.work()
        recorder.kill(*workers[:2])
        recorder.cluster.kill(node := recorder.leaders_node)
        recorder.work()
        recorder.cluster.start(node)
        recorder.dismiss(workers[2])
        recorder.send(signal.SIGSTOP, workers[3])
        recorder.finish_jobs()
        recorder.send(signal.SIGCONT, workers[3])
        end_jobs_early(recorder)
        record = recorder.finish()
    assert promises.broken(record) == {}
    assert any(job.readings[-1].result["redrawn"] for job in record.jobs.values())


class Forger:
    """Each public method breaks the promise that has its name, in the first job."""

    def __init__(self, record):
        self.job = copy.deepcopy(job := next(iter(record.jobs.values())))
        runs = [replace(run) for run in record.runs if run.job == job.id]
        self.record = replace(
            record, jobs={job.id: self.job}, workers=copy.deepcopy(record.workers), runs=runs
        )
        self.last = self.job.readings[-1]
        self.row = next(row for row in self.last.rollouts if not record.workers[row["worker"]].banned_at)
        self.run = next(run for run in runs if run.uri == self.row["uri"])

    def _list_a_loss(self, worker, age_s):
        self.row["lost"] = [{"cause": "preempted", "age_s": age_s, "lost_by": [worker, ""]}]

    def every_job_ends(self):
        self.last.status = "running"

    def too_little_coverage_is_incomplete(self):
        self.last.rollouts.pop()

    def a_result_reads_the_same_for_good(self):
        self.last.result["estimate"] += 1e-9

    def each_rollout_counts_once(self):
        self.last.result["rollouts"] += 1

    def each_score_is_its_runs(self):
        self.run.score = 1 - self.run.score

    def a_saved_score_is_kept(self):
        self.last.rollouts.remove(self.row)

    def the_first_run_counts_or_is_listed(self):
        self.row["lost"] = []
        self.record.runs.append(replace(self.run, uri="earlier", attempt=-1))

    def no_age_is_greater_than_its_run(self):
        self._list_a_loss(self.run.worker, self.run.end - self.run.start + 5)

    def a_living_worker_loses_nothing(self):
        self._list_a_loss("w0", 0.1)

    def a_banned_worker_does_not_count(self):
        self.record.workers[self.run.worker].shut_out_of.add(self.job.id)

    def a_teams_worker_runs_only_its_jobs(self):
        self.record.workers[self.run.worker].team = "another"


@on_the_record
@pytest.mark.parametrize("promise", [promise.__name__ for promise in promises.PROMISES])
def test_each_check_catches_a_forged_record(record, promise):
    getattr(forger := Forger(record), promise)()
    assert promise in promises.broken(forger.record)


def test_the_checks_catch_a_scheduler_that_hides_lost_draws(tmp_path):
    path = os.pathsep.join(
        filter(None, [str(Path(__file__).parents[1] / "planted"), os.getenv("PYTHONPATH")])
    )
    with recording(tmp_path, f"PYTHONPATH={path}", "PLANTED_BUG=losses_denied") as recorder:
        victim, _ = recorder.hire(), recorder.hire()
        recorder.work()
        recorder.kill(victim)
        assert promises.broken(recorder.finish()).keys() == {"the_first_run_counts_or_is_listed"}
