"""Passes workers' frames to their tasks' leaders, and the answers back. `server.fleet` has the sockets.

A frame that comes to an idle gate goes on at once. After that the gate reads its sockets once a turn, until
a turn finds nothing. Each task's frames go in one message, and only a `Hello` is read on the way. But a job's
result waits for the end of its very last draw. So that worker is read at once, and that end goes at once.
"""

import asyncio
import itertools
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.dispatch import relayed, turns
from clippool.dispatch.credentials import Credentials
from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.relayed import Answers, Carried, Frames, Peers, PeersWanted
from clippool.model.errors import ClippoolError, Malformed
from clippool.reducer.ingest import Reporters
from clippool.scheduler.interface import GATE_SHIFT, TURN_S
from clippool.wire.fleet import EVENT, FRAME, Happened, Hello
from clippool.wire.parity import Asker, Piece
from clippool.wire.work import Mailbox

MAX_HELD_FRAMES = 4  # of a worker whose token is being checked. Later ones are dropped
SHED_AT_ONCE, MAX_SHED = 100, 100_000

_HELLO_BYTES, _EVENTS = map([name for name, _ in FRAME.fields].index, ("hello_bytes", "events"))
_EVENT = np.dtype(EVENT.fields)
_decode_hello = msgspec.msgpack.Decoder(Hello).decode


class Stamp(NamedTuple):
    """What a worker's token says of it, as in `WorkerInfo`."""

    team: str | None = None
    token: str = ""
    token_id: str = ""


class Worker(Protocol):
    """The other end of a link."""

    def answer(self, answer: bytes) -> None: ...

    def reset(self) -> None:
        """Its task's leader has moved."""

    def refuse(self, error: ClippoolError) -> None: ...

    def take_peers(self, peers: list[Mailbox]) -> None: ...

    def hang_up(self) -> None: ...

    def read_at_once(self, is_wanted: bool) -> None:
        """Or else once a turn."""


@dataclass(eq=False, slots=True)
class Link:
    number: int
    task: str
    stamp: Stamp
    worker: Worker
    held: list[tuple[bytes, Hello | None]] | None = None  # while its token is being checked
    name: str | None = None  # that the token was last admitted for
    is_heard: bool = False  # a frame of it has been passed on
    run: tuple[str, str | None] | None = None  # its worker's name and `run_id`, as in its last `Hello`
    awaited: frozenset[int] = frozenset()  # seats, as in `Answers`


