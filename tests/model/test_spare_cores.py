import os
import signal
import subprocess
import sys
import threading

import pytest

from clippool.model import spare_cores
from clippool.model.spare_cores import map_on_spare_cores

pytestmark = pytest.mark.integration

PROGRAM = """
import asyncio, os, threading
from clippool.client.background import background
from clippool.model.spare_cores import map_on_spare_cores

def processes():
    return len(set(map_on_spare_cores(lambda _: os.getpid(), range(9), 60)))

os.sched_getaffinity = lambda _: range(3)
print(processes(), background().run(asyncio.to_thread(processes)), processes())
threading.Thread(target=threading.Event().wait, daemon=True).start()
print(processes(), background().run(asyncio.to_thread(processes)))
"""


@pytest.fixture(autouse=True)
def three_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(3))
    monkeypatch.setattr(spare_cores, "_has_one_thread", lambda: True)  # pytest may have others


def test_copies_share_long_work_and_leave_no_process():
    found = map_on_spare_cores(lambda item: (item, os.getpid(), bytes(2**20)), range(9), 60)
    assert [one[0] for one in found] == list(range(9))
    assert len(copies := {one[1] for one in found} - {os.getpid()}) == 2
    assert not any(os.path.exists(f"/proc/{pid}") for pid in copies)


def test_a_program_is_forked_beside_the_sdks_threads_and_never_beside_its_own():
    printed = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True, timeout=60)
    assert printed.split() == ["3", "3", "3", "1", "1"]


def test_brief_work_and_one_process_make_no_copy(monkeypatch):
    assert set(map_on_spare_cores(lambda _: os.getpid(), range(9), 0.01)) == {os.getpid()}
    monkeypatch.setenv(spare_cores.VARIABLE, "1")
    assert set(map_on_spare_cores(lambda _: os.getpid(), range(9), 60)) == {os.getpid()}
    assert map_on_spare_cores(str, [], 60) == []


@pytest.mark.parametrize(
    "fault",
    [lambda: os.kill(os.getpid(), signal.SIGKILL), lambda: 1 / 0, lambda: threading.Event().wait()],
    ids=["dies", "raises", "hangs"],
)
def test_a_copy_that_fails_loses_no_result(fault):
    parent = os.getpid()

    def work(item):
        return fault() if item > 3 and os.getpid() != parent else item

    assert map_on_spare_cores(work, range(9), 0.1) == list(range(9))


def test_an_error_is_raised_here():
    with pytest.raises(ZeroDivisionError):
        map_on_spare_cores(lambda item: 1 / (item - 4), range(9), 60)


def test_work_is_done_here_if_no_process_can_start(monkeypatch):
    def refuse():
        raise BlockingIOError

    monkeypatch.setattr(os, "fork", refuse)
    assert map_on_spare_cores(str, range(3), 60) == ["0", "1", "2"]
