from typing import Any, final

BLOCK: int

@final
class Rows:
    """`ranges` has each metric's least and greatest score, as float64."""

    count: int
    open: int
    changes: int  # how many rows have been added or replaced
    ends: int  # how many of those were not open
    checksum: int  # the sum of its rows' hashes, which leave out the ages
    top_epoch: int
    size_bytes: int  # of its memory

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
        self, rollouts: bytes, parts: bytes, with_text: bool, with_ages: bool, /
    ) -> tuple[bytes, bytes, bytes]:
        """The columns of a `Draws`, for these uint32. `parts` has FIRST, LATER or both for each, if any."""

    def marks(self) -> bytes:
        """A byte for each rollout. This and the next two are empty if it has no rows."""

    def sums(self) -> bytes:
        """The checksum of each BLOCK of rollouts, as uint64."""

    def sizes(self) -> bytes:
        """The bytes of each block's rows in a `Draws`, as uint64."""

    def clear(self) -> None: ...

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
    /,
) -> bytes:
    """Merge all or none of each head's part into its table, and give a PLACING for each.

    Raises `ValueError`, and changes nothing, unless the columns are as long as the heads say.
    """
