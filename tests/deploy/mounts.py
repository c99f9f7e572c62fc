"""A mounted secret as the kubelet keeps it, and a load of small jobs."""

import contextlib
import shutil
import tempfile
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.node.harness import eventually


def publish(folder, files):
    """Each name is a link through `..data`, and one rename of that link changes them all."""
    folder.mkdir(parents=True, exist_ok=True)
    earlier, version = list(folder.glob("..v*")), Path(tempfile.mkdtemp(prefix="..v", dir=folder))
    for name, data in files.items():
        (version / name).write_bytes(data)
    (folder / "..next").symlink_to(version.name)
    (folder / "..next").rename(folder / "..data")
    for name in files:
        if not (folder / name).is_symlink():
            (folder / name).unlink(missing_ok=True)
            (folder / name).symlink_to(f"..data/{name}")
    for one in earlier:
        shutil.rmtree(one)


def files_in(folder):
    return {
        path.name: path.read_bytes() for path in folder.iterdir() if path.is_file() and path.name != "ca.key"
    }


def run_a_job(client):
    job = client.submit(uuid.uuid4().hex, shards=2, deadline_s=600)
    with client.reporter("w", spool=False) as reporter:
        for shard in range(2):
            reporter.report_scores(job.id, shard, [1, 0, 1, 1])
    assert job.result(timeout=90).estimate == 0.75
    return job.id


@contextlib.contextmanager
def steady_jobs(new_client):
    """Yields a function that waits for two more jobs. Each has new connections, and none may fail."""
    done, stop = [], threading.Event()

    def run():
        while not stop.wait(0.1):
            with new_client() as client:
                done.append(run_a_job(client))

    def advance():
        goal = len(done) + 2
        eventually(lambda: running.result() if running.done() else len(done) >= goal, "more jobs")
        return done[:goal]

    with ThreadPoolExecutor(1) as thread:
        running = thread.submit(run)
        try:
            yield advance
        finally:
            stop.set()
        running.result()
