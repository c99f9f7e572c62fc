"""Every array is contiguous. `rows` are as DRAW, and the last arguments are filled in."""

from typing import Any

from numpy.typing import NDArray

def kinds(rows: NDArray[Any], /) -> tuple[bytes, bytes] | None:
    """The columns of a `scans.Kinds`, or None if there are hundreds."""

def up_to_scores(rows: NDArray[Any], is_open_lost: bool, places: NDArray[Any], /) -> tuple[int, int]:
    """How many places of counted draws it has put at the start, and of lost draws from the end backwards.

    There must be one more of `places` than of `rows`.
    """

def fields(
    rows: NDArray[Any],
    places: NDArray[Any],
    keys: NDArray[Any],
    rollouts: NDArray[Any],
    runners: NDArray[Any],
    seconds: NDArray[Any],
    /,
) -> None:
    """Of the rows at these `places`. A runner is given by its place among the `keys`."""

def counts(flags: NDArray[Any], sums: NDArray[Any], /) -> None:
    """How many are set in each of so many equal runs, as uint32."""
