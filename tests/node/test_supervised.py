"""A reducer tells its supervisor when the disk fails a backup or a restore."""

import asyncio
from types import SimpleNamespace

import pytest

from clippool.model.errors import Unavailable
from clippool.server.supervised import Export, Restore, _answer


async def cannot_read(*_):
    raise OSError("disk I/O error")


async def takes(*_):
    pass


async def cannot_write():
    raise Unavailable("the archive cannot be written")


@pytest.mark.parametrize(
    ("request_", "answer"),
    [(Export(0, [1]), "disk I/O error"), (Restore(0, []), "the archive cannot be written")],
)
def test_a_failed_disk_is_never_answered_as_having_nothing_or_as_done(request_, answer):
    archive = SimpleNamespace(export_jobs=cannot_read, absorb=takes, put=takes, restore_late=takes)
    reducer = SimpleNamespace(
        replica=SimpleNamespace(has_claimed=True),
        state=None,
        amender=SimpleNamespace(catch_up=takes),
        ports=SimpleNamespace(archive=archive),
        archiver=SimpleNamespace(archive=cannot_write),
    )
    assert asyncio.run(_answer(reducer, request_)) == answer