class Gate:
    def __init__(self, port: SchedulingPort, credentials: Credentials, number: int) -> None:
        """`number` has 32 bits, and is drawn at random in each process."""
        self.sockets = Reporters()
        self._port, self._credentials, self._loop = port, credentials, asyncio.get_running_loop()
        self._places = port.places
        self._numbers = itertools.count(number << GATE_SHIFT)
        self._links: dict[int, Link] = {}
        self._gathered: dict[str, Frames] = {}  # by task
        self._gaps_s: dict[str, float] = {}  # between the turns of each task's leader
        self._shed: set[tuple[str, str | None]] = set()
        self._is_turning = False

    @property
    def has_workers(self) -> bool:
        return bool(self._links)

    @property
    def is_cut_off(self) -> bool:
        return not self._port.places.reducers

    def open(self, task: str, stamp: Stamp, worker: Worker) -> Link:
        link = Link(next(self._numbers), task, stamp, worker)
        self._links[link.number] = link
        return link

    def close(self, link: Link) -> None:
        if self._links.pop(link.number, None) and link.is_heard:
            self._gathered_for(link.task).closed.append(link.number)
        self._gaps_s.pop(link.task, None)

    def shed(self) -> None:
        """Sends a few workers to other gates. One that comes back may know no other, so it then stays."""
        if len(self._shed) > MAX_SHED:
            self._shed.clear()
        runs = ((link.run, link) for link in self._links.values() if link.run and link.run not in self._shed)
        for run, link in list(itertools.islice(runs, SHED_AT_ONCE)):
            self._shed.add(run)
            link.worker.hang_up()

    def take(self, link: Link, frame: bytes) -> None:
        """Raises `Malformed`."""
        if len(frame) < FRAME.size:
            raise Malformed(f"a frame has at least {FRAME.size} bytes")
        hello_bytes = FRAME.struct.unpack_from(frame)[_HELLO_BYTES]
        self._screen(link, frame, _hello_in(link, frame, hello_bytes) if hello_bytes else None)

    def _screen(self, link: Link, frame: bytes, hello: Hello | None) -> None:
        if link.held is not None:
            if len(link.held) < MAX_HELD_FRAMES:
                link.held.append((frame, hello))
        elif hello and hello.worker.name != link.name and not self._credentials.is_shared(link.stamp.token):
            link.held = [(frame, hello)]
            self._port.spawn(self._admit(link, hello.worker.name))
        else:
            self._gather(link, frame, hello)

    async def _admit(self, link: Link, name: str) -> None:
        try:
            await self._credentials.admit(link.stamp.token, link.stamp.team, name)
        except ClippoolError as error:
            link.worker.refuse(error)
            return
        held, link.held, link.name = link.held or [], None, name
        for frame, hello in held:
            self._screen(link, frame, hello)

    def _gathered_for(self, task: str) -> Frames:
        if not self._is_turning:
            self._is_turning = True
            self._loop.call_soon(self._end_turn)
        if not (gathered := self._gathered.get(task)):
            gathered = self._gathered[task] = Frames(task, [], [], {})
        return gathered

    def _gather(self, link: Link, frame: bytes, hello: Hello | None) -> None:
        gathered, link.is_heard = self._gathered_for(link.task), True
        if hello:
            gathered.hellos[len(gathered.links)], link.run = hello, (hello.worker.name, hello.worker.run_id)
        gathered.links.append(link.number)
        gathered.frames.append(frame)
        gathered.size_bytes += len(frame)
        if link.awaited and (ended := link.awaited.intersection(_ended_seats(frame))):
            gathered.ends_a_job, link.awaited = True, link.awaited - ended
            link.worker.read_at_once(bool(link.awaited))
        if gathered.is_full or gathered.ends_a_job:
            self._send(gathered)
            self._gathered[link.task] = Frames(link.task, [], [], {})

    def _turn(self) -> None:
        self.sockets.read()
        if self._gathered:
            self._end_turn()
        else:
            self._is_turning = False
            self.sockets.resume()

    def _end_turn(self) -> None:
        self.sockets.pause()
        gap_s = min((self._gaps_s.get(task, TURN_S) for task in self._gathered), default=TURN_S)
        self._loop.call_later(turns.wait_s(self._port.wall_s(), 0, gap_s), self._turn)
        gathered, self._gathered = self._gathered, {}
        for frames in gathered.values():
            self._send(frames)

    def _send(self, frames: Frames) -> None:
        if frames.links or frames.closed:
            self._tell_leader(frames)

    def _tell_leader(self, message: Frames | PeersWanted | Carried) -> None:
        if leader := self._places.owner_of(message.task):
            self._port.send(leader, relayed.encode(message))

    def on_answers(self, answers: Answers) -> None:
        for number, answer in answers.answers:
            if link := self._links.get(number):
                link.worker.answer(answer)
                self._gaps_s[link.task] = answers.gap_s
        for number, seat in answers.awaited:
            if (link := self._links.get(number)) and seat not in link.awaited:
                link.awaited |= {seat}
                link.worker.read_at_once(True)

    def ask_peers(self, link: Link, asker: Asker) -> None:
        self._tell_leader(PeersWanted(link.task, link.number, asker))

    def carry(self, task: str, stamp: Stamp, key: str, piece: Piece) -> None:
        self._tell_leader(Carried(task, stamp, key, piece))

    def on_peers(self, peers: Peers) -> None:
        if link := self._links.get(peers.link):
            link.worker.take_peers(peers.peers)

    def on_moved(self) -> None:
        before, self._places = self._places, self._port.places
        by_task = defaultdict[str, list[Link]](list)
        for link in self._links.values():
            by_task[link.task].append(link)
        for task, links in by_task.items():
            if self._places.owner_of(task) not in (None, before.owner_of(task)):
                for link in links:
                    link.worker.reset()


def _ended_seats(frame: bytes) -> list[int]:
    count = min(FRAME.struct.unpack_from(frame)[_EVENTS], (len(frame) - FRAME.size) // EVENT.size)
    events = np.frombuffer(frame, _EVENT, count, FRAME.size)
    seats: list[int] = events["seat"][events["kind"] != int(Happened.STARTED)].tolist()
    return seats


def _hello_in(link: Link, frame: bytes, size: int) -> Hello:
    if size > len(frame) - FRAME.size:
        raise Malformed("a frame is shorter than its hello_bytes")
    try:
        hello = _decode_hello(memoryview(frame)[-size:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(f"a worker's hello is not valid: {error}") from None
    if hello.worker.task != link.task:
        raise Malformed(f"a hello for task {hello.worker.task} came on the channel of {link.task}")
    return replace(hello, worker=replace(hello.worker, **link.stamp._asdict()))
