"""A large call on a slow line goes up once."""

import asyncio
import socket
from contextlib import closing, suppress
from functools import partial

import pytest

from clippool import AsyncClient
from clippool.client.transport import plain

pytestmark = [pytest.mark.slow, pytest.mark.integration]


@pytest.mark.parametrize("timeout_s", [plain.FIRST_TIMEOUT_S, 2], ids=["a ping waits", "a ping times out"])
def test_a_plain_http_upload_that_moves_is_not_begun_again_elsewhere(monkeypatch, timeout_s):
    """Neither proxy passes on an upgrade. On the line that the upload takes first, pings wait behind it."""
    monkeypatch.setattr(plain, "FIRST_TIMEOUT_S", timeout_s)
    size, uploads, has_arrived = 2**20, [], asyncio.Event()

    async def serve(line, reader, writer):
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError, asyncio.CancelledError):
            head, status = await reader.readuntil(b"\r\n\r\n"), b"200 OK"
            if head.startswith(b"PUT"):
                uploads.append(line)
                for _ in range(size // 2048):
                    await reader.readexactly(2048)
                    await asyncio.sleep(0.01 * (line == uploads[0]))
                has_arrived.set()
            elif b"/v1/stream" in head:
                status = b"422 No Upgrade\r\nContent-Type: application/problem+json"
            elif line in uploads[:1]:
                await has_arrived.wait()
            writer.write(b"HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}" % status)

    async def proxy(line):
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8000)
        return await asyncio.start_server(partial(serve, line), sock=listener, limit=4000)

    async def main():
        with closing(await proxy(0)) as first, closing(await proxy(1)) as second:
            urls = [f"http://127.0.0.1:{one.sockets[0].getsockname()[1]}" for one in (first, second)]
            async with AsyncClient(urls, "token") as client:
                await client.call("PUT", "/v1/jobs/j", bytes(size), timeout=120)

    asyncio.run(main())
    assert len(set(uploads)) == 1
