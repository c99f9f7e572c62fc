"""The load's own log of every draw that it started. Each of its processes writes one file."""

import struct
from collections.abc import Iterable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

# How a draw ended: with a score, by a crash or with its machine, or by an order or the end of the run.
SCORED, INTERRUPTED, STOPPED = range(3)

_FIELDS = {
    "job": "I",
    "shard": "I",
    "rollout": "H",
    "machine": "H",
    "life": "H",
    "is_trial": "?",  # it was marked, before it started, as one that never counts
    "number": "B",  # among its rollout's draws, up to 255
    "true_score": "f",  # what a sound worker would have said, had it run to its end
    "score": "f",  # what this worker said, or would have
    "starts_at": "d",
    "ends_at": "d",  # if it scored, when it was due to. So the load's lateness counts as latency
    "seconds": "f",  # its length as reported, which tells it from the rollout's other draws
    "fate": "B",
}
DRAW = np.dtype([(name, f"<{kind}") for name, kind in _FIELDS.items()])
_PACKED = struct.Struct("<" + "".join(_FIELDS.values()))
pack_draw, iter_draws = _PACKED.pack, _PACKED.iter_unpack

Draws = NDArray[np.void]


def read_draws(files: Iterable[Path], first: int = 0, step: int = 1) -> dict[int, Draws]:
    """By job, for every `step`th job from `first`."""
    own = [np.empty(0, DRAW)]
    for file in files:
        if file.stat().st_size:
            logged = np.memmap(file, DRAW, "r")
            own.append(logged[logged["job"] % step == first])
    return by_job(np.concatenate(own))


def joined(parts: list[Draws]) -> Draws:
    """`np.concatenate` would compare the fields of every part."""
    return np.frombuffer(bytearray().join(part.tobytes() for part in parts), DRAW)


def by_job(draws: Draws) -> dict[int, Draws]:
    draws = draws.take(np.argsort(draws["job"], kind="stable"))
    jobs, starts = np.unique(draws["job"], return_index=True)
    return dict(zip(jobs.tolist(), np.split(draws, starts)[1:], strict=True))
