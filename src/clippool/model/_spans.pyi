from typing import Any

import numpy as np
from numpy.typing import NDArray

def gather(
    flat: bytes | bytearray | NDArray[Any], firsts: NDArray[np.intp], sizes: NDArray[np.intp], /
) -> bytes: ...
