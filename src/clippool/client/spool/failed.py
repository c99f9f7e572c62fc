"""A spool's files of failed attempts, named *.failed. Each has one call of `fail`, as JSON.

A file is deleted once its failure is saved, and renamed if it is refused. None is locked: a repeated failure
counts once, and a new reporter may rerun the shard of one that is still running.
"""

import os
from io import FileIO
from pathlib import Path
from typing import Literal

import msgspec

from clippool.client.spool.origins import Origin
from clippool.client.spool.segments import write_all
from clippool.model.codec import from_json, to_json
from clippool.model.result import Failure
from clippool.model.spec import check_job_id

SUFFIX = ".failed"


class Failed(msgspec.Struct, omit_defaults=True):
    version: Literal[1]
    job: str
    failure: Failure
    generation: int = 0  # that its job had surely reached. A later redo of the shard undoes it
    at_ms: int = 0  # when it failed, if its generation is not known. The cluster can tell that from this
    origin: Origin | None = None  # as in a segment

    @classmethod
    def of(cls, job: str, failure: Failure, generation: int | None, at_ms: int) -> "Failed":
        return cls(1, job, failure, generation or 0, at_ms if generation is None else 0)


def add(unlisted: Path, failed: Failed) -> Path:
    """Write and sync a new file under this passing name, and give it its suffix. Raises `OSError`."""
    unlisted.parent.mkdir(parents=True, exist_ok=True)
    try:
        with FileIO(os.open(unlisted, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            write_all(file, to_json(failed))
            os.fsync(file.fileno())
        return unlisted.rename(unlisted.with_suffix(SUFFIX))
    except BaseException:
        unlisted.unlink(missing_ok=True)
        raise


def read(path: Path) -> Failed:
    """Raises `OSError` or `Invalid`."""
    found = from_json(path.read_bytes(), Failed)
    check_job_id(found.job)
    return found
