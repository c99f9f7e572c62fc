"""A worker's default name. Its reputation is kept by name, so a restart must not change it."""

import contextlib
import errno
import fcntl
import hashlib
import itertools
import os
import socket
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path


def claim_name(host: str, tasks: Sequence[str] = ()) -> str:
    """HOST-N, with an N that no running worker on this machine has. It is held until exit.

    That is the N of the last worker with these tasks and devices, or else the lowest not of other devices.
    Workers may each have their own temporary folder, or their own network, so it is claimed in both.
    """
    folder, stem = Path(tempfile.gettempdir()), f"clippool-worker-{host}"
    devices = _digest(sorted(item for item in os.environ.items() if item[0].endswith("_VISIBLE_DEVICES")))
    mark = devices + _digest(sorted(tasks))

    def marked(pattern: str) -> set[int]:
        ends = (path.suffix[1:] for path in folder.glob(f"{stem}.{pattern}.*"))
        return set(map(int, filter(str.isdecimal, ends)))

    kept = marked("?" * len(mark)) - marked(f"{devices}*")
    others = (number for number in itertools.count(1) if number not in kept)
    for number in itertools.chain(sorted(marked(mark)), others):
        if (lock := _lock_file(number)) is not None:
            if _bind(f"clippool-worker-{host}-{number}"):
                break
            os.close(lock)
    with contextlib.suppress(OSError):  # as with a full disk, or another user's mark
        for path in folder.glob(f"{stem}.{'?' * len(mark)}.{number}"):
            path.unlink()
        (folder / f"{stem}.{mark}.{number}").touch(exist_ok=False)
    return f"{host}-{number}"


def _digest(value: object) -> str:
    return hashlib.blake2b(ascii(value).encode(), digest_size=8).hexdigest()


def _lock_file(number: int) -> int | None:
    path = os.path.join(tempfile.gettempdir(), f"clippool-worker-{number}.lock")
    try:
        lock = os.open(path, os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o444)
    except PermissionError:
        if os.path.lexists(path):  # another user's
            return None
        raise
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(lock)
        return None
    return lock


def _bind(name: str) -> bool:
    """Claim one of Linux's abstract socket names, which are in no folder."""
    if sys.platform == "linux":
        with socket.socket(socket.AF_UNIX) as claim:
            try:
                claim.bind(f"\0{name}")
            except OSError as error:
                return error.errno != errno.EADDRINUSE
            claim.detach()
    return True
