"""One leader's side of the store: it claims jobs, reads their draws, and saves its changes to them."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from clippool.dispatch.claiming import Claims
from clippool.model.changes import Changes, Loaded, Tokens
from clippool.model.spec import key_of
from clippool.protocol.draws.writer import Batch, Writer
from clippool.protocol.messages import Reconcile, Written
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import Entry
from clippool.reducer.process import Reducer

RESEND_S = 0.025  # a little over a turn, so that what had to wait mostly goes with the next one's changes


class DrawStore:
    """Its callbacks run on the event loop, and never inside one of its own methods.

    A job that `on_lost` names has been dropped, and takes no more changes until it is loaded again.
    """

    def __init__(
        self,
        reducer: Reducer,
        on_saved: Callable[[Tokens, int], None],
        on_lost: Callable[[int, Outcome], None],
    ) -> None:
        self._peers, self._maps, self._now = reducer.peers, reducer.maps, reducer.ports.clock.now
        self._on_saved, self._on_lost, self._failed = on_saved, on_lost, reducer.tasks.failed
        self._claims, self._writer, self._loop = Claims(reducer), Writer(), asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._is_closed = False
        self._answered_at: dict[str, tuple[int, float]] = {}  # by replica, as in `Written`

    async def load(self, entry: Entry) -> Loaded:
        """Fence the job, and read it. Raises `Unavailable`, or `Conflict` if it is no longer open."""
        epoch, reading = await self._claims.claim(entry)
        job = reading.loaded()
        self._writer.add(job.token, key_of(job.id), entry.nonce, epoch, job.generation, reading.metrics)
        return job

    def write(self, changes: Changes) -> None:
        self._writer.write(changes)
        self._send()

    def epoch_of(self, token: int) -> int:
        return self._writer.epoch_of(token)

    def is_clogged(self) -> bool:
        return self._writer.is_clogged()

    def drop(self, token: int) -> None:
        self._writer.drop(token)

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()

    def _send(self) -> None:
        while not self._is_closed and (batch := self._writer.batch(self._maps.current, self._now())):
            # Its own replica works at once, so the others' writes leave first.
            for name in sorted(batch.writes, key=self._peers.name.__eq__):
                write = batch.writes.pop(name)
                write.after = self._answered_at.get(name, write.after)
                self._peers.ask(name, write, partial(self._hear_soon, batch, name))
        if self._timer:
            self._timer.cancel()
        is_owed = not self._is_closed and self._writer.has_unsaved()
        self._timer = self._loop.call_later(RESEND_S, self._guarded, self._send) if is_owed else None

    def _hear_soon(self, batch: Batch, reducer: str, answer: object) -> None:
        self._loop.call_soon(self._guarded, self._on_answer, batch, reducer, answer)

    def _on_answer(self, batch: Batch, reducer: str, answer: object) -> None:
        if self._is_closed:
            return
        outcomes = None
        if isinstance(answer, Written):
            outcomes, self._answered_at[reducer] = answer.outcomes, answer.at
        news = self._writer.on_written(batch, reducer, outcomes, self._now())
        for token, outcome in news.lost:
            self._on_lost(token, outcome)
        for tokens, number in news.saved:
            self._on_saved(tokens, number)
        stuck = defaultdict[str, list[int]](list)
        for key in news.stuck:
            for name in self._maps.current.placement_of(key).reducers:
                stuck[name].append(key)
        self._peers.tell_each((name, Reconcile(keys)) for name, keys in stuck.items())

    def _guarded(self, work: Callable[..., None], *args: object) -> None:
        """The event loop would only log a bug in a callback."""
        try:
            work(*args)
        except Exception as error:
            if not self._failed.done():
                self._failed.set_exception(error)
