"""A large proposal's reports travel, and are logged, apart from the messages that carry it.

Such a message is `WithBlob`: it has a `Label` in place of the reports. Its receiver fetches and logs them a
`Piece` at a time, and only then reads the message, which the protocol sees as a delay or a loss. So whoever
accepts a value still has its reports on disk, and a message that is sent again costs nothing.
"""

import math
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from clippool.protocol.messages import (
    Accept,
    Copy,
    Donation,
    Label,
    Message,
    Piece,
    Prepare,
    Promise,
    Submit,
    WithBlob,
    decode_message,
    encode,
)
from clippool.protocol.register import Proposal
from clippool.protocol.reports import values
from clippool.protocol.reports.joining import Joiner
from clippool.protocol.reports.many_sources import Sources, with_room
from clippool.protocol.reports.values import RedoDecision, Reports

Content = Reports | list[bytes]  # a proposal's reports, or its packed slices


def _changed(message: Any, change: Callable[[Proposal], Proposal]) -> Any:
    """The message with each of its proposals changed, in a fixed order."""

    def of(proposal: Proposal | None) -> Proposal | None:
        return proposal and change(proposal)

    match message:
        case Submit():
            return replace(message, proposal=change(message.proposal))
        case Prepare():
            return replace(message, submitted=of(message.submitted))
        case Promise():
            return replace(message, accepted=of(message.accepted))
        case Accept():
            new = change(Proposal(message.value, message.reports or Reports(), message.packed))
            return replace(message, reports=message.reports and new.reports, packed=new.packed)
        case Copy(register=register) if register:
            both = replace(register, accepted=of(register.accepted), submitted=of(register.submitted))
            return replace(message, register=both)
        case Donation():
            return replace(message, copies=[_changed(copy, change) for copy in message.copies])
    return message


_CARRIED_BYTES: dict[type, Callable[[Any], int]] = {
    Submit: lambda one: one.proposal.carried_bytes,
    Prepare: lambda one: one.submitted.carried_bytes if one.submitted else 0,
    Promise: lambda one: one.accepted.carried_bytes if one.accepted else 0,
    Accept: lambda one: one.reports.size_bytes if one.reports else len(one.packed) * values.SLICE_BYTES,
    Copy: lambda one: one.register.carried_bytes if one.register else 0,
    Donation: lambda one: max(map(_CARRIED_BYTES[Copy], one.copies), default=0),
}


def is_bulky(message: object) -> bool:
    size = _CARRIED_BYTES.get(type(message))
    return bool(size and size(message) > values.SLICE_BYTES)


def with_blob(message: Message) -> tuple[WithBlob, dict[Label, Content]]:
    """The message without its large proposals' reports, and those."""
    labels: list[Label | None] = []
    contents: dict[Label, Content] = {}

    def emptied(proposal: Proposal) -> Proposal:
        if proposal.carried_bytes <= values.SLICE_BYTES or isinstance(proposal.value, RedoDecision):
            labels.append(None)
            return proposal
        reports, packed = proposal.reports, proposal.packed
        metrics = 0 if packed else reports.metrics
        label = Label(proposal.value.digest, bool(packed), len(packed) or reports.length, metrics)
        labels.append(label)
        contents[label] = packed or reports
        return Proposal(
            proposal.value, Reports(b"", reports.names if packed else {}, reports.metrics, reports.stamps)
        )

    return WithBlob(encode(_changed(message, emptied)), labels), contents


class Blob:
    """The reports of one label, or as many of their pieces as have come from one `source`."""

    def __init__(self, label: Label) -> None:
        self.label, self.source, self.used_at = label, "", -math.inf
        self.content: Content | None = None
        self.logged = 0  # how much of its size
        self.segment: float = math.inf  # of the log, from which on its pieces lie
        self._gathered: Joiner | list[bytes] = []
        self._names: Sources = {}

    @property
    def is_logged(self) -> bool:
        return self.logged == self.label.size

    def piece(self, start: int) -> Piece | None:
        if (content := self.content) is None:
            return None
        if isinstance(content, list):
            return Piece(self.label, start, content[start])
        piece = content.piece(start)
        rest = replace(piece, rows=b"", names={})
        return Piece(self.label, start, piece.rows, dict(piece.names) if self.label.metrics else {}, rest)

    def add(self, piece: Piece) -> None:
        """Take a piece that is being logged. The first begins afresh, and one out of turn is ignored."""
        label = self.label
        if piece.start not in (0, self.logged):
            return
        part = replace(piece.rest or Reports(metrics=label.metrics or 1), rows=piece.data)
        self.logged = piece.start + (1 if label.is_packed else part.length)
        if self.content is not None:
            return
        if not piece.start:
            self._gathered = [] if label.is_packed else Joiner(label.size)
        if isinstance(gathered := self._gathered, list):
            gathered.append(piece.data)
        else:
            gathered.add(part)
        self._names = with_room(self._names)
        self._names.update(piece.names)
        if self.is_logged:
            whole = gathered if isinstance(gathered, list) else replace(gathered.whole(), names=self._names)
            self.content, self._gathered = whole, []

    def offer(self, content: Content) -> None:
        """Give it the whole content, for other reducers to fetch."""
        if self.content is None:  # what another reducer has sent so far may be packed otherwise
            self.content, self._gathered, self.source, self.logged = content, [], "", 0


class Blobs(dict[Label, Blob]):
    def __missing__(self, label: Label) -> Blob:
        return self.setdefault(label, Blob(label))

    def have_logged(self, message: WithBlob) -> bool:
        return all(label in self and self[label].is_logged for label in message.labels if label)

    def opened(self, message: WithBlob) -> Any:
        """The message as it was. Call only if they `have_logged` it."""
        labels = iter(message.labels)

        def filled(proposal: Proposal) -> Proposal:
            if not (label := next(labels)):
                return proposal
            if not isinstance(content := self[label].content, Reports):
                return replace(proposal, packed=content)
            sent = proposal.reports
            names = content.names if label.metrics else sent.names
            return replace(
                proposal, reports=replace(content, names=names, metrics=sent.metrics, stamps=sent.stamps)
            )

        return _changed(decode_message(message.message), filled)

    @property
    def logged_bytes(self) -> int:
        return sum(one.logged * (values.SLICE_BYTES if one.label.is_packed else 1) for one in self.values())
