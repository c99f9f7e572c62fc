"""Keeps an earlier submit from making a job after its id was refused with 429.

The earlier one may be stuck at a replica that is cut off, paused or down. So each replica of the quorum that
confirms the id as unused also *fences* it: while it knows nothing of that job, it will not vote for a
proposal that was made before the refusal. A proposer that every other replica fences off withdraws its
proposal, which nobody can have chosen.

A fence only withholds votes, so it may be forgotten, shared by two ids, or overridden, and no register is the
worse for it. A proposer does override it if it can neither win nor withdraw, since its value may be chosen.
"""

import numpy as np

from clippool.protocol.messages import Accept, Fenced, Prepare, Submit
from clippool.protocol.register import NO_BALLOT
from clippool.protocol.replica import Replica
from clippool.protocol.values import Entry

FENCING_FORMAT = 4
SLOTS = 2**19  # ids share them, so that any number of refusals takes 4 MB


class RefusedIds:
    def __init__(self, replica: Replica) -> None:
        self._replica, self._refused_ms = replica, np.zeros(SLOTS, np.int64)
        self.latest_ms = self._of_all_ms = 0

    def fence(self, key: int, refused_ms: int) -> None:
        if self._replica.map.known_format >= FENCING_FORMAT:
            self._refused_ms[key % SLOTS] = max(self._refused_ms.item(key % SLOTS), refused_ms)
            self.latest_ms = max(self.latest_ms, refused_ms)

    def fence_all(self, refused_ms: int) -> None:
        """After a restart, in place of the fences that it may have had."""
        self._of_all_ms, self.latest_ms = max(self._of_all_ms, refused_ms), max(self.latest_ms, refused_ms)

    def answer_to(self, request: Submit | Prepare | Accept) -> Fenced | None:
        """None unless the request is for a proposal that is fenced off."""
        if isinstance(request, Prepare):
            value = request.submitted.value if request.submitted and not request.insists else None
        else:
            value = request.value if isinstance(request, Accept) else request.proposal.value
        key, replica = request.key, self._replica
        refused_ms = max(self._refused_ms.item(key % SLOTS), self._of_all_ms)
        if not isinstance(value, Entry) or value.accepted_ms >= refused_ms:
            return None
        if (
            key in replica.state.jobs
            or not replica.votes_on(key, request.version)
            or not replica.needs_job(key)
        ):
            return None
        return Fenced(key, NO_BALLOT if isinstance(request, Submit) else request.ballot, refused_ms)
