"""What a job costs each of its replicas: memory in cells, and work in reports."""

from clippool.model.spec import Spec

LARGE_CELLS = 100_000
OPENING_WORK, CLOSING_WORK = 200, 600  # of any job
VALUES_PER_REPORT = 4  # pooling and packing so many values is as much work as saving one report


def cells_of(spec: Spec) -> int:
    """A cell holds a shard with one metric, and two more metrics take as much again."""
    return spec.shards * (len(spec.metrics or ()) // 2 + 1)


def work_of(spec: Spec, reports: int | None = None) -> int:
    """From its submit to its archive, with that many reports, or all."""
    reports, metrics = spec.shards if reports is None else reports, len(spec.metrics or ()) or 1
    return (
        OPENING_WORK
        + CLOSING_WORK
        + reports
        + metrics * (reports // VALUES_PER_REPORT + len(spec.groups or ()))
    )
