"""Stand-ins for real workers, so that one process can be a whole fleet. They need cells.

Each has a real connection, and real sessions and frames. It runs no task, and works out what its slots have
done only when it has to speak.
"""

import asyncio
import heapq
import itertools
import json
import math
import random
import secrets
import signal
import time
from functools import lru_cache

import numpy as np

from benchmarks.main_job import task
from benchmarks.main_job.options import TASK
from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.wire.fleet import Do, Happened
from clippool.wire.work import WorkerInfo
from clippool.worker.seated.draw import Draw
from clippool.worker.seated.messages import Ended, Grant
from clippool.worker.seated.uplink import Uplink

_params_in = lru_cache(maxsize=None)(json.loads)


class LightWorker:
    def __init__(self, access, name, zone, slots, slowdown):
        info = WorkerInfo(name, TASK, zone, slots, run_id=secrets.token_hex(8), form="rollout")
        self.link, self.counts = FleetLink(access), np.zeros(task.ROWS * 2, np.int32)
        self._uplink, self._slots, self._slowdown = Uplink(info, random.random()), slots, slowdown
        self._channel = self.link.channel(TASK, self._on_answer, self._on_reset)
        self._waiting, self._ends, self._hurried, self._running = {}, [], set(), 0
        self._ids, self._counts = itertools.count(1), memoryview(self.counts)
        self._timer, self._wake_at = None, math.inf

    def _on_reset(self):
        self._uplink.reset(time.time())
        self._wake()

    def _on_answer(self, answer):
        self._catch_up(now := time.time())
        uplink = self._uplink
        orders, _ = uplink.read(answer, now) or ((), b"")
        for job, rollout, number, seat, _, _, kind, _ in orders:
            if kind == Do.GRANT:
                grant = Grant(next(self._ids), job, rollout, number, 0, 0, None)
                draw = Draw(grant, uplink.briefs[job], TASK, uplink.session, seat)
                uplink.seats[seat] = self._waiting[seat] = draw
            elif (draw := uplink.seats.get(seat)) and kind == Do.HURRY:
                draw.is_hurried = True
                self._hurried.add(draw)
                if draw.end and draw.seconds is None:
                    uplink.note(draw)
            elif draw:
                if not draw.end and self._waiting.pop(seat, None):
                    self._end(draw, Ended(0, now, Happened.DENIED))
                elif not draw.end and kind != Do.RECALL:
                    self._end(draw, Ended(0, now, Happened.STOPPED))
                if kind == Do.FORGET:
                    uplink.forget(seat)
        self._fill(now)
        self._speak(now)

    def _fill(self, at):
        while self._waiting and self._running < self._slots:
            draw = self._waiting.pop(next(iter(self._waiting)))
            params, shard = _params_in(draw.brief.params), draw.grant.rollout // draw.brief.per_shard
            passed, seconds = task.draw(params["job"], shard, params["mean_s"])
            draw.started_at, draw.ends_at = at, at + seconds * self._slowdown
            heapq.heappush(self._ends, (draw.ends_at, draw.grant.id, draw, passed))
            task.count(self._counts, task.STARTS, params, at)
            self._running += 1
            self._uplink.note(draw)

    def _end(self, draw, end):
        draw.end = end
        self._uplink.note(draw)
        if draw.started_at is not None:
            task.count(self._counts, task.ENDS, _params_in(draw.brief.params), end.at)
            self._running -= 1

    def _catch_up(self, now):
        while self._ends and self._ends[0][0] <= now:
            at, _, draw, passed = heapq.heappop(self._ends)
            if not draw.end:
                brief, ended_s = draw.brief, at - _params_in(draw.brief.params)["t0"]
                draw.uri = task.uri_of(
                    brief.id, *divmod(draw.grant.rollout, brief.per_shard), passed, ended_s
                )
                self._end(draw, Ended(0, at, Happened.SCORED, [float(passed)]))
                self._fill(at)

    def _wake(self):
        self._catch_up(now := time.time())
        self._wake_at = None
        self._speak(now)

    def _speak(self, now):
        uplink = self._uplink
        if min(uplink.beat_at, uplink.urgent_at) <= now:
            for frame in uplink.frames(now, self._slots):
                self._channel.send(frame)
        self._hurried = {draw for draw in self._hurried if not draw.end}
        # A hurried draw that waits starts at the next end.
        ends_at = (self._ends[0][0] if one.started_at is None else one.ends_at for one in self._hurried)
        if (wake_at := min(uplink.beat_at, uplink.urgent_at, *ends_at)) != self._wake_at:
            if self._timer:
                self._timer.cancel()
            self._wake_at = wake_at
            self._timer = asyncio.get_running_loop().call_later(wake_at - now + 0.001, self._wake)


async def run(members, slots):
    """Until SIGTERM. `members` has each worker's name, zone and slowdown. Returns their counts, by name."""
    access = Access.of(None, None, None)
    workers = {name: LightWorker(access, name, zone, slots, slowdown) for name, zone, slowdown in members}
    asyncio.get_running_loop().add_signal_handler(
        signal.SIGTERM, lambda: [worker.link.close() for worker in workers.values()]
    )
    await asyncio.gather(*(worker.link.run() for worker in workers.values()))
    return {name: worker.counts.reshape(task.ROWS, 2) for name, worker in workers.items()}
