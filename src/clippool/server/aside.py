"""Erases deleted jobs and expired reports from a reducer's folder that was moved aside.

It opens the folder as a reducer that knows no node and never starts, and uses that reducer's own upkeep.
`python -m clippool.server.aside` reads an `Erase` from its input.
"""

import asyncio
import os
import random
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NoReturn

import msgspec

from clippool.ledger.memory import MemoryStore
from clippool.model import logs
from clippool.model.amendments import Amendment, JobPlace
from clippool.model.cluster import Tuning
from clippool.reducer.ports import Ports
from clippool.reducer.process import Reducer
from clippool.server.main import SystemClock
from clippool.server.network import TcpNetwork
from clippool.server.offload import offload
from clippool.storage.archive import DiskArchive
from clippool.storage.log import FileLog
from clippool.storage.log_end import LogEnd

NAME = "aside/0"


class Erase(msgspec.Struct, frozen=True):
    folder: str
    deleted: list[JobPlace]
    expired_before_ms: int


def _fail(*_: object) -> NoReturn:
    os._exit(1)


@contextmanager
def open_aside(folder: Path, tuning: Tuning) -> Iterator[Reducer]:
    wal = folder / "wal"
    log, archive = FileLog(wal, _fail, LogEnd(wal)), DiskArchive(folder / "archive", _fail)
    network = TcpNetwork(NAME, "", None)
    ports = Ports(SystemClock(), network, log, archive, MemoryStore({}), offload, random.Random())
    with closing(archive):
        yield Reducer(NAME, [], tuning, "", ports)


async def erase(request: Erase) -> bool:
    """Returns False if a deleted job's record is damaged, so that it cannot be told from another job's."""
    with open_aside(Path(request.folder), Tuning()) as reducer:
        return await _erase_in(reducer, request)


async def _erase_in(reducer: Reducer, request: Erase) -> bool:
    state, archiver, archive = reducer.state, reducer.archiver, reducer.ports.archive
    for job in request.deleted:
        state.amendments.take(job, Amendment(is_deleted=True))
    for key, open_job in list(state.jobs.items()):
        if open_job.entry and state.amendments.is_deleted(key, open_job.entry):
            state.drop(open_job)
    await archiver.archive()
    left = await archive.erase(sorted(state.amendments.deleted))
    await archive.expire(request.expired_before_ms)
    await archiver.renew_log()
    await archiver.reclaim()
    await reducer.driver.durable()
    return not left


if __name__ == "__main__":
    logs.configure()
    sys.exit(not asyncio.run(erase(msgspec.json.decode(sys.stdin.buffer.read(), type=Erase))))
