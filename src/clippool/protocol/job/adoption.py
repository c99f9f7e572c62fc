"""How a replica takes another's draws. What a new leader did not read never happened.

A table is labelled with the epoch that its replica has *adopted*. It has all that this epoch's leader read,
and otherwise only rows that this leader wrote. So tables of one epoch merge, and a later table replaces an
earlier one, whose extra rows no quorum had. Sent rows and a `from_job`'s are no leader's, and always merge.

A large table is replaced a few blocks at a time, and gets its new label last. That is safe, since the later
table has every row that a quorum took in an earlier epoch. `proofs/epochs.pml` is the model.
"""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import are_written
from clippool.model.note import Note
from clippool.protocol.messages import Copy
from clippool.protocol.reports.draws._rows import BLOCK
from clippool.protocol.reports.draws.sent import only
from clippool.protocol.reports.draws.table import DrawTable
from clippool.protocol.reports.draws.voiding import Flags
from clippool.protocol.reports.values import Reports
from clippool.protocol.timing import CALL_TIMEOUT_S

SILENT_DONOR_S = CALL_TIMEOUT_S  # after this, a replica may turn to an earlier table than the one it began


@dataclass
class Adoption:
    """A later table that a replica is partway through. A restart forgets this, and it begins again."""

    adopted: int
    has_blocks: Flags
    heard_at: float
    last: Copy | None = None  # to take last: the label, and its donor's note

    @classmethod
    def after(cls, own: "Adoption | None", table: DrawTable, copy: Copy, now: float) -> "Adoption | None":
        """The one that is under way once this copy has come."""
        if copy.adopted < table.adopted or not (copy.draw_sums or copy.reports.draws.rows):
            return own
        if own and (own.adopted == copy.adopted or own.outlasts(copy, now)):
            return own
        is_later = copy.adopted > table.adopted
        return cls(copy.adopted, np.zeros(table.blocks, bool), now) if is_later else None

    def outlasts(self, copy: Copy, now: float) -> bool:
        return copy.adopted < self.adopted and now < self.heard_at + SILENT_DONOR_S

    @property
    def next_rollout(self) -> int:
        return int(self.has_blocks.argmin()) * BLOCK

    def take_blocks(self, table: DrawTable, copy: Copy, now: float) -> bytes:
        """Gives the rollouts that the copy replaces, as uint32. It lacks the blocks that were alike."""
        theirs = np.frombuffer(copy.draw_sums, "<u8")[: max(table.blocks - copy.first_block, 0)]
        blocks = copy.first_block + np.arange(len(theirs))
        are_alike = table.block_sums().take(blocks) == theirs
        have_come = (theirs == 0) | np.isin(blocks, copy.reports.draws.array["rollout"] // BLOCK)
        replaced = blocks[have_come & ~are_alike & ~self.has_blocks.take(blocks)]
        self.has_blocks[blocks[have_come | are_alike]], self.heard_at = True, now
        if not self.last or copy.note != Note():
            self.last = Copy(copy.key, copy.entry, copy.redos, Reports(), copy.note, 0, adopted=self.adopted)
        return table.at_odds(replaced, copy.reports.draws.array).astype("<u4").tobytes()


def as_taken(copy: Copy, table: DrawTable, adoption: Adoption | None, now: float) -> Copy:
    """What of the copy may go into the table, and so into the log."""
    taken = replace(copy, adopted=0, first_block=0, draw_sums=b"")
    if copy.adopted == table.adopted and not adoption:
        return taken
    takes_blocks = np.zeros(table.blocks, bool)
    if adoption and copy.adopted == adoption.adopted:
        taken.replaced, takes_blocks = adoption.take_blocks(table, copy, now), adoption.has_blocks
    elif adoption and copy.adopted == table.adopted:
        takes_blocks = ~adoption.has_blocks
    rows = (draws := copy.reports.draws).array
    are_taken = ~are_written(rows) | takes_blocks.take(rows["rollout"] // BLOCK)
    taken.reports = replace(copy.reports, draws=only(draws, are_taken))
    taken.note = _without_leaders_word(copy.note)
    return taken


def _without_leaders_word(note: Note) -> Note:
    """That a job awaits nothing more is true only of the table of the leader that said so."""
    has_ended = note.map_ended and not note.is_over
    return replace(note, map_ended=has_ended, is_over=False, is_over_budget=False)
