"""Does to an idle cluster what an operator would, after damage to archives or the loss of a node."""

import argparse
import contextlib
import json
import os
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from rot import zero_page

import clippool
from clippool.node.local import LocalCluster

JOBS = 1500
NOTICE_WITHIN_S = 10
TRIALS = {}


def trial(function):
    return TRIALS.setdefault(function.__name__, function)


def rows(path, query):
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=30)) as db:
        return db.execute(query).fetchall()


class Site:
    def __init__(self, folder, cluster, releases, old):
        self.folder, self.cluster, self.releases, self.old = folder, cluster, releases, old
        self.bodies, self.backups = {}, 0

    def get(self, name, path):
        headers = {"Authorization": f"Bearer {self.cluster.token}"}
        request = urllib.request.Request(self.cluster.url(name) + path, headers=headers)
        try:
            with urllib.request.urlopen(request, timeout=30) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as answer:
            return answer.code, answer.read()

    def fill(self, count=JOBS):
        jobs = [f"job-{len(self.bodies) + number}" for number in range(count)]
        with clippool.Client(self.cluster.urls, self.cluster.token) as client, client.reporter("w") as out:
            for number, job in enumerate(jobs):
                client.submit(job, shards=20, deadline_s=600)
                out.report_many(job, range(20), [number / count] * 20, 10, 20)
            for job in jobs:
                client.job(job).result(timeout=60)
        self.bodies |= {job: self.get("n1", f"/v1/jobs/{job}/reports") for job in jobs}
        assert {status for status, _ in self.bodies.values()} == {200}
        time.sleep(3)

    def lost(self, name):
        return [job for job, body in self.bodies.items() if self.get(name, f"/v1/jobs/{job}/reports") != body]

    def archive(self, name):
        return self.cluster.data_dir(name) / "reducer-0/archive.db"

    def copies(self, name):
        try:
            return rows(self.archive(name), "SELECT count(*) FROM counted")[0][0]
        except sqlite3.DatabaseError:
            return 0

    def operate(self, verb, *words, code=0, release=()):
        command = [*release, sys.executable, "-m", "clippool", "cluster", verb, self.cluster.dir, *words]
        start, done = time.monotonic(), subprocess.run(command, capture_output=True, text=True)
        said = " ".join((done.stdout + done.stderr).split())[-300:]
        print(f"    {verb}: exit {done.returncode} in {time.monotonic() - start:.1f} s: {said}", flush=True)
        assert code in (None, done.returncode)
        return done

    def back_up(self, **options):
        self.backups += 1
        path = self.folder / f"backup-{self.backups}.db"
        self.operate("backup", path, **options)
        assert rows(path, "SELECT count(reports) FROM jobs") == [(len(self.bodies),)]
        return path

    def while_stopped(self, name, harm):
        self.cluster.stop(name)
        harm(self.archive(name))
        self.cluster.start(name)
        self.cluster.wait_healthy()

    def restart_as(self, name, release):
        self.while_stopped(name, lambda _: self.releases.update({name: release}))

    @contextlib.contextmanager
    def watching(self):
        """Fails if a node answers 200 while a new archive of its own lacks copies, before and after."""
        stop, wrong = threading.Event(), []

        def watch(name, first):
            while not stop.wait(0.005):
                with contextlib.suppress(OSError):
                    inode = self.archive(name).stat().st_ino
                    well = inode != first and self.get(name, "/healthz")[0] == 200
                    short = well and self.copies(name) < len(self.bodies)
                    if short and inode == self.archive(name).stat().st_ino:
                        wrong.append(name)

        with contextlib.ExitStack() as held:  # an open file keeps its inode from being used again
            files = {name: held.enter_context(open(self.archive(name))) for name in self.cluster.names}
            threads = [
                threading.Thread(target=watch, args=[name, os.fstat(file.fileno()).st_ino])
                for name, file in files.items()
            ]
            for thread in threads:
                thread.start()
            try:
                yield
                self.cluster.wait_healthy()
                time.sleep(1)
            finally:
                stop.set()
                for thread in threads:
                    thread.join()
        assert not wrong, f"{len(wrong)} answers of 200 without the copies, from {set(wrong)}"

    def is_whole(self):
        self.cluster.wait_healthy()
        held = {name: self.copies(name) for name in self.cluster.names}
        print("    copies:", held, flush=True)
        assert sum(held.values()) >= 3 * len(self.bodies)
        assert not any(map(self.lost, self.cluster.names))

    def rot(self, shares, kind="rows"):
        for name, share in zip(self.cluster.names, shares, strict=False):
            self.while_stopped(name, lambda path, share=share: zero_page(path, share, kind))

    def grow(self):
        self.operate("add")
        self.cluster.start(self.cluster.names[-1])
        self.cluster.wait_healthy(self.cluster.names[-1])


