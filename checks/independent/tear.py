"""Spoils the end of a stopped node's logs: the reducers', and the ledger member's."""

import argparse
import os
import random
from pathlib import Path


def tear(path, how):
    """`torn` adds part of a write. The others lose synced bytes too, so they count as one bad disk."""
    written = path.read_bytes().rstrip(b"\0")
    end = len(written)
    with open(path, "r+b") as file:
        if how == "torn":
            file.seek(end + 8 - end % 8)
            file.write(random.randbytes(700))
        elif how == "cut":
            file.truncate(max(0, end - random.randrange(20_000, 60_000)))
        elif how == "hole":
            file.seek(max(0, end - 20_000) // 4096 * 4096)
            file.write(bytes(4096))
        file.flush()
        os.fsync(file.fileno())
    print(f"{how}: {path}, which had {end:,} bytes")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the node's data folder")
    parser.add_argument("how", choices=["torn", "cut", "hole"])
    args = parser.parse_args()
    for folder in [*args.data.glob("reducer-*/log"), *args.data.glob("ledger/member/wal")]:
        tear(max([*folder.glob("*.log"), *folder.glob("*.wal")]), args.how)
