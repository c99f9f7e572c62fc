"""A few numbers that a task's process keeps in memory that it shares with the worker.

They say what it is doing even if it is frozen or dead, and writing them takes no system call.
"""

import mmap
import os
import signal
import tempfile

HOLDER = 0  # the draw whose code the event loop is running, or 0
HELD_SINCE = 1  # when that began, or 0 if the loop is running nobody's code
PULSE = 2  # when the process last checked its time limits, or 0 if it has none
THREADS = 3  # that are running rollouts' code, beside the main one
STRAYS = 4  # those of them whose rollouts have ended
LEAVER = 5  # the draw that called `os._exit`
PID = 6  # its own. The worker knows only its keeper's
SIZE_BYTES = 64
# A regular expression keeps the interpreter's lock, but runs signal handlers. This one's gives it up.
NUDGE_SIGNAL = signal.SIGURG
THREAD_PREFIX = "draw "  # then its id, in the name that the system has for a rollout's thread


def new_file() -> int:
    if hasattr(os, "memfd_create"):
        file = os.memfd_create("clippool-board")
    else:
        with tempfile.TemporaryFile() as unnamed:
            file = os.dup(unnamed.fileno())
    os.ftruncate(file, SIZE_BYTES)
    return file


def board_in(file: int) -> "memoryview[float]":
    return memoryview(mmap.mmap(file, SIZE_BYTES)).cast("d")
