"""Open bugs in how the service takes calls and reports."""

import asyncio
import socket
from contextlib import closing, suppress
from functools import partial

import pytest

from clippool import AsyncClient
from clippool.ledger.verdicts import change_ruling, read_rulings
from clippool.model.fleet import Evidence, Ruling, Verdict
from clippool.model.quotas import Quota
from clippool.model.tokens import Caller
from clippool.protocol.ingest import memory
from clippool.reducer.jobs import place_of
from clippool.server import jobs
from clippool.server.access import Access
from clippool.server.routing import Request, Response
from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_rollout_memory import limit, send_bulky
from tests.reducer.test_single_rollouts import Team, pairs
from tests.reducer.test_verdicts import submit

pytestmark = pytest.mark.slow


@known("a refusal over quota is not stored, so only a hang-up stops a try that has no `Clippool-Expires`")
@scenario
async def test_no_try_of_a_submit_that_was_over_quota_makes_its_job(world):
    def try_with(quota):
        caller = Caller(frozenset(["submit"]), "red", quota=quota)
        request = Request({"id": "j"}, {}, b'{"shards": 1, "deadline_s": 60}', caller, nonce="one call")

        def handle(reducer):
            routes = jobs.routes(reducer, reducer.reading, Access(reducer))
            return next(one for one in routes if one.method == "PUT").handler(request)

        return world.call(handle, "n0/0")

    answers = [await try_with(Quota(open_jobs=most)) for most in (0, 1)]
    assert not any(isinstance(one, Response) for one in answers)


@known("no job gives up its memory, so two that each fit alone can wait for each other")
@scenario
async def test_one_of_two_half_done_jobs_that_fill_the_memory_goes_on(world):
    teams = [await Team(world, name).submit() for name in ("older", "younger")]
    for team in teams:
        assert not any([await send_bulky(team, place) for place in pairs()[:30]])
    await asyncio.sleep(3)
    limit(world, 0.9 * world.processes["n0/0"].reducer.state.open_cells / memory.HARD_LIMIT)
    assert [] in [await send_bulky(team, (9, 0)) for team in teams]


@known("a deletion does not reach a verdict's `group`, `metric` and `exhibit`")
@scenario
async def test_a_conviction_keeps_no_name_or_score_of_a_deleted_job(world):
    def convict(reducer):
        exhibit = Evidence("j", "digest", (0,), (0.8125,))
        verdict = Verdict(
            worker="w", kind="convicted", reason="", metric="own-metric", group="own-group", exhibit=exhibit
        )
        return change_ruling(
            reducer.ports.store, ("w", None), lambda old: None if old else Ruling("w", (0, 1), 0, verdict)
        )

    await submit(world, metrics={"own-metric": {}}, groups={"own-group": [(0, 3)]})
    await world.call(convict, "n0/0")
    closed = await world.call(lambda one: one.jobs.cancel("j"), "n0/0")
    await world.call(lambda one: one.amender.delete(place_of(closed)), "n0/0")
    await asyncio.sleep(60)
    rulings = await world.call(lambda one: read_rulings(one.ports.store), "n0/0")
    kept = repr(rulings["w", None])
    assert [one for one in ("own-group", "own-metric", "0.8125") if one in kept] == []


@known("a link sees an upload move only on a stream, so over plain HTTP a late ping makes it look silent")
def test_a_plain_http_upload_that_moves_is_not_begun_again_elsewhere():
    """Neither proxy passes on an upgrade. On the line that the upload takes first, pings wait behind it."""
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
