from typing import Any, final

BLOCK: int

@final
class Rows:
    """`ranges` has each metric's least and greatest score, as float64."""

    count: int
    sent: int  # how many of those are sent rows
    open: int
    changes: int  # how many rows have been added or replaced
    ends: int  # how many of those were not open
    checksum: int  # the sum of its rows' hashes, which leave out the ages
    drawn_checksum: int  # likewise, without the sent rows
    top_epoch: int
    size_bytes: int  # of its memory
    heap_bytes: int  # the part of that which has later rows and text, even those that are gone

    def __new__(cls, rollouts: int, ranges: bytes, /) -> Rows: ...
    def merge(
        self,
        rows: bytes,
        scores: bytes,
        text: bytes,
        ages: bytes,
        runners: dict[int, Any],
        causes: int,
        suspicions: int,
        /,
    ) -> None:
        """All of them, or none if it raises `ValueError` or `MemoryError`."""

    def gather(
        self, rollouts: bytes, parts: bytes, with_text: int, with_ages: bool, is_settled: bool = False, /
    ) -> tuple[bytes, bytes, bytes, bytes]:
        """The columns of a `Draws` for these uint32, and `runners_of` them.

        `parts` has FIRST, LATER and SENT for each, if any. `with_text` is 0, ALL_TEXT or TRACES.
        If it `is_settled`, a rollout's sent rows are only its best scores, and then its best pending list.
        """

    def runners_of(self, rollouts: bytes, is_settled: bool, /) -> bytes:
        """The distinct keys of their rows' runners, as uint64 in no order."""

    def run_by(self, runners: bytes, /) -> bytes:
        """A bool for each rollout: whether any row of it is of these runners, which are ascending uint64."""

    def with_causes(self, causes: int, /) -> bytes:
        """A bool for each rollout: whether a leader's row has a cause whose bit is set. Empty if none can."""

    def frozen(self) -> Rows:
        """The table as it is now, with no ages. They share their memory until a row of this one changes."""

    def leading_marks(self) -> bytes:
        """As `marks`, but of each rollout's first draw that is open or scored, if it has one."""

    def forget(self, rollouts: bytes, are_sent: bool, /) -> None:
        """Drop all the sent rows of these uint32, or else all their other rows."""

    def forget_ages(self) -> None: ...
    def sent_marks(self) -> bytes:
        """A byte for each rollout, or none if it has no sent rows."""

    def marks(self) -> bytes:
        """A byte for each rollout, on a leader's rows. This and the next two are empty with no rows."""

    def sums(self) -> bytes:
        """The checksum of each BLOCK of rollouts, as uint64."""

    def sizes(self) -> bytes:
        """The bytes of each block's rows in a `Draws`, as uint64."""

    def clear(self) -> None: ...

def leaves(rows: bytes, scores: bytes, text: bytes, metrics: int, /) -> bytes:
    """A LEAF for each run of rows in one BLOCK, with what a table of those rows has in `sums` and `sizes`."""

def place(
    tables: tuple[Rows | None, ...],
    heads: bytes,
    rows: bytes,
    scores: bytes,
    text: bytes,
    ages: bytes,
    runners: dict[int, Any],
    causes: int,
    suspicions: int,
    conflicts: bytearray = ...,
    /,
) -> bytes:
    """Merge all or none of each head's part into its table, and give a PLACING for each.

    Raises `ValueError`, and changes nothing, unless the columns are as long as the heads say.
    It takes sent rows only with `conflicts`, where it sets a byte for each that differs from what counted.
    """
