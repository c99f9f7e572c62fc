"""One replica's table of one job's draws.

`_rows.c` holds the rows: an array with each rollout's first draw, a list of the later ones, and their text.
Merging is commutative and idempotent, so replicas that have had the same rows hold the same table.
`job.adoption` says which tables may be merged.

Each block of rollouts has a running checksum. Two replicas compare those `sums`, and send only the blocks
that differ. An open draw's age is in memory alone: no checksum covers it, and no copy has it.
"""

from collections.abc import Iterable, Iterator, Sequence, Set
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.draws import DRAW, IS_SHORT, DrawRows, Draws, Runner, Stage, are_written, draw_keys
from clippool.model.note import RedoRequest
from clippool.model.rollouts import Layout
from clippool.protocol.reports import values
from clippool.protocol.reports.drawn import STILL_RUNNING, drawn_of
from clippool.protocol.reports.draws._rows import BLOCK, Rows
from clippool.protocol.reports.draws.ages import ages_in, runners_ahead, scored, to_forget, without
from clippool.protocol.reports.draws.gates import MAX_EPOCH, Gates
from clippool.protocol.reports.draws.runners import Runners
from clippool.protocol.reports.draws.sealed import SealedDraws, blocks_to_read
from clippool.protocol.reports.draws.voiding import Flags, after_redos, void_rows
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.redone import paint, shards_of
from clippool.protocol.reports.summed import are_summaries
from clippool.protocol.reports.values import RedoDecision

Numbers = NDArray[np.intp]  # of rollouts, ascending

# A rollout's mark is its first draw's stage. It may add that this lacks a score, and that later draws exist.
STAGE, SHORT, HAS_LATER = 7, 8, 16
HAS_SCORE, MAY_BE_SHORT, HAS_LIST = 4, 8, 16  # in the mark of its sent rows
FIRST, LATER, SENT = 1, 2, 4  # the parts of a rollout
PLACED, MALFORMED, NO_MEMORY, SKIPPED = range(4)
# Of each job's part of the columns that are placed at once.
HEAD = np.dtype(
    [
        ("key", "<u8"),
        ("nonce", "<u8"),
        ("epoch", "<u4"),
        ("generation", "<u4"),
        ("rows", "<u4"),
        ("text_bytes", "<u4"),
        ("ages", "<u4"),
        ("metrics", "<u2"),
        ("is_over", "?"),  # it awaits nothing more in this generation, so it may close
    ]
)
PLACING = np.dtype([(name, "<i8") for name in ("status", "has_changed", "count", "ends", "size_bytes")])
MIN_WASTE_BYTES = 2**16  # that are worth a pass over a table
CODES = len(Cause), len(SUSPICIONS)
_WHOLE_ROW = np.dtype((np.void, DRAW.itemsize))


class Completion(NamedTuple):
    is_complete: Flags  # by rollout
    short: Numbers  # the complete rollouts that lack some score
    short_scores: NDArray[np.float64]
    summaries: Draws = Draws()  # of those, the rows that are


def _nearest(among: DrawRows, rows: DrawRows) -> DrawRows:
    """For each row, the one of its draw among those, or any other if they have none. They are in order."""
    return among.take(draw_keys(among[:-1]).searchsorted(draw_keys(rows)))


