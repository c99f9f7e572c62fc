"""A request that names many jobs goes to the replicas in parts, since they look each job up in one step."""

from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.report import Refusal, packed
from clippool.model.rows import report_dtype
from clippool.protocol.reports.names import distinct

MAX_JOBS = 1000
MAX_PARTS = limits.MAX_BATCH_REPORTS // MAX_JOBS
MAX_KINDS = 64  # of one request on their way at once: each is a batch, however few its reports
NEVER_WIDE_BYTES = MAX_JOBS * packed().size

Done = Callable[[list[Refusal], list[int]], None]  # gets the `refused` and `conflicting` of a `Receipt`


def is_wide(rows: bytes, metrics: int) -> bool:
    return len(distinct(np.frombuffer(rows, report_dtype(metrics))["job"])) > MAX_JOBS


def parts_of(rows: bytes, metrics: int, done: Done) -> list[tuple[bytes, Done]]:
    """`done` is called once every part's own callback has been."""
    size = packed(metrics).size
    starts, answers = range(0, len(rows) // size, MAX_JOBS), dict[int, tuple[list[Refusal], list[int]]]()

    def on_part(start: int, refused: list[Refusal], conflicting: list[int]) -> None:
        moved = [replace(one, index=start + one.index) for one in refused]
        answers[start] = moved, [start + index for index in conflicting]
        if len(answers) == len(starts):
            done(
                [one for at in starts for one in answers[at][0]],
                [index for at in starts for index in answers[at][1]],
            )

    return [(rows[at * size : (at + MAX_JOBS) * size], partial(on_part, at)) for at in starts]
