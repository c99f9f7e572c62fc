"""Keeps a reducer's numpy off the vector instructions that its processor runs badly.

On AMD's Zen 4, numpy's sorts are five times slower with AVX-512 than without. See journal/5662.
"""

import re
from contextlib import suppress
from pathlib import Path

import numpy as np

CPUINFO = Path("/proc/cpuinfo")
_ZEN_4 = re.compile(r"vendor_id\s*: AuthenticAMD\ncpu family\s*: 25\n")  # or Zen 3, which has no AVX-512


def numpy_environment() -> dict[str, str]:
    with suppress(OSError):
        if _ZEN_4.search(CPUINFO.read_text()):
            found = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])
            widest = [name for name in found if name.startswith(("AVX512", "X86_V4"))]
            return {"NPY_DISABLE_CPU_FEATURES": " ".join(widest)}
    return {}
