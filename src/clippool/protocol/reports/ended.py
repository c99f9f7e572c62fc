"""The rows that a worker's redo ends, though the quorum that decided it never saw them.

The redo voids what that quorum held of the worker. But a replica that hears of it late may take more, and the
worker may go on sending. So every replica drops such rows, when it learns of the redo and whenever it gets
one. A proposer knows all of its job's redos, so no result has any, whichever replica took them.

- The scores of a job token that the redo ended. No quorum can have saved them since.
- The worker's whole report of an earlier generation, once others' single rollouts make up the shard.
  That report comes last, and could not if it hid them. Until then it counts, as it would with no rival.

A job with a task needs neither, since it is redone again if it holds a report of the worker. See `verdicts`.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.grants import why_ended
from clippool.model.provenance import Provenance, Source
from clippool.model.rollouts import UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.singles import Flags, are_rollouts, shards_of_cells

ENDED_FORMAT = 12  # an earlier release would keep these rows


def why_token_ended(source: Source | None, redone: dict[int, int]) -> str:
    """Empty unless a job token sent it, and a redo has ended that. `redone` is as in `Outdated`."""
    if not isinstance(source, Provenance):
        return ""
    return why_ended(source.token.partition("/")[2], source.worker, redone)


def of_ended_tokens(layout: Layout, rows: Rows, redone: Outdated) -> Flags:
    """Pending losses stay, as they do in the redo itself."""
    keys = distinct(rows["worker"]).tolist()
    ended = [key for key in keys if why_token_ended(redone.source_of(key), redone.generations)]
    found: Flags = np.isin(rows["worker"], np.array(ended, np.uint64)) & (rows["shard"] < layout.losses_from)
    return found


def sizes_of_rows(rows: Rows) -> NDArray[np.float64]:
    """How many rollouts each whole report speaks of. For a single rollout, whether it has a score."""
    n = rows["values"][:, :, 2]
    sizes: NDArray[np.float64] = n.max(axis=1) + rows["unscored"]
    return np.where(are_rollouts(rows), (n != UNSCORED).any(axis=1), sizes)


def beaten_by_rollouts(
    layout: Layout,
    planned: int | None,
    cells: NDArray[np.uint32],
    sizes: NDArray[np.float64],
    are_outdated: Flags,
) -> Flags:
    """Whether each row is an outdated whole report whose shard's single rollouts can take its place.

    They can once they are all in, and one that is not outdated has a score. So the shard still counts.
    """
    are_whole, shards = cells < layout.shards, shards_of_cells(layout, cells)
    are_single = ~are_whole & (cells < layout.losses_from)
    begun = np.sort(shards_of_cells(layout, distinct(cells[are_single])))
    counts = begun.searchsorted(shards, "right") - begun.searchsorted(shards)
    has_sound = np.isin(shards, shards[are_single & ~are_outdated & (sizes > 0)])
    found: Flags = (
        are_whole & are_outdated & has_sound & (counts >= (planned or sizes.clip(max=layout.per_shard)))
    )
    return found
