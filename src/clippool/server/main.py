"""Starts one reducer process with real sockets, disks and clocks."""

import asyncio
import ctypes
import gc
import importlib
import logging
import os
import random
import resource
import signal
import ssl
import sys
import time
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import msgspec
import uvloop

from clippool import __version__
from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.record import Record
from clippool.dispatch.scheduling import Scheduling
from clippool.dispatch.steering import Steering
from clippool.ledger.etcd import EtcdStore
from clippool.ledger.store import MAX_SCAN_AGE_S
from clippool.migration.steps import migrate
from clippool.model import logs
from clippool.model.cluster import (
    EXIT_LOG_UNTRUSTED,
    EXIT_OTHER_LIFE,
    EXIT_WRITTEN_OFF,
    Node,
    ReducerSettings,
)
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.timing import SLOW_TICK_S
from clippool.reducer.maps import OtherLife, WrittenOff
from clippool.reducer.ports import Ports
from clippool.reducer.process import Reducer
from clippool.server import (
    amending,
    dashboard,
    health,
    job_tokens,
    jobs,
    metrics,
    openapi,
    packed,
    quotas,
    reports,
    rollouts,
    spending,
    steering,
    supervised,
    tunnels,
    workers,
)
from clippool.server.access import Access
from clippool.server.affinity import SPARE_CORES, Affinity, home_core
from clippool.server.auth import Auth
from clippool.server.bodies import LargeBody
from clippool.server.draining import drain
from clippool.server.fleet import FleetPort
from clippool.server.following import Follower
from clippool.server.garbage import collect_in_small_passes
from clippool.server.http import Http
from clippool.server.listener import Listener
from clippool.server.network import TcpNetwork
from clippool.server.offload import offload
from clippool.server.opening import ClientPort
from clippool.server.polling import Poller
from clippool.server.processor import SystemProcessor
from clippool.server.reading import JobReader
from clippool.server.routing import Router
from clippool.storage.archive import DiskArchive
from clippool.storage.log import FileLog
from clippool.storage.log_end import LogEnd, LogWitness
from clippool.storage.off_disk import OffDiskNote
from clippool.wire.sockets import is_network_error
from clippool.wire.tls import tls_context

LISTEN_BACKLOG = 4096
WARM_HEAP_BYTES = 32 * 2**20
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3  # glibc's names
SWITCH_INTERVAL_S = 0.0002  # the log's thread must not wait long for a busy event loop

logger = logging.getLogger("clippool.server")


class SystemClock:
    now = staticmethod(time.monotonic)
    wall_ns = staticmethod(time.time_ns)

    @staticmethod
    def busy_s() -> float:
        """CPU time, less that for large answers: they yield to all other work, so they are not load."""
        return time.thread_time() - LargeBody.making_s


def _die(code: int, message: str, error: BaseException | None) -> NoReturn:
    """Exit at once, since state that a bug or a failed write touched must not vote. It is restarted."""
    logger.critical(message, exc_info=error)
    os._exit(code)


def _on_end(error: BaseException | None) -> NoReturn:
    if isinstance(error, OtherLife):
        _die(EXIT_OTHER_LIFE, "this disk is from before the cluster was started afresh", None)
    if isinstance(error, WrittenOff):
        _die(EXIT_WRITTEN_OFF, "the cluster went on without this disk, after `accept-loss`", None)
    _die(1, "the reducer failed", error)


