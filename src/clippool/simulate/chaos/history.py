"""All that clients sent and got. Each process appends to its own file, so a killed one loses nothing.

Times are `time.monotonic()`. An event's interval covers the SDK's own retries.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.report import CountedReport, Refusal
from clippool.model.rows import REPORT
from clippool.model.spec import key_of
from clippool.wire.frames import LENGTH, with_length

Verb = Literal["submit", "read", "close", "cancel", "reports"]
NO_ANSWER = 0

ANSWERS = ("saved", "closed", "unknown_job", "invalid", "not_assigned")
SAVED, CLOSED, UNKNOWN_JOB = range(3)

# `start` is no later than the report's sending, and `end` no earlier than its answer.
NOTED = np.dtype([*REPORT.descr, ("worker", "<u8"), ("start", "<f8"), ("end", "<f8"), ("answer", "<i8")])
Noted = NDArray[np.void]


class Called(msgspec.Struct, array_like=True, tag=1, gc=False):
    """For `reports`, the body is only its digest."""

    verb: Verb
    job: str
    via: str
    start: float
    end: float
    status: int
    body: bytes
    request: bytes = b""


class Sent(msgspec.Struct, array_like=True, tag=2, gc=False):
    worker: str
    start: float
    rows: bytes


class Answered(msgspec.Struct, array_like=True, tag=3, gc=False):
    worker: str
    start: float
    end: float
    rows: bytes
    refused: list[Refusal]


Event = Called | Sent | Answered


class Recorder:
    def __init__(self, folder: Path) -> None:
        self._file = os.open(folder / f"{os.getpid()}.events", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(self, event: Event) -> None:
        frame = msgspec.msgpack.encode(event)
        os.write(self._file, with_length(frame))


def events_in(folder: Path) -> Iterator[Event]:
    decode = msgspec.msgpack.Decoder(Event).decode
    for path in folder.glob("*.events"):
        data, at = memoryview(path.read_bytes()), 0
        while at + LENGTH.size <= len(data):
            start, at = at + LENGTH.size, at + LENGTH.size + LENGTH.unpack_from(data, at)[0]
            if at <= len(data):  # a kill may cut the last one short
                yield decode(data[start:at])


@dataclass
class Story:
    """One job's part of a history. `reports` is what the service says it counted, once all is calm again."""

    job: str
    calls: list[Called]
    sent: Noted
    answered: Noted
    reports: list[CountedReport] | None = None


def stories_of(events: Iterable[Event]) -> list[Story]:
    calls: dict[str, list[Called]] = defaultdict(list)
    sent: list[Sent] = []
    answered: list[Answered] = []
    for event in events:
        if isinstance(event, Called):
            calls[event.job].append(event)
        elif isinstance(event, Sent):
            sent.append(event)
        else:
            answered.append(event)
    keys = np.array([key_of(job) for job in calls], np.uint64)
    tables = zip(_by_job(_table(sent), keys), _by_job(_table(answered), keys), strict=True)
    return [
        Story(job, sorted(its, key=lambda call: call.end), *rows)
        for (job, its), rows in zip(calls.items(), tables, strict=True)
    ]


def _table(batches: list[Sent] | list[Answered]) -> Noted:
    rows = np.frombuffer(b"".join(batch.rows for batch in batches), REPORT)
    sizes = [len(batch.rows) // REPORT.itemsize for batch in batches]
    table = np.zeros(len(rows), NOTED)
    table[list(REPORT.names or ())] = rows
    table["worker"] = np.repeat(np.array([key_of(batch.worker) for batch in batches], np.uint64), sizes)
    table["start"] = np.repeat([batch.start for batch in batches], sizes)
    first = 0
    for batch, size in zip(batches, sizes, strict=True):
        if isinstance(batch, Answered):
            table["end"][first : first + size] = batch.end
            for refusal in batch.refused:
                table["answer"][first + refusal.index] = ANSWERS.index(refusal.code)
        first += size
    return table


def _by_job(table: Noted, keys: NDArray[np.uint64]) -> list[Noted]:
    table = table[np.argsort(table["job"], kind="stable")]
    jobs = table["job"].copy()
    bounds = zip(np.searchsorted(jobs, keys), np.searchsorted(jobs, keys, "right"), strict=True)
    return [table[first:last] for first, last in bounds]
