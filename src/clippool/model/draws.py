"""A job's table of draws, as it is sent, logged and stored. `proofs/epochs.pml` is the model.

A *draw* is one run of one rollout. Its row is keyed by its rollout's number and its own, which counts that
rollout's grants from 0. The row is saved as GRANTED before its worker hears of it, and again when it ends.
Of two rows with one key, the later stage wins, then the higher epoch, then the greater seconds and text.
An end is written only for a grant that is on a quorum, so no other grant of that number is ever sent. A
row never changes as it is copied, and one that a later leader did not read is dropped: see `job.adoption`.

A rollout is *complete* once one of its draws is SCORED and every earlier one is DENIED, LOST or void.
That draw counts, and the LOST ones before it are the rollout's lost draws.

In a `seeded` job, a stand-in's row has `WAIVES` as its `suspect`, and its rollout then has no lost draws. If
the job proves not to be seeded, each such rollout gets a *withdrawal*: a DENIED row that undoes that.

A rollout that its team reports is one *sent row*. It is SCORED, or DENIED if it only lists the draws that
were lost so far. Its `draw` is its attempt, its `epoch` and `session` hold its stamp, and its trace lists its
lost draws. Of a rollout's sent scores, those that are not OUTDATED come first, then the lowest attempt, then
the earliest stamp. A table keeps the rivals, since a redo may change that order. A reader gets the best
score, then the longest pending list, and then a leader's rows, which have no say beside that score.
`proofs/rivals.pml` is the model, and `protocol.reports.draws.sent` makes and reads such rows.
"""

import hashlib
from bisect import bisect_left
from collections.abc import Container, Iterator, Mapping
from enum import IntEnum

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.provenance import Provenance
from clippool.model.spec import key_of
from clippool.model.text_spans import gather_text

DRAWS_FORMAT = 14
ADOPTION_FORMAT = 15  # an earlier release merges the rows of all leaders
IS_SHORT = 2  # is added to the `suspect` of a summary that is not full. See `model.summaries`
WAIVES, WITHDRAWN = 1, int(Cause.UNACCOUNTED)  # the second is a withdrawal's `cause`


class Stage(IntEnum):
    GRANTED = 1  # it is *open*: it waits in its seat, or runs
    DENIED = 2  # it never began, and never will
    LOST = 3
    SCORED = 4


class Sent(IntEnum):
    """The bits of a sent row's `suspect`."""

    CONFLICTING = 1  # other scores were reported for its rollout too
    TOLD = 2  # its sender listed its lost draws, even if as none
    AVERAGED = 4  # it came from a whole report, and its scores are that report's means
    OUTDATED = 8  # it is of an earlier generation than its worker's redo
    DETAILED = 16  # its trace starts with a report's `sample`, and each metric's share of the sum of squares
    ROW = 32


DRAW = np.dtype(
    [
        ("runner", "<u8"),  # the `key` of the `Runner` that it was granted to
        ("rollout", "<u4"),  # its shard times the job's rollouts per shard, plus its index in the shard
        ("draw", "<u4"),
        ("epoch", "<u4"),  # of the leader that made this row
        ("session", "<u4"),  # its runner's, in which it was granted. See `wire.fleet`
        ("generation", "<u4"),  # its job's, when it was granted
        ("seconds", "<f4"),  # the length of a SCORED draw, or the age of a LOST one
        ("uri_bytes", "<u2"),
        ("trace_bytes", "<u2"),  # of a failed draw's error, traceback and last output
        ("stage", "u1"),
        ("cause", "u1"),  # a `model.causes.Cause`: why it was lost, or which declared score it has
        ("cut_short", "?"),  # as in `LostDraw`
        ("suspect", "u1"),  # its place in `model.causes.SUSPICIONS`, or the bits of `Sent`
    ]
)
# How long an open draw is known to have run. Replicas keep these in memory, outside the log and the digest.
AGE = np.dtype([("rollout", "<u4"), ("draw", "<u4"), ("seconds", "<f4")])

DrawRows = NDArray[np.void]
Ages = NDArray[np.void]


