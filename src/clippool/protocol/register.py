"""A write-once register at one acceptor: single-decree Paxos.

A ballot is (epoch, round, slot). Round 0 belongs to the first slot, with its own tenure as the epoch, and
needs no prepare: that replica's recovery was one for all of the partition's registers, as in Multi-Paxos.
"""

import msgspec

from clippool.protocol.values import Decision, RedoDecision, Reports

Ballot = tuple[int, int, int]
NO_BALLOT: Ballot = (-1, 0, 0)


class Proposal(msgspec.Struct, frozen=True):
    """A value, with the reports that its digest names. Whoever accepts it keeps both."""

    value: Decision
    reports: Reports = Reports()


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
        return len(proposal.reports.rows) if proposal else 0

    def reports_named(self, digest: bytes) -> Reports | None:
        for proposal in self.accepted, self.submitted:
            if proposal and not isinstance(proposal.value, RedoDecision) and proposal.value.digest == digest:
                return proposal.reports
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
