"""Runs the load on one machine, against three nodes in network namespaces, and injects faults. Needs root.

Only the means of starting and hurting nodes, and of naming the jobs in a file, are the project's own.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from pathlib import Path

from crowd import walk_listing
from recorder import Recorder
from rot import zero_page

from clippool.ledger.records import Closed
from clippool.ledger.values import load
from clippool.node.local import LocalCluster
from clippool.simulate.chaos.sandbox import Sandbox

NAMES = ["n1", "n2", "n3"]
CLIPPOOL = [sys.executable, "-m", "clippool"]
LOADS = 3
BACKUP_EVERY_S = 8
PATIENCE_S = 240
COPY_WITHIN_S = 25  # a reducer looks for lacking copies every 10 s
RESTORED_LANES = 32


class Run:
    def __init__(self, folder, old_source):
        self.folder, self.notes, self.last_backup = folder, [], None
        self.backing_up = threading.Lock()
        self.old = ["env", f"PYTHONPATH={old_source}"] if old_source else []
        self.release = dict.fromkeys(NAMES, self.old)
        self.net = Sandbox.enter(NAMES)
        hosts = ",".join(self.net.addresses.values())
        init = [*self.old, *CLIPPOOL, "init", folder / "c", "--hosts", hosts, "--reducers", "2", "--json"]
        (folder / "init.json").write_bytes(subprocess.check_output(init))
        self.cluster = LocalCluster(
            folder / "c", prefix=lambda name: self.net.prefix(name) + self.release[name]
        )

    def note(self, op, start, node="", **sent):
        self.notes.append({"op": op, "node": node, "sent": sent, "t0": start, "t1": time.monotonic()})

    def say(self, *words):
        print(f"{time.monotonic():.1f}", *words, flush=True)

    def healthy(self):
        self.cluster.wait_healthy(timeout_s=PATIENCE_S)

    def start_load(self, number):
        """Clients stay on the old release throughout an upgrade."""
        command = [*self.old, sys.executable, Path(__file__).with_name("load.py"), "--crowds", "--lanes", "6"]
        command += ["--urls", ",".join(self.cluster.urls), "--tokens", self.folder / "init.json"]
        command += ["--ca", self.folder / "c/tls/ca.pem", "--prefix", f"p{number}"]
        command += ["--record", self.folder / f"rec{number}.gz", *([] if number else ["--extras"])]
        with open(self.folder / f"load{number}.log", "w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def back_up(self):
        start = time.monotonic()
        path, release = self.folder / f"backup-{start:.0f}.db", self.old if all(self.release.values()) else []
        command = [*release, *CLIPPOOL, "cluster", "backup", self.cluster.dir, path, "--json"]
        done = subprocess.run(command, capture_output=True, text=True)
        if not path.exists():
            return self.say("no backup:", done.stderr.strip()[-200:])
        with contextlib.closing(sqlite3.connect(path)) as db:
            rows = db.execute("SELECT closed, reports IS NULL FROM jobs")
            jobs = [(load(closed, Closed).job.id, bare) for closed, bare in rows]
        told, bare = json.loads(done.stdout), [job for job, bare in jobs if bare]
        self.note("backup", start, jobs=[job for job, _ in jobs], bare=bare, told=told, code=done.returncode)
        self.say("backup of", len(jobs), "jobs;", len(bare), "without reports")
        if self.last_backup:
            self.last_backup.unlink()
        self.last_backup = path

    def keep_backing_up(self, stop):
        while not stop.wait(BACKUP_EVERY_S):
            with self.backing_up:
                self.back_up()

    def archives(self, name):
        return sorted(self.cluster.data_dir(name).glob("reducer-*/archive.db"))

    def archived(self, name):
        keys = []
        for path in self.archives(name):
            with (
                contextlib.suppress(sqlite3.OperationalError),  # it is being made
                contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as db,
            ):
                keys += [key.hex() for (key,) in db.execute("SELECT key FROM counted")]
        return keys

    def kill(self, *names):
        self.cluster.kill(*names)
        time.sleep(random.uniform(0.2, 2))
        self.cluster.start(*names)
        self.healthy()

    def pause(self, *names):
        self.cluster.pause(*names)
        time.sleep(random.uniform(1, 3))
        self.cluster.resume(*names)

    def kill_two(self, name):
        self.kill(*others(name))

    def kill_all(self, _):
        self.kill(*NAMES)

    def pause_two(self, name):
        self.pause(*others(name))

    def any_reducer(self, name):
        """A node that has just started may have none yet."""
        give_up_at = time.monotonic() + PATIENCE_S
        while not (pids := self.cluster.reducer_pids(name)):
            assert time.monotonic() < give_up_at, f"{name} starts no reducer"
            time.sleep(0.02)
        return random.choice(pids)

    def kill_reducer(self, name):
        os.kill(self.any_reducer(name), signal.SIGKILL)

    def kill_etcd(self, name):
        os.kill(self.cluster.ledger_pid(name), signal.SIGKILL)

    def pause_reducer(self, name):
        os.kill(self.any_reducer(name), signal.SIGSTOP)
        time.sleep(2.5)
        self.cluster.resume(name)

    def drop(self, *pairs, percent=100):
        for sources, targets in pairs:
            self.net.drop(sources, targets, percent)
        time.sleep(random.uniform(2, 3))
        self.net.heal()

    def cut_off(self, name):
        self.drop(([name], others(name)), (others(name), [name]))

    def cut_one_way(self, name):
        self.drop(random.choice([([name], others(name)), (others(name), [name])]))

    def cut_one_link(self, name):
        first, second = others(name)
        self.drop(([first], [second]), ([second], [first]))

    def lose_packets(self, name):
        self.drop((others(name), [name]), percent=20)

    def bad_disk(self, name, old_copy=None):
        """Kills the node twice while it copies, and notes what it holds when it first says it is well."""
        self.healthy()
        start, before = time.monotonic(), len(self.archived(name))
        self.cluster.wipe(name)
        if old_copy:
            old_copy.rename(self.cluster.data_dir(name))
        held = len(self.archived(name))
        self.cluster.start(name)
        for share, kill in ((0.15, self.cluster.kill), (0.5, self.kill_reducer)):
            while (now := len(self.archived(name))) < held + share * (before - held):
                if not self.cluster.trouble(name) or time.monotonic() > start + PATIENCE_S:
                    break
                time.sleep(0.02)
            if self.cluster.trouble(name):
                self.say(f"interrupt {name} at {now} of {before} jobs")
                kill(name)
                self.cluster.start(name)
                time.sleep(0.5)
        self.cluster.wait_healthy(name, timeout_s=PATIENCE_S)
        self.note("disk", start, name, keys=self.archived(name))

    def empty_disk(self, name):
        self.bad_disk(name)

    def copy_disk(self, name):
        self.cluster.kill(name)
        shutil.copytree(self.cluster.data_dir(name), self.folder / f"old-{name}")
        self.cluster.start(name)

    def old_disk(self, name):
        self.bad_disk(name, self.folder / f"old-{name}")

    def delete_archives(self, name):
        start, paths = time.monotonic(), self.archives(name)
        for path in paths:
            path.unlink()
        while not all(path.exists() for path in paths) and time.monotonic() < start + PATIENCE_S:
            time.sleep(0.01)
        self.cluster.wait_healthy(name, timeout_s=PATIENCE_S)
        self.note("disk", start, name, keys=self.archived(name))

    def rot_everywhere(self, _):
        """Each node loses other jobs. A start does not look at them, and the backup does."""
        with self.backing_up:
            for name, share in zip(NAMES, (0.1, 0.3, 0.5), strict=True):
                self.cluster.stop(name)
                for path in self.archives(name):
                    zero_page(path, share)
                self.cluster.start(name)
                self.healthy()
            self.back_up()

    def note_copies(self):
        """Before the load's last reads, which would make a node fetch what it lacks."""
        start = time.monotonic()
        time.sleep(COPY_WITHIN_S)
        for name in NAMES:
            self.note("disk", start, name, keys=self.archived(name))

    def restart_as(self, name, release):
        self.cluster.stop(name)
        self.release[name] = release
        self.cluster.start(name)

    def upgrade(self, name):
        self.restart_as(name, [])

    def roll_back(self, name):
        self.restart_as(name, self.old)

    def inject(self, fault, name=None):
        self.healthy()
        name = name or (random.random() < 0.5 and self.cluster.ledger_leader()) or random.choice(NAMES)
        self.say("FAULT", fault.__name__, name)
        fault(self, name)
        time.sleep(random.uniform(0.5, 1.5))


