"""The open jobs that a recovering replica gets from a donor: in pages, without the reports that it has."""

from collections.abc import Iterator
from itertools import chain

import numpy as np

from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.job.comparing import holds, overlap, to_bitmap
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Copy, Decide, Donation, Recover, encode
from clippool.protocol.placement.partitions import PARTITION_SHIFT, PARTITIONS, partition_of
from clippool.protocol.reports import values
from clippool.protocol.reports.late import LateRows, by_job
from clippool.protocol.reports.tables import WHOLE

JOB_BYTES = 8_000  # a job's fixed cost, counted against a page's size
COMPARED_SHARD_BYTES = 8  # the cost of a shard that is only compared, in the same units
FAILURE_BYTES = 40  # besides its texts
MAX_PAGE_JOBS = 200


def _keys(state: State, partitions: list[int], after: int) -> Iterator[int]:
    """Ascending. Each page asks again, so nothing here may take a step of Python for every job."""
    keys = np.fromiter(chain(state.jobs, state.unarchived), np.uint64)
    is_wanted = np.zeros(PARTITIONS, bool)
    is_wanted[partitions] = True
    keys = np.sort(keys[is_wanted[keys >> np.uint64(PARTITION_SHIFT)]])
    return map(int, keys[keys.searchsorted(np.uint64(after), "right") if after >= 0 else 0 :])


def donate(state: State, recover: Recover, after: int, donation: Donation, now: float) -> None:
    """Fills in one page."""
    if after < 0:
        wanted = set(recover.partitions)
        donation.late = by_job(state.late, where=lambda key: partition_of(key) in wanted)
    size, donation.next = 0, recover.last
    for key in _keys(state, recover.partitions, after):
        if recover.last is not None and key > recover.last:
            return
        job = state.jobs.get(key)
        for part, is_last in _parts(job, recover.start if key == after + 1 else 0):
            if size > values.SLICE_BYTES:
                donation.next, donation.start = key - 1, part.start or 0
                return
            size += JOB_BYTES
            if not job:
                donation.closed.append(Decide(key, 0, closed := state.unarchived[key].closed))
                size += len(closed.body)
                continue
            have, sums = recover.have.get(key, b""), recover.draw_sums.get(key, b"")
            copy = job.copy(
                state.names, now, but=have, their_sums=sums, part=part, whole=is_last, with_outranked=True
            )
            donation.copies.append(copy)
            size += sum(FAILURE_BYTES + len(one.error) + len(one.worker) for one in copy.note.failures)
            size += len(encode(copy.redos)) if copy.redos else 0
            if job.entry:
                compared = min(part.stop, job.table.cells) - part.start
                size += (
                    copy.reports.size_bytes + len(job.entry.stored.packed) + COMPARED_SHARD_BYTES * compared
                )
                if have and (shared := overlap(job.table, have, part)):
                    donation.overlaps.append((key, shared))
                    size += len(shared.shards)


def _parts(job: JobReplica | None, start: int) -> Iterator[tuple[slice, bool]]:
    parts = job.table.slices_to_copy(start) if job and job.entry else [WHOLE]
    return ((part, part is parts[-1]) for part in parts)


class Receiver:
    """Asks one donor for page after page, until `is_done`."""

    def __init__(self, replica: Replica, partitions: list[int]) -> None:
        self._replica, self._state, self._partitions = replica, replica.state, partitions
        self._after, self._start, self.is_done = -1, 0, False
        self._differing: set[int] = set()  # jobs in which some shard's report differs from the donor's

    def late_request(self) -> Recover:
        """For a first page with no jobs. It has the late reports that the donor has yet to archive."""
        return Recover(self._replica.map.version, self._partitions, after=-1, last=-1)

    def take_late(self, donation: Donation) -> None:
        # Skip late reports that are already here: replicas that recover from each other get their own back.
        held = (
            {(key, reports.rows) for key, _, reports in by_job(self._state.late)} if donation.late else set()
        )
        for key, closed_ms, reports in donation.late:
            if (key, reports.rows) not in held:
                self._replica.keep_late(LateRows.of(key, closed_ms, reports))

    def request(self) -> Recover:
        recover = Recover(self._replica.map.version, self._partitions, self._after, self._start)
        size = 0
        for key in _keys(self._state, self._partitions, self._after):
            if (
                len(recover.have) + len(recover.draw_sums) >= MAX_PAGE_JOBS
                or size > values.SLICE_BYTES / COMPARED_SHARD_BYTES
            ):
                recover.last = key - 1
                break
            job = self._state.jobs.get(key)
            if job and job.entry and job.table.count and key not in self._differing:
                recover.have[key] = to_bitmap(job.table.seen())
                size += job.table.shards
            if job and job.entry and job.table.draws.count:
                recover.draw_sums[key] = job.table.draws.sums()
                size += job.table.cells
        return recover

    def take(self, donation: Donation, now: float) -> None:
        replica, state = self._replica, self._state
        for copy in donation.copies:
            replica.on_copy(copy, now)
        for decide in donation.closed:
            replica.on_decide(decide, now)
        differing = {
            key
            for key, shared in donation.overlaps
            if (job := state.jobs.get(key)) and not (job.entry and holds(job.table, shared))
        }
        self._differing |= differing
        if differing:
            return  # so the same page is asked for again
        if unadopted := [one.key for one in donation.copies if one.register and self._is_behind(one)]:
            self._after, self._start = unadopted[0] - 1, 0  # either table has changed between its pages
        elif donation.next is None:
            self.is_done = True
        else:
            self._after, self._start = donation.next, donation.start

    def _is_behind(self, copy: Copy) -> bool:
        job = self._state.jobs.get(copy.key)
        is_behind = bool(job and job.entry and job.table.draws.adopted < copy.adopted)
        return is_behind and self._replica.needs_job(copy.key)
