"""Tells all of a program's processes which shards have a failure that the cluster may not have yet.

A rerun's report could overtake that failure and close the job. So a report that is taken meanwhile gets an
attempt of at least 1, which it keeps whoever sends it. Each such shard has a symbolic link in a folder of the
default spool. Its name is the first bytes of the shard's records, and its text names the cluster.
"""

import ctypes
import os
import shutil
import struct
from contextlib import suppress
from pathlib import Path

from clippool import program
from clippool.client.names import job_key
from clippool.client.records import Source
from clippool.client.spool.default_spool import CREATE_TRIES, is_private, libc, make_folder
from clippool.client.spool.origins import Origin
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid

NAME = "failing"
MAX_URLS, MAX_LINK_BYTES = 8, 4096
MAX_LOOKED_UP = 1000  # records of one call. For more, listing the folder is quicker

_PLACE = struct.Struct("<QI")  # a record's job and shard. Its attempt comes next
_FIRST_ATTEMPT = bytes(4)


def _link(job: str, shard: int) -> Path:
    return Path(program.folder, NAME, _PLACE.pack(job_key(job), shard).hex())


class Failing:
    """For the reporters of one cluster."""

    def __init__(self, origin: Origin) -> None:
        self._origin = origin._replace(urls=origin.urls[:MAX_URLS])
        self._folder = os.fsencode(Path(program.folder, NAME))

    def add(self, job: str, shard: int) -> None:
        link = _link(job, shard)
        with suppress(OSError):  # it is there already, or the spool says why it cannot be written
            for _ in range(CREATE_TRIES):
                with suppress(FileNotFoundError):  # another process has removed an empty folder
                    make_folder()
                    link.parent.mkdir(exist_ok=True)
                    return link.symlink_to(to_json(self._origin).decode())

    def as_reruns(self, records: bytes, source: Source) -> bytes:
        """The same records, with an attempt of 1 for 0 in those of such shards."""
        if libc().access(self._folder, os.F_OK):
            return records
        starts, marked = range(0, len(records), source.record_bytes), bytearray(records)
        with suppress(OSError):
            listed = set(os.listdir(os.fsdecode(self._folder))) if len(starts) > MAX_LOOKED_UP else None
            for start in starts:
                name, at = records[start : start + _PLACE.size].hex(), start + _PLACE.size
                is_first = records.startswith(_FIRST_ATTEMPT, at)
                if is_first and (listed is None or name in listed) and self._has(name):
                    marked[at] = 1
        return bytes(marked)

    def _has(self, name: str) -> bool:
        text = ctypes.create_string_buffer(MAX_LINK_BYTES)
        if libc().readlink(b"%s/%s" % (self._folder, name.encode()), text, MAX_LINK_BYTES) > 0:
            with suppress(Invalid):
                return is_private(program.folder) and from_json(text.value, Origin).is_like(self._origin)
        return False


def discard(job: str, shard: int) -> None:
    """Call once one of the shard's failures has its answer, or nobody is to send it."""
    with suppress(OSError):
        (link := _link(job, shard)).unlink()
        link.parent.rmdir()
        link.parent.parent.rmdir()


def clear(folder: Path) -> None:
    """For the default spool of a program that has ended."""
    shutil.rmtree(folder / NAME, ignore_errors=True)
