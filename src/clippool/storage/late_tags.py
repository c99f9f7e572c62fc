"""A chain of late reports has a tag: the sum of a hash of each row, with its stamp.

So the tag that a chain had at a hole names the rows that were lost, and can prove that a copy has them all.
Where no such sum is known, a row has a tag of its own, without its stamp, which a resend would change.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from clippool.model.rows import Rows
from clippool.protocol.reports.late import stamps_of
from clippool.protocol.reports.values import Reports
from clippool.storage.index import MASK, Keys, mixed, row_hashes

NEWEST_ROWS = 16
UNKNOWN_TAG = 1  # of a chain that no copy is known to equal
RESTORED = 0x5265_7374_6F72_6564  # added to the tag of a chain with that mark, so that replicas copy the mark


def hashes(rows: Rows, stamps: Keys) -> Keys:
    return stamped(row_hashes(rows), stamps)


def stamped(unstamped: Keys, stamps: Keys) -> Keys:
    hashed: Keys = mixed(unstamped ^ stamps)
    return hashed


def tag_of(reports: Reports, *, is_restored: bool = False) -> int:
    return int(hashes(reports.array, stamps_of([reports])).sum()) + RESTORED * is_restored & MASK


def tags_of(sets: Sequence[Reports]) -> list[int]:
    """Each one's `tag_of`. For many small sets, it is far quicker to hash their rows together."""
    tags = np.zeros(len(sets), np.uint64)
    for metrics in {one.metrics for one in sets}:
        alike = {at: one for at, one in enumerate(sets) if one.metrics == metrics}
        rows = Reports(b"".join(one.rows for one in alike.values()), {}, metrics).array
        sums = np.append(np.uint64(0), hashes(rows, stamps_of(list(alike.values()))).cumsum())
        ends = np.cumsum([0, *(len(one.rows) // rows.itemsize for one in alike.values())])
        tags[list(alike)] = np.diff(sums.take(ends))
    found: list[int] = tags.tolist()
    return found


def newest_tags(reports: Reports) -> list[int]:
    """The newest rows' own tags, newest first. A copy that has these rows was made after the others came."""
    newest = stamps_of([reports]).argsort(kind="stable")[::-1][:NEWEST_ROWS]
    return row_hashes(reports.array).take(newest).tolist() if reports.rows else []


def tag_for_all(lost: Sequence[int]) -> int:
    """For a chain that lacks the rows of these tags. No one copy has the tag of several."""
    return lost[0] if len(lost) == 1 else sum(map(mixed, lost)) & MASK


def unfound(lost: Iterable[int], parts: Sequence[Reports]) -> list[int]:
    """Those of the tags whose rows are not proven to be among the parts'.

    A replica has all the rows up to some time, unless it missed one. So that is the only kind of subset that
    is tried: by the rows' stamps, and by the order in which they are given.
    """
    sums = [np.zeros(1, np.uint64)]
    if parts := [part for part in parts if part.rows]:
        hashed = np.concatenate([hashes(part.array, stamps_of([part])) for part in parts])
        sums += hashed.cumsum(), hashed.take(stamps_of(parts).argsort(kind="stable")).cumsum()
        sums += [row_hashes(part.array) for part in parts]
    known = np.concatenate(sums)
    return [
        tag for tag in lost if np.uint64(tag) not in known and np.uint64(tag - RESTORED & MASK) not in known
    ]
