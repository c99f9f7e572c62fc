import numpy as np
from numpy.typing import NDArray

def keep(
    held: bytearray,
    index: NDArray[np.uint64],
    rows: bytes,
    row_size: int,
    text: bytes,
    at: int,
    start: int,
    one_job: bool,
    /,
) -> tuple[int, int, list[tuple[int, int, int]]]: ...
