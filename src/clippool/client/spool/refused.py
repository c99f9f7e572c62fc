"""A spool's files of refused reports, named JOB[~moved][+CODE]-KEY.refused.

Each is locked while it is written or taken. A refused failure's file is named alike, but ends in .unrecorded.
The code is in the name where it changes how a report is sent again.
"""

import os
import re
import time
from pathlib import Path

from clippool.client.names import job_id_of, job_key
from clippool.client.records import Source
from clippool.client.spool.origins import Origin
from clippool.client.spool.segments import MAGIC, pack_entry, pack_origin, write_all

SUFFIX, FAILURE_SUFFIX = ".refused", ".unrecorded"

_NAMED_CODES = ("unknown_job", "void")
_MOVED = "~moved"


def _tag(code: str) -> str:
    return f"+{code}" if code in _NAMED_CODES else ""


def add_failure(path: Path, job: str, code: str) -> None:
    """Rename a failure's file, so that only `resend` sends it. Raises `OSError`."""
    unique = f"{time.time_ns()}{os.urandom(4).hex()}"
    path.rename(path.with_name(f"{job}@{unique}{_tag(code)}-{job_key(job):016x}{FAILURE_SUFFIX}"))


def add(
    folder: Path, source: Source, key: int, code: str, records: bytes, origin: Origin | None = None
) -> bool:
    """Write and sync one job's reports. True if the file is new. Raises `OSError`."""
    from clippool.client.spool.locks import lock, unlock  # some systems have no `fcntl`

    job, tag, spare = job_id_of(key) or "", _tag(code), ""
    tag = _MOVED + tag if source.are_moved else tag
    while True:
        # The key tells apart ids that differ only in case, which some file systems do not.
        path = folder / f"{job or 'job'}{spare}{tag}-{key:016x}{SUFFIX}"
        try:
            if file := lock(path, os.O_CREAT):
                break
        except PermissionError:  # another user's file
            if spare:
                raise
        spare = f"@{time.time_ns()}"
    try:
        size = os.fstat(file.fileno()).st_size
        write_all(file, MAGIC[size:] + pack_origin(origin) + pack_entry(source, job, records))
        os.fsync(file.fileno())
    finally:
        unlock(file)
    return not size


def files_in(folder: Path, job: str | None) -> list[Path]:
    """Those of failures come first, since a failure makes its shard's report a rerun."""
    key = "" if job is None else f"-{job_key(job):016x}"
    paths = (path for path in folder.iterdir() if path.name.endswith((key + SUFFIX, key + FAILURE_SUFFIX)))
    return sorted(paths, key=lambda path: (path.suffix == SUFFIX, path))


def key_in(path: Path) -> str:
    return path.stem.rpartition("-")[2]


def job_in(path: Path) -> str:
    return re.split("[@~+]", path.stem.rpartition("-")[0])[0]


def are_moved(path: Path) -> bool:
    """Whether its reports were made for an earlier job."""
    return _MOVED in path.name


def code_in(path: Path) -> str:
    """Empty for any code that names leave out."""
    return path.stem.rpartition("-")[0].partition("+")[2]
