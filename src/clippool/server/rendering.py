"""The JSON of answers that can be very large, in parts that each take under a millisecond."""

from collections.abc import Iterator

from msgspec.structs import replace

from clippool.model.codec import RANGES_AT_ONCE, json_ranges, to_json
from clippool.model.job import Job
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.protocol.reports.values import Reports
from clippool.server.bodies import Body, LargeBody
from clippool.server.explaining import counted_reports

VALUES_AT_ONCE = 400  # reports times metrics
BYTES_AT_ONCE = 2**16  # as stored, so that reports with large provenance go a few at a time


def reports(spec: Spec, counted: Reports) -> Iterator[bytes]:
    step = min(VALUES_AT_ONCE // (len(spec.metric_names) or 1), counted.rows_in(BYTES_AT_ONCE))
    yield b'{"reports":['
    for at in range(0, len(counted.array), step):
        yield b"," * bool(at) + to_json(list(counted_reports(spec, counted, at, at + step)))[1:-1]
    yield b"]}"


async def running_job(job: Job) -> Body:
    if not (progress := job.progress) or progress.counted.range_count <= RANGES_AT_ONCE:
        return to_json(job)
    bare = to_json(replace(job, progress=replace(progress, counted=ShardSet(), missing=ShardSet())))
    # The last match, since the spec before it may hold the same text.
    head, _, tail = bare.rpartition(b'"counted":[],"missing":[]')

    def parts() -> Iterator[bytes]:
        yield head + b'"counted":['
        yield from json_ranges(progress.counted)
        yield b'],"missing":['
        yield from json_ranges(progress.missing)
        yield b"]" + tail

    return await LargeBody.of(parts())
