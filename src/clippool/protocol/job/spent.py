"""What a result says of its job's spending."""

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import Draws, are_sent
from clippool.model.note import Note
from clippool.model.result import Result
from clippool.model.spending import total_of
from clippool.protocol.reports.draws.voiding import are_cut_off
from clippool.protocol.reports.values import Entry


def count_unmetered(draws: Draws) -> int:
    """The job's own draws that may have begun, and were cut off before their code had returned or raised."""
    rows = draws.array
    return int(np.count_nonzero((rows["epoch"] > 0) & ~are_sent(rows) & are_cut_off(rows)))


def with_spent(result: Result, entry: Entry, note: Note, unmetered: int) -> Result:
    spent = dict.fromkeys(entry.spec.budget or (), 0.0) | total_of(note.spent)
    result = replace(result, spent=dict(sorted(spent.items())))
    return replace(result, unmetered_draws=entry.unmetered_draws + unmetered) if entry.spec.task else result
