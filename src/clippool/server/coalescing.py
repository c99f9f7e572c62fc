"""Under a trickle of small messages, the event loop looks at its sockets in rounds, and sleeps between them.

Waking for each message costs more than handling it, for the sender too. A network card's interrupt coalescing
does the same. A loop that is busy anyway never sleeps here.
"""

import asyncio
import time

ROUND_S = 0.004
TURNS_PER_ROUND = 2  # so that what a message sets off is sent before the next sleep


class Coalescer:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._until = self._woke_at = 0.0
        self._is_on = False

    def keep_on(self, lasts_s: float) -> None:
        self._until = time.monotonic() + lasts_s
        if not self._is_on:
            self._is_on, self._woke_at = True, time.monotonic()
            self._loop.call_soon(self._turn, TURNS_PER_ROUND)

    def _turn(self, turns_left: int) -> None:
        if not turns_left:
            now = time.monotonic()
            if now > self._until:
                self._is_on = False
                return
            if now < self._woke_at + ROUND_S:
                time.sleep(min(self._woke_at + ROUND_S - now, ROUND_S - time.time() % ROUND_S + 0.0002))
            self._woke_at, turns_left = time.monotonic(), TURNS_PER_ROUND
        self._loop.call_soon(self._turn, turns_left - 1)
