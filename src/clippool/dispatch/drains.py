"""Keeps this reducer's list of drained workers current.

It is read before the reducer may lead a task, both at its start and when it is back from being cut off.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from clippool.ledger.drains import change_drained, read_drained
from clippool.model.errors import Unavailable
from clippool.model.presence import Presence
from clippool.protocol.timing import RETRY_S, TICK_S
from clippool.reducer.process import Reducer

FOLLOW_EVERY_S = 5.0  # for a reducer that was not told of a change


class Drains:
    def __init__(self, reducer: Reducer, on_change: Callable[[], None]) -> None:
        self.names = frozenset[str]()
        self._reducer, self._store, self._on_change = reducer, reducer.ports.store, on_change
        self._asked = self._answered = 0
        reducer.before_voting.append(self._start)
        reducer.peers.handle_extension("drained", self._on_told)

    async def _start(self) -> None:
        await self.catch_up()
        self._reducer.tasks.every(FOLLOW_EVERY_S, self._follow)

    async def catch_up(self) -> None:
        """Returns once a read that began after this call has been answered."""
        asked = self._asked
        while self._answered <= asked:
            try:
                await self._read()
            except Unavailable:
                await asyncio.sleep(10 * RETRY_S)

    async def _follow(self) -> None:
        """A scan is cheap but may be stale, so it only says whether to read."""
        if await read_drained(self._store, is_fresh=False) != self.names:
            await self._read()

    async def _read(self) -> None:
        number = self._asked = self._asked + 1
        names = await read_drained(self._store, is_fresh=True)
        if number > self._answered:
            self._answered, before, self.names = number, self.names, names
            if names != before:
                self._on_change()

    async def _on_told(self, _body: bytes) -> bytes:
        await self._read()
        return b""

    async def change(self, name: str, is_drained: bool, nonce: str, presence: Presence) -> None:
        """Returns once every reducer that answers has it. The others are told as soon as they are back."""
        peers, tasks = self._reducer.peers, self._reducer.tasks
        await change_drained(self._store, name, is_drained, nonce, presence)

        async def tell(reducer: str) -> None:
            if not await self._tell(reducer):
                tasks.spawn(self._tell_again(reducer))

        await asyncio.gather(*map(tell, peers.everyone))

    async def _tell(self, reducer: str) -> bool:
        if not (peers := self._reducer.peers).is_lost(reducer):
            with suppress(Unavailable):
                await peers.call_extension(reducer, "drained", b"")
                return True
        return False

    async def _tell_again(self, reducer: str) -> None:
        """Until it would have read the change by itself."""
        until = (now := self._reducer.ports.clock.now)() + FOLLOW_EVERY_S
        while now() < until and not await self._tell(reducer):
            await asyncio.sleep(TICK_S)
