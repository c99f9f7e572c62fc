from typing import Any

import numpy as np
from numpy.typing import NDArray

def gather(
    flat: bytes | bytearray | NDArray[Any], firsts: NDArray[np.intp], sizes: NDArray[np.intp], /
) -> bytes: ...
def cut(flat: bytes, firsts: NDArray[np.intp], sizes: NDArray[np.intp], /) -> list[bytes]: ...
def lengths(items: list[bytes], /) -> bytearray: ...
