"""`/metrics`, for Prometheus. Nothing here runs per report: a scrape reads counters that the reducer keeps.

A node's reducers share one port, so whichever gets the scrape asks the others, and labels each one's series.
"""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from clippool import __version__
from clippool.dispatch.steering import Steering
from clippool.model.codec import decode_extra
from clippool.model.errors import Unavailable
from clippool.model.shardset import ShardSet
from clippool.model.steering import Queue
from clippool.protocol.consensus.burst import MIN_JOBS
from clippool.protocol.placement.partitions import node_of
from clippool.protocol.reports.values import Closed, Decision
from clippool.reducer import contained
from clippool.reducer.process import Reducer
from clippool.scheduler.census import Asked
from clippool.server.buffers import Buffers
from clippool.server.routing import Request, Response, Route
from clippool.server.steering import teams_of

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
DURATION_BUCKETS_S = (0.1, 1, 10, 60, 300, 1800, 3600, 6 * 3600, 86_400)
TALLY_DELAY_S = 0.05  # the job's waiting readers are answered first
BURST_DELAY_S = 1.0  # and so are those of the jobs that close with it
STALL_S = 10  # a replica that is silent for no longer has only stalled
MISSES_JOBS_AFTER_S = 2  # one that has been silent for this long at a close may never have had the job


class _Family(NamedTuple):
    name: str
    help: str
    kind: str
    samples: list[tuple[str, dict[str, str], float]]


class _Flagged(msgspec.Struct):
    flags: dict[str, ShardSet] = {}


class _WithFlags(msgspec.Struct):
    """The rest of a result can have half a million ranges, which are only skipped."""

    result: _Flagged | None = None


_decode_flags = msgspec.json.Decoder(_WithFlags, dec_hook=decode_extra).decode


class _State(Collector):
    def __init__(self, reducer: Reducer, buffers: Sequence[Buffers]) -> None:
        self._reducer, self._buffers = reducer, buffers

    def collect(self) -> Iterator[Metric]:
        reducer = self._reducer
        capacity = reducer.admission.capacity
        ingest, admission, peers, log = reducer.ingest, reducer.admission, reducer.peers, reducer.ports.log
        dropped, held_bytes = sum(b.dropped for b in self._buffers), sum(b.held_bytes for b in self._buffers)
        for name, value, meaning in (
            ("reports_received", ingest.reports_received, "Well-formed reports from clients, resends too"),
            ("reports_refused", ingest.reports_refused, "Of those, the ones refused"),
            ("jobs_admitted", admission.jobs_admitted, "New jobs let in"),
            (
                "jobs_refused",
                admission.jobs_refused + reducer.jobs.door.jobs_refused + reducer.jobs.lines.jobs_refused,
                "New jobs refused as overload",
            ),
            ("contained_errors", contained.count, "Internal errors that held up one job or call"),
            ("clients_dropped", dropped, "Connections ended to free memory, or refused for lack of files"),
        ):
            yield CounterMetricFamily(f"clippool_{name}", meaning, value)
        partitions, backup = reducer.status.partition_counts(), reducer.status.backup()
        backup_age_s = backup.age_s if backup and backup.age_s is not None else float("inf")
        for name, level, meaning in (
            ("partitions_unavailable", partitions.unavailable, "Partitions with no majority that can vote"),
            ("partitions_under_replicated", partitions.under_replicated, "Partitions short of a replica"),
            ("partitions_crowded", partitions.crowded, "Partitions with most of their replicas in one zone"),
            ("partitions_moving", partitions.moving, "Partitions that are changing replicas"),
            ("backup_age_seconds", backup_age_s, "How much work the continuous backup may lack"),
            ("backup_problem", bool(backup and backup.problem), "1 if that backup fails or lacks something"),
            ("reducer_ready", not reducer.status.waiting_for(), "1 if it is caught up and can serve"),
            ("reducer_strained", bool(peers.heartbeats[reducer.name].short_of), "1 if it takes no new jobs"),
            ("reducer_slow", peers.heartbeats[reducer.name].stays_slow, "1 if the others work around it"),
            ("reducers_silent", sum(not peers.is_live(r) for r in peers.everyone), "Reducers it cannot hear"),
            ("open_jobs", reducer.status.open_jobs(), "Open jobs in the whole cluster"),
            ("replica_jobs", len(reducer.state.jobs), "Open jobs of which it is a replica"),
            ("replica_shards", reducer.state.open_cells, "Planned shards of its open jobs"),
            (
                "admission_rate",
                capacity.safe_rate,
                "The work that it takes each second in a surge, in reports",
            ),
            ("work_rate", capacity.done, "The work that it has lately done each second, in reports"),
            ("busy_share", capacity.busy, "The share of its time that this took"),
            ("map_version", reducer.maps.current.version, "The version of the partition map that it has"),
            ("client_buffer_bytes", held_bytes, "Requests half sent, and answers not yet read"),
            ("save_backlog_bytes", ingest.backlog_bytes, "Reports that wait for a quorum"),
            ("log_backlog_bytes", log.backlog_bytes, "Records that wait for its disk"),
            ("loop_lag_seconds", capacity.delay_s, "How long work has lately waited for it"),
        ):
            yield GaugeMetricFamily(f"clippool_{name}", meaning, level)
        zone = next((node.zone for node in peers.nodes if node.name == node_of(reducer.name)), "")
        about = GaugeMetricFamily("clippool_reducer_info", "Always 1", labels=["zone", "release"])
        about.add_metric([zone, __version__], 1)
        yield about
        with suppress(OSError):
            yield GaugeMetricFamily("clippool_disk_free_bytes", "Free space for its log", log.free_bytes())