class DrawTable:
    def __init__(
        self,
        layout: Layout,
        ranges: Sequence[tuple[float, float]],
        runners: Runners,
        gates: Gates,
        handle: int,
    ) -> None:
        self._layout, self._runners, self._gates, self._handle = layout, runners, gates, handle
        self.metrics, self.rollouts = len(ranges), layout.rollouts
        self.blocks = -(-self.rollouts // BLOCK)
        self._when_outbid = 0, 0  # its `adopted` and `drawn_checksum`, as it first promised a later epoch
        self._rows = gates.rows[handle] = Rows(self.rollouts, np.array(ranges, np.float64).tobytes())
        self.redos: Sequence[RedoDecision] = ()  # its job's own list
        self.sealed_ages = b""  # as AGE, in order: those that the proposed result shows
        self._completion: tuple[tuple[int, int], Completion] | None = None
        self._voidable: tuple[tuple[int, int], Flags] | None = None

    def close(self) -> None:
        self._rows.clear()
        self._gates.clear(self._handle)

    @property
    def count(self) -> int:
        return self._rows.count

    @property
    def sent_count(self) -> int:
        return self._rows.sent

    @property
    def has_leader(self) -> bool:
        """Whether one of its job's leaders has written to it."""
        return self._rows.top_epoch > 0 and self.count > 0

    @property
    def changes(self) -> int:
        return self._rows.changes

    @property
    def size_bytes(self) -> int:
        return self._rows.size_bytes

    @property
    def heap_bytes(self) -> int:
        """The part of `size_bytes` that its spec does not foretell."""
        return self._rows.heap_bytes

    @property
    def copy_bytes(self) -> int:
        """Of all its rows in a `Draws`."""
        return int(self._lacked_bytes(b"").sum()) if self.count else 0

    @property
    def promised(self) -> int:
        return self._gates.promised.item(self._handle)

    def promise(self, epoch: int) -> None:
        if epoch > (promised := self.promised):
            if promised == self.adopted & MAX_EPOCH:
                self._when_outbid = self.adopted, self.drawn_checksum
            self._gates.promised[self._handle] = epoch

    @property
    def adopted(self) -> int:
        """The epoch whose table this is, or 0. The high half is as `HeldDraws.era`."""
        return self._gates.adopted.item(self._handle)

    def adopt(self, adopted: int) -> None:
        self.promise(adopted & MAX_EPOCH)
        self._gates.adopted[self._handle] = adopted

    @property
    def is_sure(self) -> bool:
        """Whether every later claim that it answers has its rows. If not, no reader may be shown them."""
        is_latest = not (adopted := self.adopted) or adopted & MAX_EPOCH == self.promised
        return is_latest or self._when_outbid == (adopted, self.drawn_checksum)

    def note_copy(self, now: float) -> None:
        self._gates.copied_at[self._handle] = now

    def watched_s(self, now: float) -> float:
        """Since its first claim in this process, or since a later copy made it forget ages."""
        gates, handle = self._gates, self._handle
        gates.led_at[handle] = led_at = gates.led_at.item(handle) or now
        return now - max(led_at, gates.copied_at.item(handle) or led_at)

    @property
    def outgrows_charge(self) -> bool:
        return self.size_bytes > max(self._gates.charged_bytes.item(self._handle), 0)

    def charge(self, size_bytes: int) -> None:
        self._gates.charged_bytes[self._handle] = size_bytes

    def wake_after(self, ends: int) -> None:
        """Have its job reviewed at the first change by which so many more draws have ended."""
        self._gates.wake_at_ends[self._handle] = self._rows.ends + ends

    # Merging

    def merge(self, draws: Draws) -> bool:
        """Whether that changed it. Raises `ValueError` or `MemoryError`, and takes nothing, if it cannot.

        It promises the rows' epochs too. After a restore, no replica may remember that they were given out.
        """
        before, outdated = self.changes, self._outdated_by(draws)
        self._rows.merge(draws.rows, draws.scores, draws.text, outdated, dict(draws.runners), *CODES)
        self._runners.add(draws.runners)
        self.promise(self._rows.top_epoch)
        self._gates.count[self._handle], self._gates.size_bytes[self._handle] = self.count, self.size_bytes
        return self.changes > before

    def at_odds(self, blocks: Numbers, theirs: DrawRows) -> Numbers:
        """The rollouts of these blocks in which a leader's row would outlast a merge with those others."""
        numbers = (blocks[:, None] * BLOCK + np.arange(BLOCK)).ravel()
        own = self.take(numbers[: numbers.searchsorted(self.rollouts)]).array
        own, theirs = own[are_written(own)], theirs[are_written(theirs)]
        if len(theirs):
            near = _nearest(theirs, own)
            are_behind = (draw_keys(near) == draw_keys(own)) & (near["stage"] > own["stage"])
            own = own[~are_behind & (near.view(_WHOLE_ROW) != own.view(_WHOLE_ROW))]
        return distinct(own["rollout"]).astype(np.intp)

    def holds(self, rows: DrawRows) -> bool:
        """Whether it has a leader's row for each of these draws, at that stage or a later one."""
        own = self.take(distinct(rows["rollout"]).astype(np.intp), with_text=False).array
        if not len(own := own[are_written(own)]):
            return not len(rows)
        near = _nearest(own, rows)
        return bool(((draw_keys(near) == draw_keys(rows)) & (near["stage"] >= rows["stage"])).all())

    def drop_written(self, numbers: Numbers) -> None:
        """Drop its leaders' rows of these rollouts. All ages go too, since some may follow those."""
        held = self.take(numbers, bytes([FIRST | LATER]) * len(numbers))
        self._rows.forget(numbers.astype("<u4").tobytes(), False)
        self.merge(held.take((~are_written(held.array)).nonzero()[0]))
        self._rows.forget_ages()

    def replace_sent(self, numbers: Numbers, draws: Draws) -> None:
        """Hold these in place of all the sent rows of those rollouts."""
        self._rows.forget(numbers.astype("<u4").tobytes(), True)
        self.merge(draws)

    def tidy(self) -> None:
        """Free the memory of the sent rows that were replaced or dropped, once that is most of it."""
        if self.sent_count == self.count and self.heap_bytes > MIN_WASTE_BYTES + 2 * self.copy_bytes:
            parts = list(map(self.take, self.slices()))
            self._rows.clear()
            for part in parts or [Draws(metrics=self.metrics)]:
                self.merge(part)

    def _outdated_by(self, draws: Draws) -> bytes:
        """The ages that it must forget if it takes these rows, which come with none."""
        if not self._rows.open or len(draws.rows) % DRAW.itemsize or not len(rows := scored(draws.array)):
            return b""
        held = self.take(distinct(rows["rollout"]).astype(np.intp), with_text=False).array
        runners = runners_ahead(rows, held)
        return to_forget(self._open_rows(), runners).tobytes() if len(runners) else b""

    def believed(self, ages: bytes, their_sums: bytes, theirs: Draws | None) -> bytes:
        """Those of a replica with these sums and rows that no score of this table's outdates."""
        if not ages or their_sums == self.sums():
            return ages
        own = self.take(self.lacked_by(their_sums), with_text=False).array
        return without(ages, self._open_rows(), runners_ahead(own, (theirs or Draws()).array))

    def merge_ages(self, ages: bytes) -> None:
        self._rows.merge(b"", b"", b"", ages, {}, *CODES)

    # Copying

    def take(
        self, numbers: Numbers, parts: bytes = b"", *, with_text: bool = True, is_settled: bool = False
    ) -> Draws:
        """The rows of these rollouts as they came, void ones too. An open one's `seconds` are NaN.

        A sent row always has its trace. If it `is_settled`, only the best of the rivals are given.
        """
        packed = numbers.astype("<u4").tobytes()
        rows, scores, text, keys = self._rows.gather(packed, parts, with_text, False, is_settled)
        return Draws(
            rows, scores, text, self._runners.of(np.sort(np.frombuffer(keys, np.uint64))), self.metrics
        )

    def nameless(self, numbers: Numbers, parts: bytes) -> Draws:
        """As `take`, with no text and no runners."""
        rows, scores, text, _ = self._rows.gather(numbers.astype("<u4").tobytes(), parts, False, False)
        return Draws(rows, scores, text, {}, self.metrics)

    def first_rows(self, numbers: Numbers) -> DrawRows:
        return self.nameless(numbers, bytes([FIRST]) * len(numbers)).array

    def shown(self, numbers: Numbers, *, with_text: bool = True) -> Draws:
        """For a reader, with the redos applied."""
        draws = self.take(numbers, with_text=with_text, is_settled=True)
        return after_redos(draws, self.redos, self._layout.per_shard)

    def sent(self, numbers: Numbers, *, with_text: bool = True, is_settled: bool = False) -> Draws:
        return self.take(numbers, bytes([SENT]) * len(numbers), with_text=with_text, is_settled=is_settled)

    @property
    def checksum(self) -> bytes:
        return self._rows.checksum.to_bytes(8, "little") if self.count else b""

    @property
    def drawn_checksum(self) -> int:
        """Of all but its sent rows."""
        return self._rows.drawn_checksum

    def sums(self) -> bytes:
        return self._rows.sums()

    def block_sums(self) -> NDArray[np.uint64]:
        """As `sums`, even if it has no rows."""
        return np.frombuffer(self.sums() or bytes(8 * self.blocks), np.uint64)

    def _lacked_bytes(self, their_sums: bytes) -> NDArray[np.int64]:
        """By block: the size of its rows, if a replica with those sums has other ones. Else 0."""
        sizes, sums = np.frombuffer(self._rows.sizes(), np.int64), self.sums()
        if len(their_sums) != len(sums):
            return sizes
        lacked: NDArray[np.int64] = sizes * (np.frombuffer(sums, "<u8") != np.frombuffer(their_sums, "<u8"))
        return lacked

    def lacked_by(self, their_sums: bytes, first: int = 0, end: int | None = None) -> Numbers:
        """The rollouts from `first` up to `end` of which a replica with those sums may lack some row."""
        first, end = max(first, 0), self.rollouts if end is None else min(max(end, 0), self.rollouts)
        blocks = (
            first // BLOCK + self._lacked_bytes(their_sums)[first // BLOCK : -(-end // BLOCK)].nonzero()[0]
        )
        numbers: Numbers = (blocks[:, None] * BLOCK + np.arange(BLOCK)).ravel()
        return numbers[numbers.searchsorted(first) : numbers.searchsorted(end)]

    def cuts(self, their_sums: bytes = b"", first: int = 0, slices: int = 1) -> list[int]:
        """The rollouts after `first` at which to cut those rows, so that each part fills so many slices."""
        block = max(first, 0) // BLOCK
        sizes = self._lacked_bytes(their_sums)[block:]
        later = sizes.nonzero()[0]
        filled = (sizes.cumsum() - sizes).take(later) // (slices * values.SLICE_BYTES)
        cuts: list[int] = ((block + later[1:].compress(filled[1:] > filled[:-1])) * BLOCK).tolist()
        return cuts

    def fitting_end(self, first: int, end: int, slices: int) -> int:
        """Of the rollouts from `first` on whose rows fill so many slices. A bulky block is cut too."""
        end, most_bytes = min([end, *self.cuts(first=first, slices=slices)]), slices * values.SLICE_BYTES
        if end - first <= 2 * BLOCK and (draws := self.shown(np.arange(first, end))).size_bytes > most_bytes:
            return max(int(next(draws.slices(most_bytes // 2)).array["rollout"][-1]), first + 1)
        return end

    def slices(self, their_sums: bytes = b"") -> Iterator[Numbers]:
        """All that a replica with those sums may lack, a slice at a time."""
        edges = [0, *self.cuts(their_sums), self.rollouts]
        for first, end in pairwise(edges):
            if len(numbers := self.lacked_by(their_sums, first, end)):
                yield numbers

    def fitting(self, numbers: Numbers) -> int:
        """How many of these rollouts, from the first on, surely fit in about a slice. At least one."""
        blocks = numbers // BLOCK
        sizes = (
            self._lacked_bytes(b"").take(blocks) * (np.diff(blocks, prepend=-1) != 0)
            if self.count
            else blocks * 0
        )
        return int((sizes.cumsum() - sizes[:1]).searchsorted(values.SLICE_BYTES, "right"))

    def runner_keys(self) -> Iterator[NDArray[np.uint64]]:
        for numbers in self.slices():
            yield np.frombuffer(self._rows.runners_of(numbers.astype("<u4").tobytes(), False), np.uint64)

    # Reading

    def _marks(self) -> NDArray[np.uint8]:
        return np.frombuffer(self._rows.marks(), np.uint8)

    def have_sent(self, mark: int) -> Flags:
        """By rollout: whether its sent rows have that mark."""
        if not self.sent_count:
            return np.zeros(self.rollouts, bool)
        found: Flags = np.frombuffer(self._rows.sent_marks(), np.uint8) & mark > 0
        return found

    def ages(self) -> bytes:
        """Of the open draws whose ages it remembers, as AGE and in order."""
        return ages_in(self._open_rows()) if self._rows.open else b""

    def _open_rows(self) -> DrawRows:
        """With their ages, and with some ended rows of the same rollouts."""
        marks = self._marks()
        numbers = ((marks == int(Stage.GRANTED)) | (marks >= HAS_LATER)).nonzero()[0].astype("<u4")
        return np.frombuffer(self._rows.gather(numbers.tobytes(), b"", False, True)[0], DRAW)

    def run_by(self, workers: Iterable[str]) -> Flags:
        """By rollout: whether one of these workers has a row in it."""
        return np.frombuffer(self._rows.run_by(self._runners.keys_of(workers).tobytes()), bool)

    def with_causes(self, causes: Iterable[Cause]) -> Numbers:
        """The rollouts in which a leader's row has one of these causes."""
        return np.frombuffer(self._rows.with_causes(sum(1 << one for one in causes)), bool).nonzero()[0]

    def touched_by(self, redos: Sequence[RedoDecision | RedoRequest], workers: Iterable[str]) -> Flags:
        """By rollout: whether it is in a shard that these name, or has a row of these workers."""
        are_named = np.zeros(self._layout.shards, bool)
        for redo in redos:
            paint(are_named, shards_of(redo), True)
        found = self.run_by(workers)
        return found | are_named.repeat(self._layout.per_shard) if are_named.any() else found

    def voidable(self) -> Flags:
        """By rollout: whether its job's redos may have voided a draw of it. Most have voided few."""
        as_of, redos = (self.changes, len(self.redos)), [one for one in self.redos if one.request]
        if not (redos and self.count > self.sent_count):
            return np.zeros(self.rollouts, bool)
        if not self._voidable or self._voidable[0] != as_of:
            self._voidable = as_of, self.touched_by(redos, (name for one in redos for name in one.without))
        return self._voidable[1]

    def first_scores(self, first: int = 0, end: int | None = None) -> Flags:
        """For these rollouts, unless the table is empty: whether its draw 0 is scored, and not void."""
        are_scored: Flags = self._marks()[first:end] & STAGE == int(Stage.SCORED)
        if self.count and len(numbers := (are_scored & self.voidable()[first:end]).nonzero()[0]):
            firsts = self.take(first + numbers, bytes([FIRST]) * len(numbers), with_text=False)
            are_scored[numbers] = ~void_rows(firsts.array, firsts.runners, self.redos, self._layout.per_shard)
        return are_scored

    def others(self, first_scores: Flags, first: int = 0) -> Draws:
        """Every row of a leader's in those rollouts but those scores, with no text and no runners."""
        marks = self._marks()[first : first + len(first_scores)]
        numbers = ((marks >= HAS_LATER) | ((marks > 0) & ~first_scores)).nonzero()[0]
        parts = np.where(first_scores[numbers], LATER, FIRST | LATER).astype("u1").tobytes()
        return self.nameless(first + numbers, parts)

    def completion(self) -> Completion:
        """Of a table that has rows. Only rollouts with missing scores or void draws need a closer look."""
        as_of = self.changes, len(self.redos)
        if not self._completion or self._completion[0] != as_of:
            is_complete, are_unsure = self.have_sent(HAS_SCORE), self.have_sent(MAY_BE_SHORT)
            if self.count > self.sent_count:
                marks, may_be_void = np.frombuffer(self._rows.leading_marks(), np.uint8), self.voidable()
                is_complete |= (marks & STAGE == int(Stage.SCORED)) & ~may_be_void
                are_unsure |= (marks >= SHORT) | may_be_void
            numbers = are_unsure.nonzero()[0]
            short, scores, summaries = numbers[:0], np.zeros((0, self.metrics)), Draws()
            if len(numbers):
                draws = self.shown(numbers, with_text=False)
                counted = drawn_of(draws.array, STILL_RUNNING).counted
                complete, scores = (
                    draws.array["rollout"].take(counted),
                    draws.score_matrix.take(counted, axis=0),
                )
                is_complete[complete], are_short = True, np.isnan(scores).any(axis=1)
                if (is_summary := are_summaries(own := draws.array.take(counted))).any():
                    are_short |= is_summary & (own["suspect"] >= IS_SHORT)
                    summaries = draws.take(counted[is_summary & are_short])
                short, scores = complete[are_short].astype(np.intp), scores[are_short]
            self._completion = as_of, Completion(is_complete, short, scores, summaries)
        return self._completion[1]

    def unscored(self) -> Numbers:
        """The rollouts that may have lost a draw, and have no score that counts."""
        marks, (is_complete, short, scores, _) = self._marks(), self.completion()
        lacks_score = ~is_complete
        lacks_score[short[np.isnan(scores).all(axis=1)]] = True
        numbers: Numbers = (lacks_score & ((marks == int(Stage.LOST)) | (marks >= HAS_LATER))).nonzero()[0]
        return numbers

    def bare(self) -> Draws:
        """All its rows, with no text."""
        return self.take(np.arange(self.rollouts if self.count else 0), with_text=False)

    def runners(self) -> Iterable[Runner]:
        keys = self._rows.runners_of(
            np.arange(self.rollouts * bool(self.count), dtype="<u4").tobytes(), False
        )
        return self._runners.of(np.sort(np.frombuffer(keys, np.uint64))).values()

    def swayed_by(self, workers: Set[str]) -> list[Runner]:
        """These workers' runners that may sway the result, by a scored or lost draw that is not void."""
        if not (self.count and len(numbers := self.run_by(workers).nonzero()[0])):
            return []
        draws = self.take(numbers, with_text=False, is_settled=True)
        if not (named := {key: one for key, one in draws.runners.items() if one.is_among(workers)}):
            return []
        rows = draws.array
        rows = rows[
            np.isin(rows["runner"], np.fromiter(named, np.uint64)) & (rows["stage"] >= int(Stage.LOST))
        ]
        keys = rows["runner"][~void_rows(rows, named, self.redos, self._layout.per_shard)]
        return [named[key] for key in distinct(keys).tolist()]

    # Sealing

    @property
    def bytes_to_seal(self) -> int:
        """Of the rows that a digest must read, since a result shows them otherwise than they are held."""
        blocks = self._blocks_to_read()
        return int(np.frombuffer(self._rows.sizes(), np.int64).take(blocks).sum())

    def _blocks_to_read(self) -> Numbers:
        return blocks_to_read(self._rows, self.voidable(), self.sealed_ages)

    def _frozen(self) -> SealedDraws:
        return SealedDraws(
            self._rows.frozen(),
            self._runners.by_key,
            self.redos[:],
            self._layout,
            self.metrics,
            self.sealed_ages,
            self._blocks_to_read(),
        )

    def sealed(self) -> Draws:
        """As a result shows them: with the redos applied, and with the `sealed_ages`. It copies no row."""
        return self._frozen().as_draws()

    def sealed_in_slices(self) -> Iterator[Draws | None]:
        """Yields None after each slice that its digest needs, and `sealed` last."""
        sealed = self._frozen()
        yield from sealed.sum_in_slices()
        yield sealed.as_draws()
