"""Counts and lists the failed draws in a job's table. `model.traces` says what they are."""

import re
from collections.abc import Callable
from itertools import compress
from typing import cast

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.draws import IS_SHORT, DrawRows, Draws, Stage, are_sent, text_sizes
from clippool.model.rollouts import Layout
from clippool.model.spans import Ints
from clippool.model.spec import Spec
from clippool.model.summaries import Blocks
from clippool.model.text_spans import gather_text
from clippool.model.traces import ErrorCount, Errors, FailedDraw, Fault, Logs, parts_of
from clippool.protocol.reports.drawn import STILL_RUNNING, drawn_of, texts_of
from clippool.protocol.reports.scans import kinds_of

FAULTS = Cause.CRASHED, Cause.ERROR, Cause.TIMEOUT
MAX_ERRORS = 10
ERROR_BYTES = 300  # of an error that is counted
COMPARED_BYTES = 160  # of what is left of that without its numbers and ids
MAX_PAGE_DRAWS = 50
LINES_AT_ONCE = 2_000  # so that other threads get their turns

_IS_FAULT = np.isin(np.arange(256), FAULTS)
_HAS_DIGIT = re.compile(rb"(?<![\w-])[A-Za-z_-]*\d[\w-]*")


def failed_places(rows: DrawRows) -> Ints:
    """A score that a `from_job` inherits keeps its trace, but a lost draw does not."""
    if not _have_failed(kinds_of(rows).rows).any():
        return np.zeros(0, np.intp)
    at = rows["cause"].nonzero()[0]
    return at.compress(_have_failed(rows.take(at)))


def _have_failed(rows: DrawRows) -> NDArray[np.bool_]:
    is_this_jobs = (rows["epoch"] > 0) | (rows["stage"] == int(Stage.SCORED))
    found: NDArray[np.bool_] = _IS_FAULT.take(rows["cause"]) & is_this_jobs & ~are_sent(rows)
    return found


def _are_declared(failed: DrawRows) -> NDArray[np.bool_]:
    """A score that `IS_SHORT` is the draw's own. Only a part of it failed, as one epoch under a reducer."""
    found: NDArray[np.bool_] = (failed["stage"] == int(Stage.SCORED)) & (failed["suspect"] & IS_SHORT == 0)
    return found


def errors_in(draws: Draws, per_shard: int, scores: Callable[[], int], scale: float = 1) -> Errors | None:
    """`scores` counts the job's. Each of these rows stands for `scale` of its rows."""
    rows = draws.array
    if not len(at := failed_places(rows)):
        return None
    has_counted = np.zeros(len(rows), bool)
    has_counted[drawn_of(rows, STILL_RUNNING).counted] = True
    is_declared = has_counted[at] & _are_declared(rows.take(at))
    by_cause = np.bincount(rows["cause"][at[is_declared]], minlength=len(Cause)).tolist()
    declared = {one.name.lower(): round(by_cause[one] * scale) for one in FAULTS if by_cause[one]}
    commonest = [
        ErrorCount(error or _cause_of(rows, at[first]), round(count * scale), shard, varies)
        for error, count, first, varies in _commonest(_error_lines(draws, at))
        for shard in [int(rows["rollout"][at[first]]) // per_shard]
    ]
    return Errors(round(len(at) * scale), scores(), declared, commonest, scale != 1)


def _cause_of(rows: DrawRows, place: int) -> Fault:
    return cast(Fault, Cause(rows["cause"][place]).name.lower())


def _error_lines(draws: Draws, at: Ints) -> list[bytes]:
    """The start of each of these rows' errors."""
    sizes = draws.array["trace_bytes"][at].astype(np.intp)
    starts, sizes = text_sizes(draws.array).cumsum().take(at) - sizes, sizes.clip(max=ERROR_BYTES)
    lines = list[bytes]()
    for first in range(0, len(at), LINES_AT_ONCE):
        own = sizes[part := slice(first, first + LINES_AT_ONCE)]
        text = np.frombuffer(gather_text(draws.text, starts[part], own) + bytes(ERROR_BYTES + 1), np.uint8)
        heads = sliding_window_view(text, ERROR_BYTES + 1)[own.cumsum() - own]
        heads[np.arange(len(own)), own] = ord("\n")
        heads *= np.arange(ERROR_BYTES + 1) < (heads == ord("\n")).argmax(axis=1)[:, None]
        lines += heads.view(f"S{ERROR_BYTES + 1}").ravel().tolist()
    return lines


def _first_equals(lines: list[bytes]) -> Ints:
    """For each line, the place of the first that equals it."""
    firsts = dict[bytes, int]()
    return np.fromiter(map(firsts.setdefault, lines, range(len(lines))), np.intp, len(lines))


def _commonest(lines: list[bytes]) -> list[tuple[str, int, int, bool]]:
    """Each with its count, its first place, and whether it varies.

    An API's errors differ by their requests' ids, so words with a digit in them are not compared.
    """
    is_first = (equals := _first_equals(lines)) == np.arange(len(lines))
    unlike, places, masked = list(compress(lines, is_first.tolist())), is_first.nonzero()[0], list[bytes]()
    for first in range(0, len(unlike), LINES_AT_ONCE):
        masked += _HAS_DIGIT.sub(b"#", b"\n".join(unlike[first : first + LINES_AT_ONCE])).split(b"\n")
    kinds = places.take(_first_equals(np.array(masked, f"S{COMPARED_BYTES}").tolist()))
    own = np.bincount(equals)
    counts = np.bincount(kinds, own.take(places)).astype(np.intp)
    top = (-counts).argsort(kind="stable")[: min(MAX_ERRORS, int(np.count_nonzero(counts)))].tolist()
    return [(_shown(lines[at]), counts.item(at), at, counts.item(at) > own.item(at)) for at in top]


def _shown(line: bytes) -> str:
    return line.decode(errors="ignore") + "…" * (len(line) == ERROR_BYTES)


def logs_in(spec: Spec, draws: Draws, end: int) -> Logs:
    """`draws` are of one shard, up to its row `end`. A page has whole rollouts, or the end of one."""
    rows, per_shard = draws.array, Layout.of(spec).per_shard
    indexes = rows["rollout"][at := failed_places(rows)] % per_shard
    if len(at) > MAX_PAGE_DRAWS:
        end = max(int(indexes[MAX_PAGE_DRAWS]), int(indexes[0]) + 1)
        at = at[indexes < end][-MAX_PAGE_DRAWS:]
    blocks, found = Blocks(per_shard, spec.most_rollouts or 1), []
    for place, uri, trace in zip(at, texts_of(draws, at, "uri"), texts_of(draws, at, "trace"), strict=True):
        row, cause, (error, traceback, output) = rows[place], _cause_of(rows, place), parts_of(trace)
        failed = FailedDraw(
            rollout=blocks.of(int(row["rollout"]) % per_shard).start,
            attempt=int(row["draw"]),
            worker=draws.runners[int(row["runner"])].name,
            cause=cause,
            declared=bool(_are_declared(row)),
            seconds=round(float(np.nan_to_num(row["seconds"])), 3),
            uri=uri,
            error=error or cause,
            traceback=traceback,
            output=output,
        )
        found.append(failed)
    return Logs(found, end if end < per_shard else None)