ONE_NODE = [Run.kill, Run.pause, Run.kill_reducer, Run.kill_etcd, Run.pause_reducer, Run.cut_off,
            Run.cut_one_way, Run.cut_one_link, Run.lose_packets]  # fmt: skip


def others(name):
    return [other for other in NAMES if other != name]


def faults(run):
    for name in NAMES:
        run.inject(Run.copy_disk, name)
        for fault in random.sample([*ONE_NODE, Run.kill_two, Run.pause_two, Run.kill_all], 12)[:8]:
            run.inject(fault)
        run.inject(Run.old_disk, name)
    for name in NAMES:
        run.inject(Run.empty_disk, name)


def upgrade(run):
    time.sleep(20)
    run.inject(Run.copy_disk, "n2")
    for name in NAMES:
        run.inject(Run.upgrade, name)
        for fault in random.sample(ONE_NODE, 5):
            run.inject(fault)
    run.inject(Run.old_disk, "n2")
    run.inject(Run.kill_all)
    run.inject(Run.empty_disk, "n1")


def there_and_back(run):
    for name in NAMES:
        run.inject(Run.upgrade, name)
    time.sleep(30)
    run.inject(Run.delete_archives)
    run.inject(Run.rot_everywhere)
    run.inject(Run.delete_archives)
    for name in NAMES:
        run.inject(Run.roll_back, name)
        for fault in random.sample(ONE_NODE, 3):
            run.inject(fault)
    for name in NAMES:
        run.inject(Run.upgrade, name)


