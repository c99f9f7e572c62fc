"""Writes this process's reports to its program's folder, so that they outlast the process.

All of a process's reporters share one file, in the format of `report_log`, and nothing is synced. The process
holds a lock beside the file, by which others see that it lives. While an ancestor lives, `children` reads the
file there, and deletes it in the end. Otherwise this process does, and `leftovers` finds any that stays.
"""

import ctypes
import logging
import math
import os
import stat
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from io import FileIO
from pathlib import Path

from msgspec.structs import replace

from clippool import program
from clippool.client.records import Source
from clippool.client.spool.locks import lock, unlock
from clippool.client.spool.report_log import (
    SUFFIX,
    Account,
    Closed,
    Contents,
    Entry,
    Failed,
    Opened,
    Raised,
    Settled,
    Taken,
    new_start,
    pack,
)
from clippool.model.report import Refusal
from clippool.model.result import Failure

SPARE_BYTES = 2**18  # of settled reports, before the file is rewritten without them
LOG_GAP_S = 30
CREATE_TRIES = 20

log = logging.getLogger("clippool.reporter")


@cache
def libc() -> ctypes.PyDLL:
    """Its calls keep the GIL. Beside a thread that computes, those in `os` wait 5 ms to get it back."""
    calls = ctypes.PyDLL(None, use_errno=True)
    calls.write.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t
    calls.readlink.argtypes = ctypes.c_char_p, ctypes.c_char_p, ctypes.c_size_t
    calls.write.restype = calls.readlink.restype = ctypes.c_ssize_t
    return calls


def append_to(path: bytes, data: bytes) -> None:
    """Append to an existing file in one write, or raise `OSError`.

    The file is opened each time, since a daemon may close or reuse any descriptor.
    """
    calls = libc()
    if (descriptor := calls.open(path, os.O_WRONLY | os.O_APPEND | os.O_CLOEXEC)) < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    try:
        if (written := calls.write(descriptor, data, len(data))) < 0:
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
    finally:
        calls.close(descriptor)
    if written < len(data):
        raise OSError("the disk is full")


def is_private(folder: str | Path, others: int = 0o022) -> bool:
    """Whether it is this user's folder, and `others` cannot write to it. Anyone can make one in /tmp."""
    status = os.lstat(folder)
    return stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid() and not status.st_mode & others


def make_folder() -> None:
    os.makedirs(program.folder, 0o700, exist_ok=True)
    if not is_private(program.folder):
        raise PermissionError("another user can write to it")


def lock_in_folder(name: str) -> FileIO:
    """Create and lock a file in the program's folder. Another process may remove that while it is empty."""
    for _ in range(CREATE_TRIES):
        with suppress(FileNotFoundError, FileExistsError):
            make_folder()
            if file := lock(Path(program.folder, name), os.O_CREAT):
                return file
    raise OSError("it cannot be created")


def remove(*paths: Path) -> None:
    """Delete these files of one folder, and the folder too if that leaves it empty."""
    with suppress(OSError):
        for path in paths:
            path.unlink(missing_ok=True)
        paths[0].parent.rmdir()


def remove_log(path: Path) -> None:
    remove(path, path.with_suffix(".new"), path.with_suffix(".lock"))


def write_log(path: Path, accounts: Iterable[Account]) -> int:
    """Replace a file in one step. Returns its size."""
    data = new_start() + b"".join(pack(entry) for account in accounts for entry in account.entries())
    try:
        (unlisted := path.with_suffix(".new")).write_bytes(data)
        unlisted.replace(path)
    except OSError:
        remove(unlisted)
        raise
    return len(data)


