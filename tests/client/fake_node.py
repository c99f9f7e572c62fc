"""A stand-in for a node's stream, which can be told to misbehave in one exact way at a time."""

import asyncio
import inspect
import json
from contextlib import asynccontextmanager

from clippool.model.report import Refusal, packed
from clippool.wire import stream
from clippool.wire.frames import LENGTH, with_length

TOKEN = "secret"


def problem(code, detail):
    return json.dumps({"code": code, "detail": detail}).encode()


def rows_in(batch):
    return list(packed(len(batch.metrics) or 1).iter_unpack(batch.rows))


class FakeNode:
    def __init__(self):
        self.awake = asyncio.Event()
        self.awake.set()
        self.status = 200  # for every request
        self.ping_status = None  # overrides `status` for pings
        self.hold = False  # answers pings, and nothing else
        self.retry_after_s = None
        self.refuse = {}  # shard -> code
        self.never_answers_for = set()  # shards whose whole batch gets no answer
        self.upgrades = self.pings = 0
        self.signals = []  # each `Reporting` and `Clear`, with the count of batches before it
        self.calls, self.batches, self.writers = [], [], []

    async def start(self, port=0):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", port)
        self.port = self.server.sockets[0].getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"

    def kill(self):
        self.server.close()
        self.awake.set()
        for writer in self.writers:
            writer.transport.abort()

    def send(self, message):
        self.writers[-1].write(with_length(stream.encode(message)))

    @property
    def shards(self):
        return [row[1] for batch in self.batches for row in rows_in(batch)]

    async def serve(self, reader, writer):
        self.writers.append(writer)
        try:
            head = await reader.readuntil(b"\r\n\r\n")
            await self.awake.wait()
            if f"Bearer {TOKEN}\r\n".encode() not in head:
                body = problem("unauthorized", "unknown token")
                writer.write(b"HTTP/1.1 401 No\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
                return
            self.upgrades += 1
            writer.write(stream.SWITCHED)
            while True:
                frame = await reader.readexactly(LENGTH.unpack(await reader.readexactly(4))[0])
                await self.awake.wait()
                if (answer := self.answer(stream.decode_request(frame))) and not writer.is_closing():
                    frame = stream.encode(answer)
                    writer.write(LENGTH.pack(len(frame)) + frame)
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            writer.close()

    def answer(self, request):
        if isinstance(request, stream.Reporting | stream.Clear):
            self.signals.append((type(request).__name__, len(self.batches)))
            return None
        if isinstance(request, stream.Ping):
            self.pings += 1
            return stream.Answer(request.id, self.ping_status or (503 if self.status == 503 else 200), b"")
        (self.calls if isinstance(request, stream.Call) else self.batches).append(request)
        if self.hold:
            return None
        if self.status != 200:
            code = {403: "forbidden", 429: "overloaded", 500: "internal", 503: "unavailable"}[self.status]
            return stream.Answer(request.id, self.status, problem(code, f"told {code}"), self.retry_after_s)
        if isinstance(request, stream.Call):
            return stream.Answer(request.id, 200, self.url.encode())
        if any(row[1] in self.never_answers_for for row in rows_in(request)):
            return None
        rows = enumerate(rows_in(request))
        refused = [Refusal(at, self.refuse[row[1]], "told to") for at, row in rows if row[1] in self.refuse]
        return stream.Saved(request.id, refused)


@asynccontextmanager
async def fake_nodes(count):
    nodes = [FakeNode() for _ in range(count)]
    for node in nodes:
        await node.start()
    try:
        yield nodes
    finally:
        for node in nodes:
            node.kill()


async def serving(client, nodes):
    """The node that answers this client's calls."""
    url = (await client.call("GET", "/")).body.decode()
    return next(node for node in nodes if node.url == url)


async def until(condition):
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.005)


def on_fakes(count):
    """Turns `async def test(nodes, ...)` into a plain test."""

    def decorate(test):
        async def run(**fixtures):
            async with fake_nodes(count) as nodes:
                await test(nodes, **fixtures)

        def plain(**fixtures):
            asyncio.run(run(**fixtures))

        signature = inspect.signature(test)
        plain.__signature__ = signature.replace(parameters=list(signature.parameters.values())[1:])
        return plain

    return decorate
