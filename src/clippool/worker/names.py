"""A worker's default name. Its reputation is kept by name, so a restart must not change it."""

import fcntl
import itertools
import os
import tempfile


def claim_name(host: str) -> str:
    """HOST-N, with the lowest N that no running worker on this machine has. It is held until exit."""
    for number in itertools.count(1):
        path = os.path.join(tempfile.gettempdir(), f"clippool-worker-{number}.lock")
        try:
            lock = os.open(path, os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o444)
        except PermissionError:
            if os.path.lexists(path):  # another user's
                continue
            raise
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(lock)
        else:
            break
    return f"{host}-{number}"
