"""Keeps an earlier submit from making a job after its id was refused with 429.

The earlier one may be stuck at a replica that is cut off, paused or down. So all replicas but one confirm
that they know nothing of the id, and each of them *fences* it: it will not give its first vote to a submit
that was made before the refusal. A restart forgets the fences, and so fences every id.

A proposer votes for a new job only after another replica has. So one that is stuck holds its proposal only in
memory, and gives it up when it meets a fence. Any proposal that has a vote is known to two replicas, the
voter and the proposer, so no refusal can have missed it, and it is finished whatever the fences say. If the
proposer has restarted since, see `Replica.settled_version`.

A fence only withholds votes, so two ids may share one. A submit that meets one is made again with a later
time, if its caller still waits.
"""

import numpy as np

from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.shared_clock import SharedClock
from clippool.protocol.messages import Accept, Fenced, Prepare, Submit
from clippool.protocol.register import NO_BALLOT
from clippool.protocol.reports.values import Entry

SLOTS = 2**19  # ids share them, so that any number of refusals takes 4 MB


class RefusedIds:
    def __init__(self, replica: Replica, clock: SharedClock) -> None:
        self._replica, self._clock, self._refused_ms = replica, clock, np.zeros(SLOTS, np.int64)
        self.latest_ms, self._recovered_at = 0, clock.now()

    def fence(self, key: int, refused_ms: int) -> None:
        self._refused_ms[key % SLOTS] = max(self._refused_ms.item(key % SLOTS), refused_ms)
        self.latest_ms = max(self.latest_ms, refused_ms)

    def fence_all(self) -> None:
        """After a recovery, in place of the fences that its slots' earlier holders had."""
        self._recovered_at = self._clock.now()

    def answer_to(self, request: Submit | Prepare | Accept) -> Fenced | None:
        """None unless the request is for a proposal that is fenced off."""
        if isinstance(request, Prepare):
            value = request.submitted.value if request.submitted and not request.insists else None
        else:
            value = request.value if isinstance(request, Accept) else request.proposal.value
        key, replica = request.key, self._replica
        if not isinstance(value, Entry):
            return None
        refused_ms = max(self._refused_ms.item(key % SLOTS), self._clock.ms(self._recovered_at))
        if (
            value.stamp_ms >= refused_ms
            or ((job := replica.state.jobs.get(key)) and (job.entry or job.is_sealed))
            or not replica.votes_on(key, request.version)
            or not replica.needs_job(key)
        ):
            return None
        return Fenced(key, NO_BALLOT if isinstance(request, Submit) else request.ballot, refused_ms)
