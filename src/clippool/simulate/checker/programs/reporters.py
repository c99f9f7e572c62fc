"""Sends each batch on stdin through its worker's `Reporter`, and prints the receipt, as lines of JSON."""

import asyncio
import json
import logging
import sys
from typing import Any

import clippool

NEVER_S = 86_400
MAX_LINE_BYTES = 2**28


async def deliver(reporter: Any, reports: list[dict[str, Any]]) -> dict[str, Any]:
    """Returns the receipt that the same batch would get over HTTP."""
    late_before, unsaved = len(reporter.late), []
    for report in reports:
        reporter.report(**report)
    try:
        await reporter.flush(timeout=NEVER_S)
    except clippool.Undelivered as error:
        unsaved = error.refused + error.unsent
    codes = {
        (one.job, one.shard, one.attempt, one.estimate): one.code
        for one in unsaved + reporter.late[late_before:]
    }
    keys = [(one["job"], one["shard"], one["attempt"], one["estimate"]) for one in reports]
    refused = [{"index": index, "code": codes[key]} for index, key in enumerate(keys) if key in codes]
    return {"saved": len(reports) - len(refused), "refused": refused}


async def main() -> None:
    lines, reporters = asyncio.StreamReader(MAX_LINE_BYTES), dict[str, Any]()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)

    async def answer(worker: str, reports: list[dict[str, Any]]) -> None:
        if worker not in reporters:
            reporters[worker] = clippool.AsyncClient().reporter(worker, spool=False)
        print(json.dumps([worker, await deliver(reporters[worker], reports)]), flush=True)

    async with asyncio.TaskGroup() as group:
        async for line in lines:
            group.create_task(answer(**json.loads(line)))


if __name__ == "__main__":
    logging.getLogger("clippool.reporter").disabled = True  # refusals are in the receipts
    asyncio.run(main())
