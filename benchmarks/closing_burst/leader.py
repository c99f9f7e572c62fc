"""Stands in for a task's leader: it writes ready-made draws straight to their replicas.

So jobs of any kind fill in seconds, and all end in one turn. The real leader has no workers, and stays idle.
"""

import asyncio
import time
from collections import defaultdict
from itertools import count

import numpy as np

from clippool.model.draws import packed_runners
from clippool.model.spec import key_of
from clippool.protocol.messages import (
    Adopt,
    GetMap,
    HasDraws,
    Map,
    ReadJob,
    ReadTable,
    Write,
    decode_envelope,
    encode,
)
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.reports.draws.batches import HEAD, Outcome
from clippool.protocol.reports.names import distinct
from clippool.server.network import TcpNetwork

EPOCH = 1000  # above the real leader's
ASK_EVERY_S = 0.02


class Leader:
    def __init__(self, config):
        self._network = TcpNetwork("benchmark", config.secrets.secret, None)
        self._network.listen(self._on_frame, lambda reducer: None)
        self._network.set_nodes(config.nodes)
        self._reducers, self._numbers = list(reducers_of(config.nodes)), count(1)
        self._calls, self._nonces, self._map = {}, {}, None

    async def connect(self):
        while not (
            all(self._network.send(one, encode((0, 0, GetMap()))) for one in self._reducers) and self._map
        ):
            await asyncio.sleep(0.05)

    def _on_frame(self, sender, frame):
        number, _, message = decode_envelope(frame)
        if isinstance(message, Map):
            self._map = message.partition_map
        elif number < 0:
            self._calls.pop(-number).set_result(message)

    async def _call(self, reducer, message):
        answer = self._calls[number := next(self._numbers)] = asyncio.get_running_loop().create_future()
        assert self._network.send(reducer, encode((number, self._map.version, message)))
        return await answer

    async def learn(self, job_id):
        """Waits until every replica has the job, and has adopted its empty table."""
        for reducer in self._map.placement_of(key := key_of(job_id)).reducers:
            read = ReadJob(self._map.version, key, "entry")
            while not (entry := getattr(await self._call(reducer, read), "entry", None)):
                await asyncio.sleep(0.05)
            # Had the real leader yet to claim the job, it would outbid any epoch.
            asked = HasDraws(self._map.version, key, 0, b"")
            while getattr(await self._call(reducer, asked), "outcomes", b"") != bytes([Outcome.FENCED]):
                await asyncio.sleep(0.01)
        for reducer in self._map.placement_of(key).reducers:
            adopt = Adopt(self._map.version, [ReadTable(key, entry.nonce, 0, EPOCH)])
            assert (await self._call(reducer, adopt)).outcomes == bytes([Outcome.TAKEN])
        self._nonces[key] = entry.nonce

    async def keep_asking(self, waits_s):
        """Note how long all the reducers take to say that they know no such job."""
        read = ReadJob(self._map.version, 1, "count")
        while True:
            began_at = time.monotonic()
            await asyncio.shield(asyncio.gather(*(self._call(one, read) for one in self._reducers)))
            waits_s.append(time.monotonic() - began_at)
            await asyncio.sleep(ASK_EVERY_S)

    def writes(self, parts, is_over=False):
        """By reducer, of these `Draws` by job."""
        own = defaultdict(list)
        for job_id, draws in parts.items():
            for reducer in self._map.placement_of(key := key_of(job_id)).reducers:
                sizes = len(draws.array), len(draws.text), 0, draws.metrics
                own[reducer].append(((key, self._nonces[key], EPOCH, 0, *sizes, is_over), draws))
        return {reducer: self._write(*zip(*pairs, strict=True)) for reducer, pairs in own.items()}

    def _write(self, heads, parts):
        columns = (b"".join(getattr(one, name) for one in parts) for name in ("rows", "scores", "text"))
        runners = {key: one.runners[key] for one in parts for key in distinct(one.array["runner"]).tolist()}
        return Write(
            self._map.version, np.array(list(heads), HEAD).tobytes(), *columns, b"", packed_runners(runners)
        )

    async def send(self, writes, must_be_taken=True):
        async def send(reducer, write):
            while (
                set(outcomes := (await self._call(reducer, write)).outcomes) != {Outcome.TAKEN}
                and must_be_taken
            ):
                assert set(outcomes) <= {Outcome.TAKEN, Outcome.RETRY}, outcomes
                await asyncio.sleep(0.05)

        await asyncio.gather(*map(send, writes, writes.values()))