@trial
def bad_pages_meet_backups_and_restores(site):
    first = site.back_up()
    for shares in [0.2], [0.1, 0.3, 0.5], [0.4, 0.4, 0.6]:
        for act in site.back_up, lambda: site.operate("restore", first):
            site.rot(shares)
            with site.watching():
                act()
            site.is_whole()


@trial
def other_pages_rot(site):
    """On two nodes, so that only the third can read every job."""
    for kind in "header", "tree", "index":
        site.rot([0, 0], kind)
        with site.watching():
            site.back_up()
        site.is_whole()


@trial
def an_index_page_rots_on_every_node(site):
    """Every row is intact."""
    site.cluster.stop(*site.cluster.names)
    for name in site.cluster.names:
        [(page,)] = rows(site.archive(name), "SELECT rootpage FROM sqlite_master WHERE name LIKE '%_by_time'")
        with open(site.archive(name), "r+b") as file:
            file.seek((page - 1) * 16384)
            file.write(bytes(16384))
    site.cluster.start(*site.cluster.names)
    time.sleep(NOTICE_WITHIN_S)
    site.is_whole()


@trial
def the_same_jobs_rot_on_every_node(site):
    """Only they are lost, the backup says so, and a restore brings them back."""
    first = site.back_up()
    site.cluster.stop(*site.cluster.names)
    zero_page(site.archive("n1"), 0.2)
    for name in "n2", "n3":
        site.archive(name).write_bytes(site.archive("n1").read_bytes())
    site.cluster.start(*site.cluster.names)
    site.cluster.wait_healthy()
    told = json.loads(site.operate("backup", site.folder / "short.db", "--json", code=1).stdout)
    site.cluster.wait_healthy()
    print("    without reports:", len(told["without_reports"]), flush=True)
    assert 0 < len(told["without_reports"]) < 30 and set(site.lost("n2")) == set(told["without_reports"])
    site.operate("restore", first)
    site.is_whole()


@trial
def archives_are_deleted(site):
    for names in ["n1"], ["n2", "n3"]:
        with site.watching():
            start = time.monotonic()
            for name in names:
                site.archive(name).unlink()
            while not all(site.archive(name).exists() for name in names):
                assert time.monotonic() < start + NOTICE_WITHIN_S
                time.sleep(0.01)
            print(f"    noticed after {time.monotonic() - start:.1f} s", flush=True)
        site.is_whole()


@trial
def an_archive_is_deleted_while_the_last_good_copy_is_away(site):
    site.cluster.pause("n3")
    for name in "n1", "n2":
        site.archive(name).unlink()
    time.sleep(NOTICE_WITHIN_S)
    for _ in range(100):
        assert site.cluster.trouble("n1") and site.cluster.trouble("n2")
        time.sleep(0.1)
    site.cluster.resume("n3")
    site.is_whole()


@trial
def a_dead_node_is_removed(site):
    for name in "n3", "n2":
        site.grow()
        site.fill(300)
        site.cluster.wipe(name)
        site.operate("remove", name)
        assert [site.copies(name) for name in site.cluster.names] == [len(site.bodies)] * 3
        site.is_whole()


