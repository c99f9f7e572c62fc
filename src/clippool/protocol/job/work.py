"""What a job costs each of its replicas: memory in cells, and work in reports."""

from clippool.model.spec import Spec, StoredSpec

LARGE_CELLS = 100_000
OPENING_WORK, CLOSING_WORK = 200, 600  # of any job
VALUES_PER_REPORT = 4  # pooling and packing so many values is as much work as saving one report
FREE_SPEC_BYTES, SPEC_BYTES_PER_CELL = 1024, 16  # a spec is held both packed and decoded


def cells_of(stored: StoredSpec) -> int:
    """A cell holds a shard with one metric, and two more metrics take as much again."""
    spec, spec_cells = stored.spec, max(len(stored.packed) - FREE_SPEC_BYTES, 0) // SPEC_BYTES_PER_CELL
    return spec.shards * (len(spec.metrics or ()) // 2 + 1) + spec_cells


def work_of(spec: Spec, reports: int | None = None) -> int:
    """From its submit to its archive, with that many reports, or all."""
    reports, metrics = spec.shards if reports is None else reports, len(spec.metrics or ()) or 1
    return (
        OPENING_WORK
        + CLOSING_WORK
        + reports
        + metrics * (reports // VALUES_PER_REPORT + len(spec.groups or ()))
    )
