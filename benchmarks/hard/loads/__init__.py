"""Each module is a load. The arguments of its `run` become options, and `TINY` has them at a tiny size."""

import pkgutil
from importlib import import_module

LOADS = {
    one.name.replace("_", "-"): import_module(f"{__name__}.{one.name}")
    for one in pkgutil.iter_modules(__path__)
}