@trial
def a_dead_node_has_the_last_copies(site):
    """Its removal must wait until the loss is accepted."""
    first = site.back_up()
    site.grow()
    site.cluster.kill("n3")
    for name in "n1", "n2":
        site.archive(name).unlink()
    site.operate("remove", "n3", "--timeout", "15", code=1)
    site.operate("accept-loss")
    site.operate("remove", "n3")
    site.cluster.wait_healthy()
    assert site.get("n4", "/v1/jobs/job-0")[0] == 200 and site.get("n4", "/v1/jobs/job-0/reports")[0] == 503
    site.operate("restore", first)
    site.is_whole()


@trial
def a_node_given_up_comes_back(site):
    site.grow()
    site.cluster.pause("n3")
    for name in "n1", "n2":
        site.archive(name).unlink()
    site.operate("drain", "n3", "--timeout", "10", code=1)
    site.operate("accept-loss")
    site.operate("drain", "n3")
    site.cluster.resume("n3")
    site.cluster.wait_healthy(timeout_s=120)
    site.operate("remove", "n3")
    site.cluster.kill("n3")
    site.is_whole()


def recover_without_n3(site, harm_n2):
    """The runbook's "The ledger waits" and then "Jobs wait", with a job open."""
    with clippool.Client(site.cluster.urls, site.cluster.token) as client, client.reporter("w") as out:
        client.submit("open", shards=20, deadline_s=3600, close="manual")
        out.report_many("open", range(10), 0.5, 10, 20)
    site.cluster.wipe("n3")
    harm_n2("n2")
    site.cluster.start("n2")
    time.sleep(5)
    site.operate("recover", "--without", "n3")
    site.grow()
    if site.operate("remove", "n3", "--timeout", "20", code=None).returncode:
        site.operate("accept-loss")
        site.operate("remove", "n3", "--timeout", "40")
    with clippool.Client(site.cluster.urls, site.cluster.token) as client, client.reporter("w") as out:
        out.report_many("open", range(20), 0.5, 10, 20)
        assert client.job("open").result(timeout=60).coverage == 1
    site.is_whole()


@trial
def one_node_is_gone_and_another_restarts(site):
    recover_without_n3(site, site.cluster.kill)


@trial
def two_nodes_are_gone(site):
    recover_without_n3(site, site.cluster.wipe)


@trial
def nodes_roll_back(site):
    """After all that the new release stores differently: a file set aside, and a node given up."""
    site.rot([0.2])
    site.back_up()
    site.grow()
    site.cluster.kill("n4")
    site.operate("drain", "n4")
    site.operate("accept-loss")
    for name in "n1", "n2", "n3":
        site.restart_as(name, site.old)
        with clippool.Client(site.cluster.urls, site.cluster.token) as client:
            assert client.job("job-0").result(timeout=60)
        site.back_up()
    site.operate("remove", "n4", release=site.old)
    site.fill(100)
    site.operate("restore", site.back_up(), release=site.old)
    site.operate("restore", site.back_up(release=site.old))
    site.is_whole()


def run(name, args):
    print(name, flush=True)
    folder, releases = args.folder.resolve() / name, {}
    with LocalCluster(folder / "c", reducers=1, prefix=lambda node: releases.get(node, [])) as cluster:
        site = Site(folder, cluster, releases, ["env", f"PYTHONPATH={args.old}"])
        try:
            site.fill()
            TRIALS[name](site)
        except Exception:
            print(traceback.format_exc(), f"{name}: BROKEN", sep="", flush=True)
            return False
    print(f"{name}: holds", flush=True)
    return True


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the clusters")
    parser.add_argument("--old", type=Path, required=True, help="the absolute path of the release before")
    parser.add_argument("--only", nargs="+", choices=TRIALS, default=list(TRIALS))
    args = parser.parse_args()
    sys.exit(not all([run(name, args) for name in args.only]))  # noqa: C419 - every trial runs
