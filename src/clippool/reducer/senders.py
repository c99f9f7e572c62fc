"""The clients that send reports to this reducer, and whether they hold any more for a closing job.

A reducer can vouch only for clients that are connected and can be asked. So it has doubts for a while after
any other kind has reported, after a new one has come, since more may follow, and after one has left.
"""

import asyncio
from collections.abc import Callable

from clippool.protocol.job.closing import DRAIN_QUIET_S
from clippool.reducer.ingest import Ingest
from clippool.reducer.tasks import resolve, within
from clippool.wire.stream import MARK_BYTES, Check, encode

MIN_DOUBT_S = 2.0
RECONNECT_S = 0.5  # by then, a sender that left is at another reducer, or its parent sends for it
STEADY_SHARE = 0.5  # of a job's age. A fleet that starts with its job has connected by then
READ_EVERY_S = 0.002  # while a check is open. Waking for each answer would cost more

Send = Callable[[bytes], None]  # a frame, to one client
Asked = list[tuple[int, "asyncio.Future[bool]"]]  # jobs' keys, each with whoever waits for its check


class Senders:
    """One check is open at a time. The jobs that close meanwhile share the next."""

    def __init__(self, ingest: Ingest, now: Callable[[], float]) -> None:
        self._ingest, self._now, self._loop = ingest, now, asyncio.get_running_loop()
        self._askable: dict[Send, None] = {}
        self._mute: set[Send] = set()  # SDKs from before 0.11
        self._owing: set[Send] = set()
        self._open: Asked = []
        self._next: Asked = []
        self._timer: asyncio.TimerHandle | None = None
        self._joined_at = self._left_at = self._unaskable_at = self._asked_at = now()

    def __len__(self) -> int:
        return len(self._askable)

    def join(self, sender: Send, *, is_new: bool = True) -> None:
        """One that is not new has no reporter yet, or has moved from a reducer that asks or misses it."""
        self._askable[sender] = None
        if is_new:
            self._joined_at = self._now()

    def join_mute(self, sender: Send) -> None:
        self._mute.add(sender)

    def leave(self, sender: Send) -> None:
        if sender in self._mute:
            self._mute.remove(sender)
            self.note_unaskable()
        if sender in self._askable:
            del self._askable[sender]
            self._left_at = self._now()
            self.on_clear(sender)

    def note_unaskable(self) -> None:
        """Reports have come from a sender that cannot be asked, as over plain HTTP."""
        self._unaskable_at = self._now()

    def _is_steady(self, age_s: float) -> bool:
        now = self._now()
        return (
            not self._mute
            and now - self._left_at > RECONNECT_S
            and now - self._joined_at > max(MIN_DOUBT_S, STEADY_SHARE * age_s)
            and now - self._unaskable_at > max(MIN_DOUBT_S, age_s)
        )

    async def hold_nothing(self, key: int, age_s: float) -> bool:
        """Whether every sender soon confirms that it has no unsaved report for this job."""
        if not self._is_steady(age_s) or (self._owing and self._now() - self._asked_at > DRAIN_QUIET_S):
            return False
        self._next.append((key, confirmed := self._loop.create_future()))
        self._ask_next()
        return bool(await within(DRAIN_QUIET_S, confirmed)) and self._is_steady(age_s)

    def on_clear(self, sender: Send) -> None:
        self._owing.discard(sender)
        if not self._owing:
            self._ask_next()

    def _ask_next(self) -> None:
        while not self._owing and (self._open or self._next):
            if self._timer:
                self._timer.cancel()
            for _, confirmed in self._open:
                resolve(confirmed, True)
            self._open, self._next = [one for one in self._next if not one[1].done()], []
            if self._open and self._askable:
                marks = [key.to_bytes(8, "little")[:MARK_BYTES] for key, _ in self._open]
                self._owing, self._asked_at, frame = set(self._askable), self._now(), encode(Check(marks))
                self._timer = self._loop.call_later(READ_EVERY_S, self._hurry, marks)
                for send in list(self._askable):
                    send(frame)

    def _hurry(self, marks: list[bytes]) -> None:
        """Neither the answers nor the reports that they wait for should wait for a round."""
        if self._now() - self._asked_at < DRAIN_QUIET_S:
            self._timer = self._loop.call_later(READ_EVERY_S, self._hurry, marks)
            self._ingest.hurry(marks)
