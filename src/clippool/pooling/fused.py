"""`@fused` makes a function of small arrays quicker, with the same bits in its result.

On 2,000 reports, a numpy call spends more on setting up than on arithmetic. So `recording.py` notes the calls
that the function makes, and the way that each of its branches goes. `_replay.c` repeats those calls on later
arguments, with loops of its own and few objects. If a branch goes a way that no recording has, the replay
ends and the function itself runs. The client has no C, so there it always does.

A fused function, with all that it calls, must keep these rules:

- It can be stopped at any branch and run again. It may set an attribute, but not add to a list it was given.
- Its result depends only on its arguments and on constants.
- It uses `is` only with None, and else `operator.is_`, which can be recorded.
- It does not change a list or a dict of its own after passing it on.
"""

from collections import defaultdict
from collections.abc import Callable
from contextvars import ContextVar
from functools import cache, wraps
from typing import Any, TypeVar, cast

import numpy as np

try:
    from clippool.pooling import _replay
    from clippool.pooling.recording import record
except ImportError:
    _replay = None  # type: ignore[assignment]

# A miss is a call that no recording fits. It takes about ten replays to repay a recording.
MISSES_A_RECORDING, MAX_RECORDINGS = 10, 48
MAX_MISSES = 4096  # by then the jobs have changed, so it starts again

F = TypeVar("F", bound=Callable[..., Any])
is_rehearsal = ContextVar("is_rehearsal", default=False)  # while it is set, every miss is recorded


def fused(function: F) -> F:
    if not _replay:
        return function
    paths, misses = defaultdict[int, Any](_replay.Paths), 0  # by the number of arguments

    @wraps(function)
    def run(*arguments: Any, **named: Any) -> Any:
        nonlocal misses
        if named or not _replay:
            return function(*arguments, **named)
        if (found := paths[len(arguments)].replay(arguments)) is not NotImplemented:
            return found
        if (misses := misses + 1) >= MAX_MISSES:
            paths.clear()
            misses = 1
        is_due = not misses % MISSES_A_RECORDING and misses <= MAX_RECORDINGS * MISSES_A_RECORDING
        if not ((is_due or is_rehearsal.get()) and is_exact()):
            return function(*arguments)
        found, steps = record(function, arguments)
        paths[len(arguments)].add(steps)
        return found

    return cast(F, run)


def _samples(x: Any, starts: Any) -> list[Any]:
    zeros = -0.0 * x
    sums = [(np.add.reduce(own), np.add.reduceat(own, starts)) for own in (x, zeros)]
    return [*sums[0], *sums[1], np.maximum(0.0, zeros), np.minimum(zeros, 0.0), x * x + x]


@cache
def is_exact() -> bool:
    """Whether this numpy, on this processor, orders its sums and signs its zeros as `_passes.h` does."""
    paths, arguments = _replay.Paths(), (1 / np.arange(1, 8192), np.array([0, 1, 4, 20, 147, 500, 2001]))
    expected, steps = record(_samples, arguments)
    paths.add(steps)
    return all(a.tobytes() == b.tobytes() for a, b in zip(paths.replay(arguments), expected, strict=True))