class _Closings:
    """Counts closed jobs. Only a job's first live replica counts it, so that sums count each job once."""

    def __init__(self, reducer: Reducer, registry: CollectorRegistry) -> None:
        self._reducer = reducer
        self._jobs = Counter("clippool_jobs_closed", "Jobs closed", ["status"], registry=registry)
        for status in ("final", "incomplete", "cancelled"):
            self._jobs.labels(status)  # a series that starts at 1 shows no increase
        self._missing = Counter("clippool_shards_missing", "Shards that closed jobs lack", registry=registry)
        self._flags = Counter("clippool_reports_flagged", "Flags in results", ["flag"], registry=registry)
        self._duration = Histogram(
            "clippool_job_duration_seconds",
            "From acceptance to closing",
            buckets=DURATION_BUCKETS_S,
            registry=registry,
        )
        reducer.driver.on_decided.append(self._on_decided)

    def _on_decided(self, key: int, value: Decision) -> None:
        if isinstance(value, Closed) and not value.is_restored:
            reducers = self._reducer.replica.map.placement_of(key).reducers
            if next(filter(self._reducer.peers.is_live, reducers), None) == self._reducer.name:
                earlier = {
                    name: self._run_of(name)
                    for name in reducers[: reducers.index(self._reducer.name)]
                    if self._reducer.peers.silent_for_s(name) < MISSES_JOBS_AFTER_S
                }
                is_in_burst = len(self._reducer.state.burst) >= MIN_JOBS
                delay_s = STALL_S if earlier else BURST_DELAY_S if is_in_burst else TALLY_DELAY_S
                asyncio.get_running_loop().call_later(delay_s, self._tally, value, earlier)

    def _run_of(self, name: str) -> int:
        heartbeat = self._reducer.peers.heartbeats.get(name)
        return heartbeat.run_id if heartbeat else 0

    def _tally(self, closed: Closed, earlier: dict[str, int]) -> None:
        """`earlier` has the runs of the earlier replicas that had just gone silent. A new run only copies."""
        for name, run_id in earlier.items():
            if run_id and run_id == self._run_of(name) and self._reducer.peers.silent_for_s(name) < STALL_S:
                return  # it is back, and counts the job itself
        summary = closed.summary
        self._jobs.labels(summary.status).inc()
        self._duration.observe(max(closed.closed_ms - closed.accepted_ms, 0) / 1000)
        if result := _decode_flags(closed.body).result:
            self._missing.inc(round(summary.shards * (1 - (summary.coverage or 0))))
            for flag, shards in result.flags.items():
                self._flags.labels(flag).inc(len(shards))


class _Merged(Collector):
    def __init__(self, by_reducer: dict[str, list[_Family]]) -> None:
        self._by_reducer = by_reducer

    def collect(self) -> Iterator[Metric]:
        up = GaugeMetricFamily("clippool_reducer_up", "1 if it answered this scrape", labels=["reducer"])
        merged: dict[str, Metric] = {}
        for reducer, families in self._by_reducer.items():
            up.add_metric([reducer], bool(families))
            for family in families:
                metric = merged.setdefault(family.name, Metric(family.name, family.help, family.kind))
                for name, labels, value in family.samples:
                    metric.add_sample(name, {"reducer": reducer} | labels, value)
        yield up
        yield from merged.values()


class _Fleet(Collector):
    """Of the tasks that this node leads. So each task is on one node, and a sum over nodes is the fleet's."""

    def __init__(self, queue: Queue) -> None:
        self._queue = queue

    def collect(self) -> Iterator[Metric]:
        labels = "task", "version", "need", "state"
        rollouts = GaugeMetricFamily("clippool_fleet_rollouts", "Of open jobs", labels=labels)
        slots = GaugeMetricFamily(
            "clippool_fleet_slots", "That workers have, or jobs could use", labels=labels
        )
        for one in self._queue.pools:
            for family, state, value in (
                (rollouts, "queued", one.queued),
                (rollouts, "running", one.running),
                (slots, "free", one.free_slots),
                (slots, "total", one.total_slots),
                (slots, "wanted", one.wanted_slots),
            ):
                family.add_metric([one.task, one.version, one.need, state], value)
        yield from (rollouts, slots)
        yield GaugeMetricFamily("clippool_fleet_partial", "1 if a task may be left out", self._queue.partial)


def _plain(metric: Metric) -> _Family:
    samples = [(s.name, s.labels, float(s.value)) for s in metric.samples if not s.name.endswith("_created")]
    return _Family(metric.name, metric.documentation, metric.type, samples)


def routes(reducer: Reducer, buffers: Sequence[Buffers], steering: Steering) -> list[Route]:
    peers, registry = reducer.peers, CollectorRegistry()
    registry.register(_State(reducer, buffers))
    ProcessCollector(registry=registry)
    _Closings(reducer, registry)

    async def own_families(_: bytes) -> bytes:
        return msgspec.msgpack.encode([_plain(metric) for metric in registry.collect()])

    async def families_of(name: str) -> list[_Family]:
        try:
            return msgspec.msgpack.decode(
                await peers.call_extension(name, "metrics", b""), type=list[_Family]
            )
        except Unavailable:
            return []

    async def scrape(request: Request) -> Response:
        names = [name for name in peers.everyone if node_of(name) == node_of(reducer.name)]
        queue, families = await asyncio.gather(
            steering.queue(Asked(teams_of(request.caller), limit=0), names),
            asyncio.gather(*map(families_of, names)),
        )
        merged = _Merged(dict(zip(names, families, strict=True)))
        return Response(generate_latest(merged) + generate_latest(_Fleet(queue)), content_type=CONTENT_TYPE)

    peers.handle_extension("metrics", own_families)
    return [Route("GET", "/metrics", "read", scrape)]
