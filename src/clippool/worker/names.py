"""A worker's default name. Its reputation is kept by name, so a restart must not change it."""

import errno
import fcntl
import itertools
import os
import socket
import sys
import tempfile


def claim_name(host: str) -> str:
    """HOST-N, with the lowest N that no running worker on this machine has. It is held until exit.

    Workers may each have their own temporary folder, or their own network, so it is claimed in both.
    """
    for number in itertools.count(1):
        if (lock := _lock_file(number)) is not None:
            if _bind(f"clippool-worker-{host}-{number}"):
                break
            os.close(lock)
    return f"{host}-{number}"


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