class Runner(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One run of one worker's process. `team` is "" for a shared worker."""

    name: str
    team: str = ""
    token: str = ""  # the name of the token that it came with
    run_id: str = ""
    version: str = ""  # of the task's code
    source: Provenance | None = None  # of sent rows, if it says more than a team can. It has no `uri`
    runs_shards: bool = False  # its function is a shard function

    @property
    def workers(self) -> tuple[str, ...]:
        """A rollout that came from a whole report may be any of that report's workers'."""
        return (self.name, *self.source.others) if self.source else (self.name,)

    def is_among(self, workers: Container[str]) -> bool:
        return self.name in workers or (bool(self.source) and any(one in workers for one in self.workers))

    @property
    def packed(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @property
    def key(self) -> int:
        return int.from_bytes(hashlib.blake2b(self.packed, digest_size=8).digest(), "little")


def packed_runners(runners: Mapping[int, Runner]) -> dict[int, bytes]:
    return {key: runner.packed for key, runner in runners.items()}


class Draws(msgspec.Struct, frozen=True, gc=False):
    """Some of one job's draws, with at most one row for each, in the order of rollout and then draw."""

    rows: bytes = b""  # as DRAW
    scores: bytes = b""  # a little-endian float64 for each row and metric, by sorted name. NaN is no score
    text: bytes = b""  # each row's `uri` and then its trace, in UTF-8
    runners: Mapping[int, Runner] = {}  # those of its rows by key, and perhaps others
    metrics: int = 1

    @property
    def count(self) -> int:
        return len(self.rows) // DRAW.itemsize

    @property
    def size_bytes(self) -> int:
        return len(self.rows) + len(self.scores) + len(self.text)

    @property
    def array(self) -> DrawRows:
        return np.frombuffer(self.rows, DRAW)

    @property
    def score_matrix(self) -> NDArray[np.float64]:
        return np.frombuffer(self.scores, "<f8").reshape(-1, self.metrics)

    def take(self, places: NDArray[np.intp]) -> "Draws":
        """The rows at these places, with their scores and text."""
        rows = self.array
        sizes = text_sizes(rows)
        text = gather_text(self.text, (sizes.cumsum() - sizes).take(places), sizes.take(places))
        scores = self.score_matrix.take(places, axis=0)
        return Draws(rows.take(places).tobytes(), scores.tobytes(), text, self.runners, self.metrics)

    def whole(self) -> "Draws":
        """With its own columns. Those of a job that this replica has sealed are still in its table."""
        return self

    def for_folding(self) -> "Draws":
        """Likewise, but it may lack the `uri`s."""
        return self

    def between(self, first: int, end: int) -> "Draws":
        """Those of the rollouts with the numbers from `first` up to `end`."""
        rows = self.array
        start, stop = (bisect_left(rows["rollout"], number) for number in (first, end))
        if stop - start == len(rows):
            return self
        text_bytes = int(text_sizes(rows[start:stop]).sum())
        if start < len(rows) // 2:
            text_from = int(text_sizes(rows[:start]).sum())
        else:
            text_from = len(self.text) - int(text_sizes(rows[start:]).sum())
        text, scores = self.text[text_from : text_from + text_bytes], self.score_matrix[start:stop].tobytes()
        return Draws(rows[start:stop].tobytes(), scores, text, self.runners, self.metrics)

    def slices(self, size_bytes: int) -> Iterator["Draws"]:
        """Its rows in order, about so many bytes at a time. Each slice has all the runners."""
        rows, score_bytes, start, text_start = self.array, 8 * self.metrics, 0, 0
        row_bytes = DRAW.itemsize + score_bytes
        while start < len(rows):
            ends = (text_sizes(rows[start : start + size_bytes // row_bytes + 1]) + row_bytes).cumsum()
            count = max(int(ends.searchsorted(size_bytes, "right")), 1)
            end, text_end = start + count, text_start + ends.item(count - 1) - count * row_bytes
            yield Draws(
                self.rows[start * DRAW.itemsize : end * DRAW.itemsize],
                self.scores[start * score_bytes : end * score_bytes],
                self.text[text_start:text_end],
                self.runners,
                self.metrics,
            )
            start, text_start = end, text_end


def text_sizes(rows: DrawRows) -> NDArray[np.intp]:
    sizes: NDArray[np.intp] = rows["uri_bytes"].astype(np.intp) + rows["trace_bytes"]
    return sizes


def are_sent(rows: DrawRows) -> NDArray[np.bool_]:
    found: NDArray[np.bool_] = rows["suspect"] >= int(Sent.ROW)
    return found


def are_written(rows: DrawRows) -> NDArray[np.bool_]:
    """Whether each is by one of its own job's leaders."""
    found: NDArray[np.bool_] = (rows["epoch"] > 0) & ~are_sent(rows)
    return found


def stamps_of_sent(rows: DrawRows) -> NDArray[np.uint64]:
    stamps: NDArray[np.uint64] = rows["session"].astype(np.uint64) << np.uint64(32) | rows["epoch"]
    return stamps


def are_withdrawals(rows: DrawRows) -> NDArray[np.bool_]:
    found: NDArray[np.bool_] = (rows["stage"] == int(Stage.DENIED)) & (rows["cause"] == WITHDRAWN)
    return found


def draw_keys(rows: DrawRows) -> NDArray[np.uint64]:
    """A number for each row of DRAW or AGE, which sorts them by rollout and then draw."""
    keys: NDArray[np.uint64] = rows["rollout"].astype(np.uint64) << np.uint64(32) | rows["draw"]
    return keys


def winners(rows: DrawRows) -> NDArray[np.intp]:
    """The place of the row that wins for each draw, in the order of rollout and then draw."""
    keys = draw_keys(rows)
    order = np.lexsort((text_sizes(rows), rows["seconds"], rows["epoch"], rows["stage"], keys))
    return order[np.append(keys[order][1:] != keys[order][:-1], True)] if len(rows) else order


def merged(*sets: Draws) -> Draws:
    """Of one job's leaders. Merging is commutative and idempotent."""
    runners = sets[0].runners
    if any(one.runners is not runners for one in sets):
        runners = {key: runner for one in sets for key, runner in one.runners.items()}
    columns = [(one.rows, one.scores, one.text) for one in sets]
    unlike = [one for at, one in enumerate(columns) if one not in columns[:at]]  # replicas mostly agree
    rows, scores, text = map(b"".join, zip(*unlike, strict=True))
    joined = Draws(rows, scores, text, runners, max(one.metrics for one in sets))
    keys = draw_keys(joined.array)
    return joined if (keys[1:] > keys[:-1]).all() else joined.take(winners(joined.array))


def job_token(key: int, nonce: int) -> int:
    """Names one job, apart from any other that has had its id."""
    return key_of(f"{key}/{nonce}")
