"""A worker's default name."""

import os
import subprocess
import sys

import pytest

pytestmark = pytest.mark.integration


@pytest.mark.skipif(sys.platform != "linux", reason="other systems have no abstract sockets")
def test_default_names_differ_though_temporary_folders_do(tmp_path):
    code = f"from clippool.worker.names import *; print(claim_name('h{os.getpid()}'), flush=True); input()"
    workers, names = [], set()
    for name in "ab":
        (tmp_path / name).mkdir()
        env, pipe = os.environ | {"TMPDIR": str(tmp_path / name)}, subprocess.PIPE
        workers.append(subprocess.Popen([sys.executable, "-c", code], env=env, stdin=pipe, stdout=pipe))
        names.add(workers[-1].stdout.readline())
    for worker in workers:
        worker.communicate(b"\n")
    assert len(names) == 2


def default_names(folder, *devices, task="t:f"):
    """By device: the names of workers that start in this order, and then all stop."""
    claim = f"claim_name('h{os.getpid()}', [{task!r}])"
    code = f"from clippool.worker.names import *; print({claim}, flush=True); input()"
    workers, names = [], {}
    for device in devices:
        env = os.environ | {"TMPDIR": str(folder), "CUDA_VISIBLE_DEVICES": device}
        pipe = subprocess.PIPE
        workers.append(subprocess.Popen([sys.executable, "-c", code], env=env, stdin=pipe, stdout=pipe))
        names[device] = workers[-1].stdout.readline()
    for worker in workers:
        worker.communicate(b"\n")
    return names


def test_a_default_name_stays_with_its_device_through_a_restart(tmp_path):
    first = default_names(tmp_path, "0", "1")
    assert default_names(tmp_path, "1", "0") == first and len(set(first.values())) == 2
    assert default_names(tmp_path, "1") == {"1": first["1"]}


def test_a_newcomer_on_another_device_does_not_take_a_stopped_workers_name(tmp_path):
    assert default_names(tmp_path, "0")["0"] == default_names(tmp_path, "1", "0")["0"]


def test_a_worker_that_is_restarted_with_another_task_keeps_its_name(tmp_path):
    assert default_names(tmp_path, "0") == default_names(tmp_path, "0", task="t:other")