def _on_loop_error(_loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    error = context.get("exception")
    # uvloop raises RuntimeError when TLS writes to a connection that its peer has just closed.
    is_network = is_network_error(error) or str(error).endswith("the handler is closed")
    if error and not is_network and ("handle" in context or "protocol" in context):
        _die(1, context["message"], error)
    logger.warning(context["message"], exc_info=error)


def _services(reducer: Reducer, settings: ReducerSettings) -> tuple[Router, FleetPort]:
    router = Router(Auth(settings.tokens, secret=settings.secret))
    port, access = SchedulingPort(reducer), Access(reducer)
    scheduling = Scheduling(reducer, port)
    router.add([*reports.routes(reducer), *rollouts.routes(reducer), *packed.routes(reducer)])
    router.add(jobs.routes(reducer, JobReader(reducer, scheduling.fleet, scheduling.backlog), access))
    router.add(job_tokens.routes(reducer, settings.secret))
    router.add([*map(access.guard, amending.routes(reducer)), *quotas.routes(reducer)])
    router.add(list(map(access.guard, spending.routes(reducer))))
    router.add(health.routes(reducer, Path(settings.data_dir).parent, router))
    fleet = FleetPort(scheduling.gate, router)
    steered = Steering(reducer, port, scheduling)
    router.add(
        [*workers.routes(scheduling, reducer, access, steered.drains), *tunnels.routes(reducer, fleet)]
    )
    router.add(steering.routes(reducer, steered, scheduling, access))
    Record(reducer, port.scheduler_of, router.auth.is_team)
    router.add(
        [
            *metrics.routes(reducer, (router.arriving, router.unread), steered),
            *openapi.routes(router),
            *dashboard.routes(),
        ]
    )
    return router, fleet


async def _prepare(node: Node, settings: ReducerSettings, log: FileLog, reducer: Reducer) -> None:
    while node.successor_among(reducer.maps.membership.nodes):  # its supervisor will stop it
        await asyncio.sleep(SLOW_TICK_S)
    log.use_latest_format()  # the claim's checkpoint then shuts earlier releases out of this folder
    await migrate(Path(settings.data_dir), settings.ledger_tls, reducer)


async def _serve(settings: ReducerSettings) -> None:
    loop, name = asyncio.get_running_loop(), f"{settings.node}/{settings.index}"
    loop.set_exception_handler(_on_loop_error)
    node = next(node for node in settings.nodes if node.name == settings.node)
    wal = Path(settings.data_dir, "wal")
    witness = LogWitness(OffDiskNote(wal.parent.parent, wal.parent.name), settings.supervision_id)
    log = FileLog(wal, lambda error: _die(EXIT_LOG_UNTRUSTED, "the log failed", error), LogEnd(wal, witness))
    archive = DiskArchive(Path(settings.data_dir, "archive"), lambda: _die(1, "the archive is damaged", None))
    store = EtcdStore(settings.nodes, settings.ledger_tls, settings.node, MAX_SCAN_AGE_S, searches=True)
    network = TcpNetwork(name, settings.secret, settings.tls)
    processor = SystemProcessor(node, settings.nodes)
    ports = Ports(
        SystemClock(), network, log, archive, store, offload, random.Random(), processor, __version__
    )
    prepare = partial(_prepare, node, settings, log)
    reducer = Reducer(name, settings.nodes, settings.tuning, settings.supervision_id, ports, prepare)
    archive.is_reducer_busy = lambda: reducer.admission.is_surge
    reducer.maps.on_membership = store.set_nodes
    reducer.ingest.reporters = poller = Poller()
    router, fleet = _services(reducer, settings)
    http = Http(router, reducer.peers.clock.ms, reducer.meter.has_stood_still)

    await network.serve(node.listen_host, node.reducer_port(settings.index))
    tls = tls_context(settings.tls, ssl.PROTOCOL_TLS_SERVER, mutual=False) if settings.tls else None
    port = ClientPort(reducer, router, http.protocol, poller, tls, fleet)
    clients = await Listener(port, port.accepts_per_turn).listen(node.listen_host, node.port, LISTEN_BACKLOG)
    stop = asyncio.Event()
    loop.add_signal_handler(signal.SIGTERM, stop.set)
    loop.add_signal_handler(signal.SIGINT, stop.set)
    supervised.serve(reducer)
    _keep_heap_warm()
    importlib.import_module("numpy.ma")  # or the first pooling would, in a stall of up to 0.2 s
    gc.collect()
    gc.freeze()
    running = [asyncio.create_task(work) for work in (reducer.run(), Follower(reducer, router.auth).run())]
    running.append(asyncio.create_task(collect_in_small_passes()))
    if processor.cores < SPARE_CORES:
        here = list(reducers_of(other for other in settings.nodes if other.host == node.host))
        home = home_core(here.index(name), len(here), os.sched_getaffinity(0))
        running.append(asyncio.create_task(Affinity(home).run(processor.waited_s)))
    for task in running:
        task.add_done_callback(lambda task: _on_end(task.exception()))
    await stop.wait()

    await drain(reducer, router, clients)
    logger.info("stopped")
    os._exit(0)


def _keep_heap_warm() -> None:
    """A first touch of a page costs more than a copy, so frames reuse a heap that stays mapped."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_MMAP_THRESHOLD, WARM_HEAP_BYTES)
        mallopt(M_TRIM_THRESHOLD, 2 * WARM_HEAP_BYTES)
        [bytearray(2**20) for _ in range(WARM_HEAP_BYTES // 2**20)]


def main() -> None:
    settings = msgspec.json.decode(sys.stdin.buffer.readline(), type=ReducerSettings)
    logs.configure(node=settings.node, reducer=settings.index)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    uvloop.run(_serve(settings))
