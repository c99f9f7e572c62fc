"""`clippool simulate`, with one part of the batching taken away or replaced (journal/271).

python experiments/batching.py sleeping-loop simulate staggered --reducers 1 --close expect

`sleeping-loop` is the design that lost: the whole event loop sleeps between looks at its sockets, where now
only reporters' sockets wait. It saves about as many wake-ups, and delays every hop of a submit or a close.
The others are `no-poller`, `no-relay`, `no-posts`, and a round's seconds, such as 0.04.
"""

import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path

SLEEP_S, TURNS_PER_SLEEP = 0.004, 2


def sleep_between_turns(ingest):
    loop, woke_at = asyncio.get_running_loop(), time.monotonic()

    def turn(turns_left):
        nonlocal woke_at
        if not ingest._linger.is_in_rounds:
            loop.call_later(0.01, turn, TURNS_PER_SLEEP)
            return
        if not turns_left:
            time.sleep(max(min(woke_at + SLEEP_S - time.monotonic(), SLEEP_S - time.time() % SLEEP_S), 0))
            woke_at, turns_left = time.monotonic(), TURNS_PER_SLEEP
        loop.call_soon(turn, turns_left - 1)

    turn(TURNS_PER_SLEEP)


def change_reducer(variant):
    from clippool.reducer import ingest, relay
    from clippool.server import opening, polling

    if variant in ("no-poller", "sleeping-loop"):
        polling.Poller.add = polling.Poller.pause = polling.Poller.read = lambda *_: None
    if variant == "sleeping-loop":
        init = ingest.Ingest.__init__
        ingest.Ingest.__init__ = lambda self, *args: init(self, *args) or sleep_between_turns(self)
    elif variant == "no-relay":
        relay.Relays.routes = lambda *_: None
    elif variant == "no-posts":
        opening.plain_head = lambda _: None
    elif variant != "no-poller":
        ingest.round_s = lambda _: float(variant)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(
            "import sys\nif 'clippool.server' in sys.orig_argv:\n"
            f"    import batching\n    batching.change_reducer({sys.argv[1]!r})\n"
        )
        os.environ["PYTHONPATH"] = os.pathsep.join([folder, str(Path(__file__).resolve().parent)])
        command = [sys.executable, "-m", "clippool", *sys.argv[2:]]
        sys.exit(os.spawnv(os.P_WAIT, sys.executable, command))
