"""Makes a verdict follow a worker's token, so that another name does not escape it.

That holds only for a named token that no other worker had used before the verdict. One token often serves a
whole fleet, and a verdict on one of those workers says nothing about the rest.
"""

import asyncio
from contextlib import suppress

from clippool.ledger.credentials import SEVERAL, add_user, merged, read_users
from clippool.model.errors import Forbidden, Unavailable
from clippool.model.fleet import Verdict
from clippool.model.scopes import team_in
from clippool.protocol.timing import SLOW_TICK_S
from clippool.reducer.process import Reducer

LEDGER_WAIT_S = 1.0


class Credentials:
    def __init__(self, reducer: Reducer) -> None:
        self._store, self._rulings, self._tasks = reducer.ports.store, reducer.replica.rulings, reducer.tasks
        self._users: dict[str, str] = {}  # by token: its only worker, or `SEVERAL`
        self._unsaved: set[str] = set()
        self._read_at = b""  # the rulings' digest when the ledger was last read
        self._was_read = asyncio.Event()

    def is_shared(self, token: str) -> bool:
        return not token or self._users.get(token) == SEVERAL

    async def admit(self, token: str, team: str | None, worker: str) -> None:
        """Raises if the token is another worker's, who has a verdict."""
        if self._users.get(token) in (worker, SEVERAL):
            return
        if self._is_stale:
            self._was_read.clear()
            self._tasks.once("credentials", self._keep_up)
            with suppress(TimeoutError):
                async with asyncio.timeout(LEDGER_WAIT_S):
                    await self._was_read.wait()
        known = self._users.get(token)
        if known and known != worker and (verdict := self._verdict_on(known, team)):
            if self._is_stale:  # the ledger may know that a fleet shares it, and a refusal ends the worker
                raise Unavailable(f"this node cannot confirm which workers may use the token {token}")
            raise Forbidden(
                f"the token {token} is that of worker {known}, who is {verdict.kind}, and it serves no other "
                f"name until that is lifted: keep the name {known}, or run `clippool workers clear`"
            )
        # A worker that comes with a verdict must not claim the token of a fleet that has yet to start.
        if known or not self._verdict_on(worker, team):
            self._users[token] = merged(known, worker)
            self._unsaved.add(token)
            # Not at once: the task that woke this call has ended, but counts as running until the next turn.
            asyncio.get_running_loop().call_soon(self._tasks.once, "credentials", self._keep_up)

    @property
    def _is_stale(self) -> bool:
        return bool(self._rulings.verdicts) and self._read_at != self._rulings.digest

    def _verdict_on(self, worker: str, team: str | None) -> Verdict | None:
        verdicts = self._rulings.verdicts
        return next(
            (one for one in verdicts if one.worker == worker and team_in(one.team) in (None, team)), None
        )

    async def _keep_up(self) -> None:
        while self._unsaved or self._is_stale:
            try:
                await self._exchange()
            except Unavailable:
                await asyncio.sleep(SLOW_TICK_S)

    async def _exchange(self) -> None:
        while self._unsaved:
            await add_user(self._store, token := min(self._unsaved), user := self._users[token])
            if self._users[token] == user:
                self._unsaved.remove(token)
        digest = self._rulings.digest
        for token, user in (await read_users(self._store)).items():
            self._users[token] = merged(self._users.get(token), user)
        self._read_at = digest
        self._was_read.set()
