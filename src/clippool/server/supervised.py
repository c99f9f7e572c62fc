"""What a supervisor may ask of its reducer, which alone opens its archive.

Standard input is a socket. After the settings, it carries one request at a time and then its answer, each as
msgpack after its length. An answer that is a string says why the request failed.
"""

import asyncio
import logging
import os
import sys
import threading

import msgspec

from clippool.reducer.ports import Archive
from clippool.wire.frames import LENGTH, with_length

logger = logging.getLogger(__name__)


class GetCounted(msgspec.Struct, tag="get"):
    """Answered with (job key, counted reports) for each copy that can be read."""

    keys: list[int]


class PutCounted(msgspec.Struct, tag="put"):
    """Adds (job key, closing time, counted reports) to one reducer's archive."""

    reducer: int
    items: list[tuple[int, int, bytes]]


def serve(archive: Archive) -> None:
    """From now on. The process ends when the supervisor has gone."""
    loop = asyncio.get_running_loop()
    threading.Thread(target=_relay, args=(archive, loop), name="supervised", daemon=True).start()


def _relay(archive: Archive, loop: asyncio.AbstractEventLoop) -> None:
    try:
        with open(sys.stdin.fileno(), "wb", closefd=False) as answers:
            while header := sys.stdin.buffer.read(LENGTH.size):
                encoded = sys.stdin.buffer.read(*LENGTH.unpack(header))
                request = msgspec.msgpack.decode(encoded, type=GetCounted | PutCounted)
                answer = asyncio.run_coroutine_threadsafe(_answer(archive, request), loop).result()
                answers.write(with_length(msgspec.msgpack.encode(answer)))
                answers.flush()
    except Exception:
        logger.critical("a call from the supervisor failed", exc_info=True)
        os._exit(1)
    os._exit(0)


async def _answer(archive: Archive, request: GetCounted | PutCounted) -> list[tuple[int, bytes]] | str | None:
    if isinstance(request, PutCounted):
        try:
            await archive.put(request.items)
        except OSError as error:
            return str(error)
        return None
    copies, failure = [], None
    for key in request.keys:
        try:
            if blob := await archive.get(key):
                copies.append((key, blob))
        except OSError as error:
            failure = str(error)
    return copies or failure or []  # the caller asks again for the rest, and then hears of the failure
