from typing import TypeVar

C = TypeVar("C", bound=Cells)

class Cells:
    """A `ROW` and a stamp for each shard. A stamp of 0 means that the shard has no report yet."""

    @property
    def count(self) -> int:
        """How many shards have a report."""

    @property
    def merges(self) -> int:
        """Goes up whenever the rows may have changed."""

    # A lease lets `add_leased` take a job's runs unasked, until a time and while the count is below a limit.
    lease_key: int
    lease_until: float
    lease_below: int
    lease_vote: int
    gathered: int  # `add_leased` adds the new shards to this,
    changed_at: float  # and sets this if there were any

    def __init__(self, rows: bytearray, stamps: bytearray, /) -> None: ...
    def add(self, squeezed: bytes, first_stamp: int, /) -> int:
        """Merge a run of valid reports, stamped one by one from `first_stamp`. Returns how many are new."""

    def add_stamped(self, run: bytes, stamps: bytes, /) -> int:
        """The same for whole rows, each with its own stamp."""

def add_leased(
    hooks: list[C | None], keys: list[int], runs: list[bytes], first_stamp: int, now: float, /
) -> list[int | None]:
    """As `Leases.add`. The number of hooks is a power of two."""