async def read_restored(run, cluster):
    """Its answers join the record, so they must be the bytes that the first cluster gave."""
    rec = Recorder(run.folder / "restored.gz", cluster.urls, cluster.tokens, None)
    todo = list(next(note for note in reversed(run.notes) if note["op"] == "backup")["sent"]["jobs"])

    async def read():
        while todo:
            job = todo.pop()
            await rec.call("get", job)
            await rec.call("counted", job)

    await asyncio.gather(*(read() for _ in range(RESTORED_LANES)))
    await walk_listing(rec)
    await rec.close()


async def write_notes(run):
    rec = Recorder(run.folder / "notes.gz", [], {}, None)
    for note in run.notes:
        rec.write("", job=None, status=0, **note)
    await rec.close()


def main(args):
    random.seed(args.seed)
    args.folder.mkdir()
    run, stop = Run(args.folder.resolve(), args.upgrade_from), threading.Event()
    with run.cluster:
        loads = [run.start_load(number) for number in range(LOADS)]
        backups = threading.Thread(target=run.keep_backing_up, args=[stop])
        backups.start()
        try:
            time.sleep(3)
            (there_and_back if args.and_back else upgrade if args.upgrade_from else faults)(run)
            run.healthy()
            run.note_copies()
        finally:
            run.say("settling")
            stop.set()
            for process in loads:
                process.terminate()
            for process in loads:
                process.wait()
            backups.join()
            run.back_up()
            asyncio.run(write_notes(run))
    with LocalCluster(run.folder / "restored", reducers=2) as cluster:
        subprocess.run([*CLIPPOOL, "cluster", "restore", cluster.dir, run.last_backup], check=True)
        asyncio.run(read_restored(run, cluster))
    run.say("done")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for the clusters and the records")
    parser.add_argument("--upgrade-from", type=Path, help="the absolute path of an older release, built")
    parser.add_argument("--and-back", action="store_true", help="then damage archives, and roll back")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults")
    main(parser.parse_args())
