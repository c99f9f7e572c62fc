"""A write-once register at one acceptor: single-decree Paxos.

A ballot is (epoch, round, slot). Round 0 belongs to the first slot, with its own tenure as the epoch, and
needs no prepare: that replica's recovery was one for all of the partition's registers, as in Multi-Paxos.
"""

from collections.abc import Iterator

import msgspec

from clippool.protocol.reports import values
from clippool.protocol.reports.packing import unpack_slice
from clippool.protocol.reports.values import Decision, RedoDecision, Reports

Ballot = tuple[int, int, int]
NO_BALLOT: Ballot = (-1, 0, 0)


class Proposal(msgspec.Struct, frozen=True):
    """A value, with the reports that its digest names. Whoever accepts it keeps both."""

    value: Decision
    reports: Reports = Reports()
    packed: list[bytes] = []  # from format 4 on, a large `from_job`'s reports are here instead, in slices

    @property
    def carried_bytes(self) -> int:
        """Of its reports, once they are unpacked."""
        return self.reports.size_bytes + len(self.packed) * values.SLICE_BYTES

    def slices(self) -> Iterator[Reports]:
        """Its reports. No slice needs a name that it or an earlier one does not have."""
        yield Reports(names=self.reports.names)
        yield from self.reports.slices()
        yield from map(unpack_slice, self.packed)


class Register(msgspec.Struct):
    promised: Ballot = NO_BALLOT
    accepted_in: Ballot = NO_BALLOT
    accepted: Proposal | None = None
    # The submitter's proposal for a job's first register, so that any acceptor can finish the submit.
    submitted: Proposal | None = msgspec.field(default=None, name="wish")  # its name in stored logs

    @property
    def is_empty(self) -> bool:
        return self.promised == NO_BALLOT

    @property
    def carried_bytes(self) -> int:
        proposal = self.accepted or self.submitted
        return proposal.carried_bytes if proposal else 0

    def naming(self, digest: bytes) -> Proposal | None:
        for proposal in self.accepted, self.submitted:
            if proposal and not isinstance(proposal.value, RedoDecision) and proposal.value.digest == digest:
                return proposal
        return None

    def promise(self, ballot: Ballot) -> bool:
        self.promised = max(self.promised, ballot)
        return self.promised == ballot

    def accept(self, ballot: Ballot, proposal: Proposal) -> bool:
        if granted := self.promise(ballot):
            self.accepted_in, self.accepted = ballot, proposal
        return granted

    def merge(self, other: "Register") -> None:
        """Take on another acceptor's obligations, as a recovering replica must."""
        self.promised, self.submitted = max(self.promised, other.promised), self.submitted or other.submitted
        if other.accepted_in > self.accepted_in:
            self.accepted_in, self.accepted = other.accepted_in, other.accepted
