"""The ports of a reducer, as unreliable as their contracts allow. A dead process's calls do nothing."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from typing import get_args

import msgspec

from clippool.ledger.store import Stored
from clippool.model.errors import Unavailable
from clippool.protocol.messages import Checkpoint, Sent
from clippool.reducer.tasks import resolve
from clippool.storage.log_end import LogWitness
from tests.seeded.archive import ArchiveDisk

LEDGER_TIMEOUT_S = 1.0
MAX_LATE_S = 3.0
LONG_CALLS = "Extension", "Recover", "Donation"

_KINDS = {kind.__struct_config__.tag: kind.__name__ for kind in get_args(Sent)}
_decode_outside = msgspec.msgpack.Decoder(tuple[int, int, list[msgspec.Raw]]).decode


def kind_of(frame):
    """The name of its message's class."""
    return _KINDS[msgspec.msgpack.decode(_decode_outside(frame)[2][0])]


@dataclass
class Weather:
    """How often things go wrong in the background. The defaults are calm."""

    lost: float = 0
    repeated: float = 0
    late: float = 0
    spares_heartbeats: bool = False  # so that replicas differ while everyone seems well
    # Gaps must outlive the gossip that would fill them, or a mistake in catching up stays hidden.
    muted: tuple[str, ...] = ()  # kinds of message that are nearly always lost
    held: tuple[str, ...] = ()  # kinds of message that often take long
    laggard: str = "-"  # a machine that misses most reports, draws and proposals
    ledger_failures: float = 0
    stale_scans: float = 0
    latency_s: float = 0.001
    write_s: float = 0.002

    def delay_s(self, random, usual_s):
        if random.random() < self.late:
            return MAX_LATE_S * random.random() ** 3
        return usual_s * 2 * random.random()


class Clock:
    def __init__(self, process):
        self.now, self._process = process.loop.time, process

    def busy_s(self):
        return self._process.loop.busy_s

    def wall_ns(self):
        return int((1.8e9 + self._process.world.scheduler.now + self._process.machine.skew_s) * 1e9)


class Network:
    def __init__(self, process):
        self._process, self._world = process, process.world
        self.on_frame = self.on_lost = None

    def listen(self, on_frame, on_lost):
        self.on_frame, self.on_lost = on_frame, on_lost

    def set_nodes(self, nodes):
        pass

    def flush(self):
        pass

    def arriving_bytes(self, reducer):
        return 0

    def send(self, reducer, frame):
        world, weather, random = self._world, self._world.weather, self._world.random
        if not self._process.loop.alive or (reducer not in world.processes and random.random() < 0.5):
            return False
        if (kind := kind_of(frame)) != "Heartbeat":
            world.trace_frame(self._process.name, reducer, frame)
            world.on_activity(self._process, kind)
        elif weather.spares_heartbeats:
            world.scheduler.after(weather.latency_s, self._deliver, reducer, frame, kind)
            return True
        is_muted = kind in weather.muted or (
            kind in ("Append", "Write", "Accept") and reducer.startswith(weather.laggard)
        )
        if random.random() < (0.95 if is_muted else weather.lost):
            self._lose(reducer, kind)
            return True
        held_s = random.choice((0, 0.2, 0.6)) if kind in weather.held else 0
        for _ in range(1 + (random.random() < weather.repeated)):
            delay_s = held_s + weather.delay_s(random, weather.latency_s)
            world.scheduler.after(delay_s, self._deliver, reducer, frame, kind)
        return True

    def _deliver(self, reducer, frame, kind):
        receiver = self._world.process_at(reducer)
        if receiver and receiver.network.on_frame and self._world.reaches(self._process, receiver):
            arguments = self._process.name, frame, kind
            receiver.loop.run_now(asyncio.Handle(receiver.network._receive, arguments, receiver.loop))
        else:
            self._lose(reducer, kind)

    def _receive(self, sender, frame, kind):
        if kind != "Heartbeat":
            self._process.loop.spend(len(frame) * self._world.costs.frame_s_per_byte)
        self.on_frame(sender, memoryview(frame))

    def _lose(self, reducer, kind):
        """Both ends mostly hear of the broken connection, or schedules would be spent on long time-outs."""
        if kind in LONG_CALLS and self._world.random.random() < 0.97:
            self._world.tell_lost(self._process.name, reducer, 0.1)
            self._world.tell_lost(reducer, self._process.name, 0.1)


@dataclass
class Disk:
    """What one reducer has durably stored."""

    segments: dict = field(default_factory=dict)  # each a list of blocks, each a list of records
    damaged: set = field(default_factory=set)  # segments with a bad block that was not the log's last
    archive: ArchiveDisk = field(default_factory=ArchiveDisk)

    @property
    def end(self):
        """The last segment, and how many blocks it has."""
        return max(
            ((number, len(blocks)) for number, blocks in self.segments.items() if blocks), default=(0, 0)
        )

    def snapshot(self):
        segments = {number: list(blocks) for number, blocks in self.segments.items()}
        return Disk(segments, set(self.damaged), self.archive.copy())


class OffDiskNote:
    _note = b""

    def read(self):
        return self._note

    def write(self, note):
        self._note = note


