"""Gives the cluster what is on a disk that turned up after its loss was accepted.

The cluster may since have closed that disk's jobs again, or reused their ids. So the disk has no vote, and is
restored like a backup: each job is decided in its register. `proofs/found.pml` models this.

The process reads a `GiveBack` from its input. It exits with 0 once it need not be run again.
"""

import asyncio
import logging
import sys
import time
from pathlib import Path

import msgspec

from clippool.model import logs
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.node import config
from clippool.node.admin.operations import Operator, operate
from clippool.node.backup import copying
from clippool.node.backup.histories import mark_of
from clippool.node.backup.packs import Identity, Piece
from clippool.node.backup.reach import about_short, reach
from clippool.node.backup.restoring import Restorer
from clippool.protocol.placement.partitions import PARTITIONS
from clippool.reducer.process import Reducer
from clippool.server.aside import open_aside
from clippool.server.changes import Cursor, ExportOpen, export_open
from clippool.storage.encoding import checked, pack_reports

logger = logging.getLogger(__name__)


class GiveBack(msgspec.Struct, frozen=True):
    cluster_folder: str
    node: str
    nodes: list[Node]
    folder: str  # the reducer's, which was set aside


async def give_back(operator: Operator, disk: Reducer) -> copying.Summary:
    """Raises `Unavailable` unless every partition had a quorum. Safe to repeat."""
    await _require_quorums(operator)
    await disk.archiver.archive()
    restorer, archive = Restorer(operator, summary := copying.Summary(), None), disk.ports.archive
    await restorer.add_open(await _open_jobs_of(disk), 0)
    start = 0
    while keys := archive.index("results").scan(range(PARTITIONS), start, copying.PAGE_RESULTS)[0].tolist():
        page = await archive.export_jobs(keys, copying.PAGE_BYTES)
        await restorer.add_closed((job and checked(job) for job in page), [], set(), {})
        start = keys[len(page) - 1] + 1
    await _require_quorums(operator)
    return summary


async def _require_quorums(operator: Operator) -> None:
    if short := (now := await reach(operator.link, await operator.nodes())).short():
        raise Unavailable(f"the cluster cannot take {about_short(short, now.map, now.answers)}")


async def _open_jobs_of(disk: Reducer) -> dict[Identity, list[Piece]]:
    jobs, at_ms = dict[Identity, list[Piece]](), time.time_ns() // 10**6
    for key in list(disk.state.jobs):
        cursor: Cursor | None = Cursor(key)
        while cursor and (change := (await export_open(disk, ExportOpen(0, [cursor])))[0]):
            blank = Piece(key, change.cursor.nonce or 0, "entry", "", len(change.redos), at_ms, b"")
            pieces = jobs.setdefault(blank[:2], [])
            if change.entry:
                standing = msgspec.msgpack.encode((change.redos, change.note))
                pieces.append(blank._replace(value=msgspec.msgpack.encode(change.entry)))
                pieces.append(blank._replace(kind="standing", value=standing))
            blank = blank._replace(kind="reports", replica=mark_of(change.redos))
            pieces += [blank._replace(value=pack_reports(one, with_stamps=True)) for one in change.reports]
            cursor = change.cursor if change.cursor.start else None
    return jobs


async def _run(request: GiveBack) -> None:
    loaded = config.load(Path(request.cluster_folder))
    async with operate(loaded, lambda _: None, float("inf"), acts_as=request.node) as operator:
        operator.ledger.set_nodes(request.nodes)
        with open_aside(Path(request.folder), loaded.settings.tuning) as disk:
            summary = await give_back(operator, disk)
    facts = {name: value for name, value in msgspec.structs.asdict(summary).items() if value}
    logger.warning(
        "the cluster has what was on a disk that it had gone on without", extra={"restored": facts}
    )


if __name__ == "__main__":
    logs.configure()
    try:
        asyncio.run(_run(msgspec.json.decode(sys.stdin.buffer.read(), type=GiveBack)))
    except Unavailable as error:
        logger.info("a disk that was set aside cannot be given back yet: %s", error)
        sys.exit(1)
