"""A worker under a low limit of open files, and behind a proxy that has lost its route."""

import asyncio
import os
from contextlib import closing

import pytest

from clippool.client.transport.address import Access
from clippool.client.transport.plain import PlainHttp
from clippool.wire.stream import Call
from tests.worker.crew import REPOSITORY, Crew, wait_for

pytestmark = pytest.mark.integration

LOW_LIMIT = """
from resource import RLIMIT_NOFILE, getrlimit, setrlimit
setrlimit(RLIMIT_NOFILE, (20, getrlimit(RLIMIT_NOFILE)[1]))
"""


def test_a_worker_raises_a_limit_of_files_that_is_too_low_for_its_slots(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        (tmp_path / "sitecustomize.py").write_text(LOW_LIMIT)
        crew.hire(
            "w",
            options=["--slots", "6"],
            PYTHONPATH=f"{tmp_path}:{os.environ.get('PYTHONPATH', '')}:{REPOSITORY}",
        )
        worker = crew.workers["w"]
        job = crew.submit(6)
        wait_for(lambda: worker.poll() is not None or job.status().result)
        assert worker.poll() is None


@pytest.mark.parametrize(("kind", "status"), [("text/html", 503), ("application/problem+json", 404)])
def test_a_proxys_own_404_is_an_outage(kind, status):
    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(f"HTTP/1.1 404 Not Found\r\nContent-Type: {kind}\r\nContent-Length: 0\r\n\r\n".encode())
        writer.close()

    async def main():
        async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
            url, answers = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", asyncio.Queue()
            with closing(PlainHttp(Access.of(url, "token", None).addresses()[0], answers.put_nowait)) as http:
                http.send(Call(1, "GET", "/v1/workers", b""))
                return (await answers.get()).status

    assert asyncio.run(main()) == status
