"""Carries letters between the parts of schedulers, and gives those parts their share of the event loop.

The work is done in *turns*. A turn delivers letters for a few milliseconds at most, so that votes and closes
get in between, and then sends one frame to each reducer that has letters waiting. A frame costs more than the
letters in it, so the pause after a turn grows with the rate of frames.

A busy reducer's letters can wait for tenths of a second. So the *urgent* ones, which a result may be waiting
for, have a queue of their own. The two queues take turns, and each keeps its order.
"""

import asyncio
import logging
import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence

import msgspec

from clippool.dispatch.places import MAX_CACHED
from clippool.dispatch.port import SchedulingPort
from clippool.model.spec import key_of
from clippool.reducer import contained
from clippool.scheduler.letters import CALL_S, SKIPPED_S, Grant, Letter, Told, Want

TURN_S = 0.003
MIN_PAUSE_S, MAX_PAUSE_S = 0.002, 0.01
BUSY_FRAMES, FRAMES_KEPT_S = 600, 0.5  # the pause is longest at so many frames a second, on recent average
STALE_S = CALL_S / 4

_encode = msgspec.msgpack.Encoder(enc_hook=lambda scalar: scalar.item()).encode  # the hook is for numpy's
_decode = msgspec.msgpack.Decoder(list[tuple[str, Letter]]).decode

_Arrival = tuple[str, str, Letter, float]  # the sender, the task, the letter, and when it came

logger = logging.getLogger(__name__)


class PostOffice:
    def __init__(
        self,
        port: SchedulingPort,
        deliver: Callable[[str, str, Letter, float], None],
        act: Callable[[float], None],
        is_urgent: Callable[[str, Letter], bool],
    ) -> None:
        """`deliver` gets the sender, the task, a letter and the time. `act` follows the deliveries."""
        self._port, self._deliver, self._act, self._is_urgent = port, deliver, act, is_urgent
        self._loop = asyncio.get_running_loop()
        self._usual, self._urgent = deque[_Arrival](), deque[_Arrival]()
        self._last = self._usual  # the queue of the latest delivery
        self._outbox = defaultdict[str, list[tuple[str, Letter]]](list)
        self._is_due, self._turn_at = False, port.now()
        self._frames, self._sent_at = 0.0, port.now()

    def send(self, reducer: str | None, task: str, letter: Letter) -> None:
        if reducer == self._port.name:
            self._queue(reducer, task, letter, self._port.now())
        elif reducer:
            self._outbox[reducer].append((task, letter))
        if not self._is_due:
            self.wake()

    def receive(self, sender: str, frame: bytes) -> None:
        try:
            now, received = self._port.now(), _decode(frame)
        except msgspec.DecodeError as error:
            logger.warning("ignored the letters of %s, which may run a later release: %s", sender, error)
            return
        for task, letter in received:
            self._queue(sender, task, letter, now)
        self.wake()

    def _queue(self, sender: str, task: str, letter: Letter, now: float) -> None:
        (self._urgent if self._is_urgent(task, letter) else self._usual).append((sender, task, letter, now))

    def lag_s(self) -> float:
        now = self._port.now()
        return now - min(
            self._usual[0][3] if self._usual else now, self._urgent[0][3] if self._urgent else now
        )

    def put_back(self, sender: str, task: str, letter: Letter) -> None:
        self._queue(sender, task, letter, self._port.now())
        self.wake()

    def wake(self) -> None:
        """Have a turn soon."""
        if not self._is_due:
            self._is_due = True
            if (wait_s := self._turn_at - self._port.now()) > 0:
                self._loop.call_later(wait_s, self._port.soon, self._take_turn)
            else:
                self._port.soon(self._take_turn)

    def _take_turn(self) -> None:
        try:
            self._turn()
        except Exception as error:
            self._port.spawn(_note(error))
            self._is_due, self._turn_at = False, self._port.now() + MAX_PAUSE_S
            self.wake()

    def _turn(self) -> None:
        usual, urgent, clock = self._usual, self._urgent, self._port.now
        ends_at = (now := clock()) + TURN_S
        while True:
            while (usual or urgent) and now < ends_at:
                self._last = (usual or urgent) if self._last is urgent else (urgent or usual)
                sender, task, letter, came_at = self._last.popleft()
                if now - came_at < STALE_S or _is_worth_delivering(letter, now - came_at):
                    self._deliver(sender, task, letter, now)
                now = clock()
            self._act(now)
            if not (has_more := bool(usual or urgent)) or (now := clock()) >= ends_at:
                break
        self._frames = self._frames * math.exp((self._sent_at - now) / FRAMES_KEPT_S) + len(self._outbox)
        self._sent_at, pause_s = now, MAX_PAUSE_S * min(self._frames / FRAMES_KEPT_S / BUSY_FRAMES, 1) ** 2
        while self._outbox:
            reducer, sent = self._outbox.popitem()
            self._port.send(reducer, _encode(sent))
        self._is_due, self._turn_at = False, now if has_more or pause_s < MIN_PAUSE_S else now + pause_s
        if has_more:
            self.wake()


def _is_worth_delivering(letter: Letter, waited_s: float) -> bool:
    """A reducer that is far behind starts no new work, and skips the calls that have been given up."""
    if isinstance(letter, Grant):
        letter.slots = 0
    return waited_s < SKIPPED_S or not isinstance(letter, Told | Want)


async def _note(error: Exception) -> None:
    """It costs a letter or a frame, and any of those may be lost."""
    contained.note("a turn of the schedulers", error)


class TaskPost:
    """The `Post` of one task's parts on this reducer."""

    def __init__(self, task: str, port: SchedulingPort, office: PostOffice) -> None:
        self.name, self._task, self._port, self._office = port.name, task, port, office
        self._places = port.places
        self._hosts: dict[str, str | None] = {}  # in those places

    def reducers(self) -> Sequence[str]:
        return self._port.places.hosts_of(self._task)

    def matcher(self) -> str | None:
        return self._port.places.owner_of(self._task)

    def host_of(self, job: str) -> str | None:
        if self._places is not self._port.places or len(self._hosts) > 10 * MAX_CACHED:
            self._places, self._hosts = self._port.places, {}
        if not (host := self._hosts.get(job)):
            host = self._hosts[job] = self._places.host_of(self._task, key_of(job))
        return host

    def keeper_of(self, limit: str) -> str | None:
        return self._port.places.keeper_of(limit)

    def send(self, reducer: str | None, letter: Letter) -> None:
        self._office.send(reducer, self._task, letter)

    def known_format(self) -> int:
        return own.known_format if (own := self._port.places.map) else 0

    def lag_s(self) -> float:
        return self._office.lag_s()