class _File:
    """This process's file.

    A caller appends under one lock and a sender under another, and the file is replaced only under both. A
    sender never waits for the callers' lock: a signal's handler may be waiting for it, on top of a caller.
    """

    def __init__(self) -> None:
        self.callers, self.senders = threading.RLock(), threading.RLock()
        self.path = Path(program.folder, "-".join(program.lineage) + SUFFIX)
        self.taken = self.settled = 0  # counts of reports and failures
        self.gaps = 0  # how often an entry was not written, or the file was found gone
        self._name = os.fsencode(self.path)
        self._lock: FileIO | None = None
        self._introduced: set[int] = set()  # the reporters whose settings the file has
        self._size, self._trim_at = 0, SPARE_BYTES
        self._log_after = -math.inf

    def append_for_caller(self, opened: Opened, entry: Entry) -> bool:
        """Whether it is written. A disk's error is logged, not raised: reports still go out from memory."""
        try:
            if self._lock:
                with suppress(FileNotFoundError):  # as after a cleaner of /tmp
                    return self.append(opened, entry)
                self.gaps += 1
            self._create()
            return self.append(opened, entry)
        except OSError as error:
            self.gaps += 1
            if time.monotonic() > self._log_after:
                self._log_after = time.monotonic() + LOG_GAP_S
                log.warning("cannot spool to %s, so reports are only in memory: %s", program.folder, error)
            return False

    def append(self, opened: Opened, entry: Entry) -> bool:
        data = pack(entry) if opened.reporter in self._introduced else pack(opened) + pack(entry)
        self._size += len(data)
        append_to(self._name, data)
        self._introduced.add(opened.reporter)
        return True

    def _create(self) -> None:
        self._unlock()
        self._introduced.clear()
        self._lock = lock_in_folder(f"{self.path.stem}.lock")
        try:
            with FileIO(self.path, "a") as file:  # a signal's handler may have done all of this meanwhile
                if file.write(start := new_start()) < len(start):
                    raise OSError("the disk is full")
        except BaseException:
            self._remove()
            raise

    def _unlock(self) -> None:
        held, self._lock = self._lock, None
        unlock(held)

    def _remove(self) -> None:
        remove_log(self.path)
        self._unlock()
        self._size, self._trim_at = 0, SPARE_BYTES

    @property
    def exists(self) -> bool:
        return self._lock is not None

    def trim(self) -> None:
        """Rewrite the file once most of it is settled. The senders' lock must be held."""
        if self._size > (SPARE_BYTES if self._is_spent() else self._trim_at) and self.callers.acquire(False):
            try:
                contents = Contents(b"" if self._is_spent() else self.path.read_bytes())
                self._size = write_log(self.path, contents.accounts.values())
                self._introduced = set(contents.accounts)
            except OSError:
                if self._is_spent():  # which frees a full disk
                    self._remove()
            finally:
                self._trim_at = SPARE_BYTES + 2 * self._size
                self.callers.release()

    def _is_spent(self) -> bool:
        return self.taken == self.settled and not program.has_living_ancestor()

    def remove_if_spent(self) -> None:
        if self.callers.acquire(False):
            try:
                with self.senders:
                    if self.exists and self._is_spent():
                        self._remove()
            finally:
                self.callers.release()


_file = _File()


class ReporterLog:
    """One reporter's entries in the file. Its callers may `take` and `fail`, and its sender does the rest."""

    def __init__(self, opened: Opened) -> None:
        self._file, self._opened, self._number = _file, opened, opened.reporter
        self._taken = self._settled = 0
        self._gaps = _file.gaps  # when it last had nothing unsettled
        self._failures: dict[int, Failed] = {}  # those not yet recorded

    @property
    def is_whole(self) -> bool:
        """Whether the file has all of this reporter's that is unsettled."""
        return self._gaps == self._file.gaps and os.path.exists(self._file.path)

    def take(self, source: Source, job: str, records: bytes) -> bool:
        """Whether the file has these reports."""
        file, count = self._file, len(records) // source.record_bytes
        with file.callers:
            file.taken, self._taken = file.taken + count, self._taken + count
            return file.append_for_caller(self._opened, Taken(self._number, source, job, records))

    def fail(self, number: int, job: str, failure: Failure, at_ms: int) -> bool:
        """Whether the file has this failure."""
        with (file := self._file).callers:
            entry = self._failures[number] = Failed(self._number, number, job, failure, at_ms=at_ms)
            file.taken, self._taken = file.taken + 1, self._taken + 1
            return file.append_for_caller(self._opened, entry)

    def _note(self, entry: Entry, settled: int = 0) -> None:
        with (file := self._file).senders:
            if file.exists:
                with suppress(OSError):  # an ancestor then finds out for itself
                    file.append(self._opened, entry)
            settled = min(settled, self._taken - self._settled)  # a named spool's backlog was never taken
            file.settled, self._settled = file.settled + settled, self._settled + settled
            gaps = file.gaps  # before the counts, which a caller raises before it writes
            if self._settled == self._taken:
                self._gaps = gaps
            file.trim()

    def settle(self, source: Source, records: bytes, refusals: list[Refusal]) -> None:
        refusals = refusals if refusals and program.has_living_ancestor() else []
        count = len(records) // source.record_bytes
        self._note(Settled(self._number, source, records, refusals), count)

    def note_generation(self, number: int, generation: int | None) -> None:
        self._failures[number].generation = generation
        self._note(self._failures[number])

    def settle_failure(self, number: int, refusal: tuple[str, str] | None) -> None:
        entry, is_told = self._failures.pop(number), refusal and program.has_living_ancestor()
        self._note(replace(entry, refusal=refusal) if is_told else replace(entry, failure=None), settled=1)

    def note_raised(self) -> None:
        self._note(Raised(self._number))

    def set_aside(self, unsent: Iterable[tuple[Source, bytes]]) -> bool:
        """Copy these and the failures to a file that only `clippool resend` sends. False if it cannot."""
        account = Account(self._opened, failures=self._failures.copy())
        for source, records in unsent:
            account.apply(Taken(self._number, source, "", records))
        try:
            make_folder()
            write_log(self._file.path.with_stem(f"closed-{os.urandom(8).hex()}"), [account])
        except OSError:
            return False
        return True

    def close(self) -> None:
        self._note(Closed(self._number), self._taken - self._settled)


def remove_if_spent() -> None:
    """Delete this process's file if it has nothing unsent, and no ancestor is left to read it."""
    _file.remove_if_spent()


def _forget_parent() -> None:
    global _file
    _file = _File()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