class Log:
    """One block is written at a time. The one in flight at a crash lands whole or not at all."""

    def __init__(self, process, disk):
        self._process, self._world, self._disk = process, process.world, disk
        self.segment = max(disk.segments, default=0) + 1
        self.oldest_segment = min(disk.segments, default=1)
        self.backlog_bytes = 0
        self.problem, self.knows_its_end = None, True
        self._is_ending = False
        note = process.machine.witnesses.setdefault(process.name, OffDiskNote())
        self._witness = LogWitness(note, process.machine.supervision_id)
        self.witnessed_id = self._witness.witnessed_id(*disk.end)
        self._records, self._callbacks, self._in_flight = [], [], None

    def replay(self):
        segments = self._disk.segments
        records = [record for number in sorted(segments) for block in segments[number] for record in block]
        return records, not self._disk.damaged

    def append(self, record):
        if not self._records and self._in_flight is None:
            self._process.loop.call_soon(self.flush)
        self._records.append(record)
        self.backlog_bytes += len(record)

    def when_durable(self, callback):
        if self._records:
            self._callbacks.append(callback)
        elif self._in_flight is not None:
            self._in_flight.append(callback)
        else:
            callback()

    def flush(self):
        if self._records and self._in_flight is None:
            block, self._in_flight = self._records, self._callbacks
            self._records, self._callbacks = [], []
            # A job's records stand for larger ones. A checkpoint already has its real size.
            size = sum(len(record) for record in block if record[1] != Checkpoint.__struct_config__.tag)
            size_s = size * self._world.costs.log_s_per_byte
            self._process.loop.call_later(self._process.write_s() + size_s, self._write, block)

    def _write(self, block):
        self.problem = "room on its disk" if self._process.machine.troubles["full"] else None
        if self.problem:
            self._process.loop.call_later(0.5, self._write, block)
            return
        if self.segment in self._disk.segments and (
            self._world.random.random() < self._world.segment_turnover or self._is_ending
        ):
            self.segment += 1
        self._is_ending = False
        self._disk.segments.setdefault(self.segment, []).append(block)
        self._process.loop.call_later(self._process.write_s(), self._committed, block)

    def _committed(self, block):
        self._witness.write(*self._disk.end)
        callbacks, self._in_flight = self._in_flight, None
        self.backlog_bytes -= sum(map(len, block))
        self.flush()
        for callback in callbacks:
            callback()

    def start_afresh(self):
        self._is_ending = True

    def drop_before(self, segment):
        if self._process.loop.alive:
            for old in range(self.oldest_segment, segment):
                self._disk.segments.pop(old, None)
                self._disk.damaged.discard(old)
            self.oldest_segment = max(segment, self.oldest_segment)

    def free_bytes(self):
        return 0 if self._process.machine.troubles["full"] else 2**40


class Ledger:
    """The one true state of the store, with its history for stale scans."""

    def __init__(self, scheduler):
        self.versions = [(0.0, {})]  # by revision: when it was written, and every key
        self.on_write = lambda: None
        self._scheduler = scheduler

    @property
    def revision(self):
        return len(self.versions) - 1

    def read(self, keys):
        return [self.versions[-1][1].get(key) for key in keys]

    def commit(self, txn):
        state = self.versions[-1][1]
        if all((state[key].revision if key in state else 0) == at for key, at in txn.guards.items()):
            state = {key: stored for key, stored in state.items() if key not in txn.deletes}
            state.update({key: Stored(key, value, self.revision + 1) for key, value in txn.puts.items()})
            self.versions.append((self._scheduler.now, state))
            self.on_write()
        return self.read(txn.guards)

    def scan(self, start, end, stale_s, least_revision):
        revision = self.revision
        while revision > least_revision and self.versions[revision][0] > self._scheduler.now - stale_s:
            revision -= 1
        return sorted(stored for key, stored in self.versions[revision][1].items() if start <= key < end)


class Store:
    """A scan lags behind this process's own calls only once a failure has moved it to another member."""

    def __init__(self, process):
        self._process, self._world, self._ledger = process, process.world, process.world.ledger
        self._seen_revision = 0

    async def commit(self, txn):
        self._world.on_activity(self._process, "commit")
        return await self._call(lambda: self._ledger.commit(txn), is_fresh=True)

    async def read(self, keys):
        return await self._call(lambda: self._ledger.read(keys), is_fresh=True)

    async def scan(self, start, end, *, limit=0, keys_only=False):
        [found] = await self.scan_together([(start, end, limit or None)])
        return [stored._replace(value=b"") if keys_only else stored for stored in found]

    async def scan_together(self, spans):
        random, scan = self._world.random, self._ledger.scan
        stale_s = random.random() if random.random() < self._world.weather.stale_scans else 0
        return await self._call(
            lambda: [scan(start, end, stale_s, self._seen_revision)[:limit] for start, end, limit in spans]
        )

    async def glimpse(self, key):
        with suppress(Unavailable):
            return await self.scan(key, key + b"\0")
        return []

    async def size_bytes(self):
        return await self._call(lambda: 0)

    def likely_leader(self):
        return "n0"

    async def _call(self, operation, is_fresh=False):
        world, weather, random, loop = (
            self._world,
            self._world.weather,
            self._world.random,
            self._process.loop,
        )
        answer = loop.create_future()

        def apply(answers):
            outcome = operation()
            if answers:
                loop.call_later(weather.delay_s(random, weather.latency_s), resolve, answer, (outcome,))
                self._seen_revision = self._ledger.revision if is_fresh else self._seen_revision

        if self._process.machine.troubles["no ledger"] or random.random() < weather.ledger_failures:
            loop.call_later(random.choice((0.01, LEDGER_TIMEOUT_S)), resolve, answer)
            if random.random() < 0.5:
                world.scheduler.after(MAX_LATE_S * random.random() ** 2, apply, False)
        else:
            world.scheduler.after(weather.delay_s(random, weather.latency_s), apply, True)
            if random.random() < weather.repeated:
                world.scheduler.after(weather.delay_s(random, weather.latency_s), apply, False)
        if not (outcome := await answer):
            self._seen_revision = 0
            raise Unavailable("the ledger did not answer")
        return outcome[0]
