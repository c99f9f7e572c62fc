"""What a job costs each of its replicas: memory in cells, and work in reports."""

from clippool.model.rollouts import Layout
from clippool.model.spec import Spec, StoredSpec

LARGE_CELLS = 100_000
ALWAYS_FITS_CELLS = 1_000_000  # in the memory that is set aside for a reducer, whatever its limit on shards
OPENING_WORK, CLOSING_WORK = 200, 600  # of any job
VALUES_PER_REPORT = 4  # pooling and packing so many values is as much work as saving one report
GROUP_CELLS = 16  # for the histograms that a task's leader keeps of each group
FREE_SPEC_BYTES, SPEC_BYTES_PER_CELL = 1024, 16  # a spec is held both packed and decoded
CELL_BYTES = 64
PROVENANCE_OBJECT_BYTES = 350  # of one that is a row's own, besides its `extra_bytes`


def cells_of(stored: StoredSpec) -> int:
    """A cell holds a shard or a rollout with one metric, and two more metrics take as much again.

    A job with a task is sure to get a draw of each rollout or block. What any other job's reports bring is
    counted as it comes, by `cells_in_use`.
    """
    spec, spec_cells = stored.spec, max(len(stored.packed) - FREE_SPEC_BYTES, 0) // SPEC_BYTES_PER_CELL
    if not spec.task:
        return cells_in_use(spec, spec.shards) + spec_cells
    group_cells = len(spec.groups or ()) * (GROUP_CELLS + len(spec.metrics or ()))
    return cells_in_use(spec, spec.shards + Layout.of(spec).rollouts) + group_cells + spec_cells


def cells_in_use(spec: Spec, cells: int, rows: int = 0, extra_bytes: int = 0) -> int:
    """For a table of so many cells and rows, whose provenance has so many `extra_bytes` for each row.

    A small mean shows that few rows have a provenance of their own.
    """
    held_bytes = extra_bytes + min(PROVENANCE_OBJECT_BYTES, 4 * extra_bytes)
    return cells * (len(spec.metrics or ()) // 2 + 1) + rows * held_bytes // CELL_BYTES


def work_of(spec: Spec, reports: int | None = None) -> int:
    """From its submit to its archive, with that many reports, or all that its admission lets in.

    A job with a task lets in only its opening. Its fleet runs no faster for one more job, which waits in the
    queue, so its close is paid for when it comes.
    """
    if reports is None:
        if spec.task:
            return OPENING_WORK
        reports = spec.shards
    metrics = len(spec.metrics or ()) or 1
    return (
        OPENING_WORK
        + CLOSING_WORK
        + reports
        + metrics * (reports // VALUES_PER_REPORT + len(spec.groups or ()))
    )
