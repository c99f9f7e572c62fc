"""Which replicas' late reports a backup has. Only a quorum is sure to hold each, so it needs a quorum's.

Replicas nearly always agree. A copy that was taken from one stands for all that list the same digest.
"""

from array import array
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.server.supervised import Listing
from clippool.storage.encoding import is_one_slice, unpack_reports
from clippool.storage.index import Keys, mixed, partitions_of
from clippool.storage.late_owed import Debt, table_of
from clippool.storage.late_packed import tag_in
from clippool.storage.late_tags import tags_of
from clippool.storage.segment import TABLE


class _Listed(NamedTuple):
    keys: Keys  # ascending: the jobs of which it has late reports, or may have
    marks: Keys  # each stands for a job and for those reports
    vouches: set[int]  # the partitions in which it has lost none
    from_ms: int  # those of jobs that closed before then may have expired
    restored: Keys  # except these
    unpaid: Rows  # as in `Listing.unpaid_late`
    is_in_doubt: bool


def _unpaid(listed: _Listed, jobs: Keys, closed_ms: Keys) -> Rows:
    """Less those of other jobs, which may have had the same ids."""
    rows = listed.unpaid[np.isin(listed.unpaid["key"], jobs)]
    return rows.compress(closed_ms.take(jobs.searchsorted(rows["key"])) == rows["closed_ms"])


def _are_kept(listed: _Listed, jobs: Keys, closed_ms: Keys) -> NDArray[np.bool_]:
    is_kept: NDArray[np.bool_] = (closed_ms >= listed.from_ms) | np.isin(jobs, listed.restored)
    return is_kept & ~np.isin(jobs, _unpaid(listed, jobs, closed_ms)["key"])


class LateCopies:
    def __init__(self) -> None:
        self._listed: dict[str, _Listed] = {}
        self._copied = array("Q")  # marks
        # By key, the digests of copies that their rows do not give. Releases before 0.8 counted repeats too.
        self.unproven: dict[int, list[int]] = {}

    def reducers(self) -> list[str]:
        return list(self._listed)

    def note_listing(self, reducer: str, keys: Keys, pages: Sequence[Listing], voting: set[int]) -> None:
        digests = np.frombuffer(b"".join(page.late for page in pages), np.uint64)
        keys, digests = keys[digests != 0], digests[digests != 0]
        vouches = set() if (is_in_doubt := any(page.doubts_late for page in pages)) else voting
        from_ms = max(page.late_from_ms for page in pages)
        restored = np.array(pages[0].restored_late, np.uint64)
        marks, unpaid = mixed(keys) ^ digests, np.concatenate([table_of(page.unpaid_late) for page in pages])
        self._listed[reducer] = _Listed(keys, marks, vouches, from_ms, restored, unpaid, is_in_doubt)

    def latest_from_ms(self) -> int:
        """Some replica has dropped, as expired, the late reports of jobs that closed before then."""
        return max((listed.from_ms for listed in self._listed.values()), default=0)

    def note_copied(self, reducer: str, lates: Mapping[int, bytes | None]) -> None:
        if not len((listed := self._listed[reducer]).keys):
            return
        places = listed.keys.searchsorted(keys := np.fromiter(lates, np.uint64, len(lates)))
        places = places[listed.keys.take(places, mode="clip") == keys]
        keys, marks = listed.keys.take(places), listed.marks.take(places)
        self._copied.frombytes(marks.tobytes())
        digests = zip(keys.tolist(), (marks ^ mixed(keys)).tolist(), strict=True)
        copies = [(key, digest, late) for key, digest in digests if (late := lates[key])]
        of_small = iter(tags_of([unpack_reports(late) for _, _, late in copies if is_one_slice(late)]))
        for key, digest, late in copies:
            if digest != (next(of_small) if is_one_slice(late) else tag_in(late)):
                self.unproven.setdefault(key, []).append(digest)

    def note_broken(self, reducer: str, debts: list[Debt]) -> None:
        """Its copies of these jobs have holes. No rows give the digests that it listed, so these stand in."""
        listed, owed = self._listed[reducer], table_of(debts)
        are_sound = ~np.isin(listed.keys, owed["key"])
        self._listed[reducer] = listed._replace(
            keys=listed.keys[are_sound], marks=listed.marks[are_sound], unpaid=np.append(listed.unpaid, owed)
        )

    def wanted_from(self, reducer: str, jobs: Keys) -> Keys:
        """Those of the jobs for which it has late reports that were not copied yet."""
        listed = self._listed[reducer]
        keys = listed.keys[~np.isin(listed.marks, np.array(self._copied, np.uint64))]
        return keys[np.isin(keys, jobs)]

    def digests_of(self, jobs: Keys, closed_ms: Keys) -> Rows:
        """The different digests that replicas listed of these ascending jobs, in the same order. One that has
        lost a job's reports still knows theirs."""
        tables = [table_of([])]
        for listed in self._listed.values():
            keys = listed.keys[is_asked := np.isin(listed.keys, jobs)]
            table = np.zeros(len(keys), TABLE)
            table["key"], table["tag"] = keys, mixed(keys) ^ listed.marks[is_asked]
            table["closed_ms"] = closed_ms.take(jobs.searchsorted(keys))
            tables += table, _unpaid(listed, jobs, closed_ms)
        table = np.concatenate(tables)
        table = table.take(np.unique(mixed(table["key"]) ^ table["tag"], return_index=True)[1])
        return table.take(np.lexsort((table["tag"], table["key"])))

    def show_loss(self, jobs: Keys, closed_ms: Keys, silent: Container[str]) -> NDArray[np.bool_]:
        """For each job, whether a replica may have lost late reports. Falling `silent` is no sign of that."""
        lost = np.zeros(len(jobs), bool)
        for reducer, listed in self._listed.items():
            lost |= ~_are_kept(listed, jobs, closed_ms) | listed.is_in_doubt
            if reducer not in silent:
                lost |= np.isin(jobs, self.wanted_from(reducer, jobs))
        return lost

    def are_short(self, jobs: Keys, closed_ms: Keys, partition_map: PartitionMap) -> NDArray[np.bool_]:
        """For each job, whether the late reports of fewer than a quorum were copied."""
        partitions, votes = partitions_of(jobs), np.zeros(len(jobs), np.uint8)
        for reducer, listed in self._listed.items():
            vouches = np.isin(np.arange(PARTITIONS), list(listed.vouches)).take(partitions)
            is_kept = _are_kept(listed, jobs, closed_ms)
            votes += vouches & is_kept & ~np.isin(jobs, self.wanted_from(reducer, jobs))
        quorums = np.array([partition_map.placement(partition).quorum for partition in range(PARTITIONS)])
        short: NDArray[np.bool_] = votes < quorums.take(partitions)
        return short
