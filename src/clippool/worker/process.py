"""One `clippool worker` process: its options, its signals and its parts."""

import asyncio
import logging
import resource
import signal
import socket
from collections.abc import Callable, Sequence
from contextlib import closing

import msgspec

from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.model.codec import explained
from clippool.model.errors import Invalid, Unavailable
from clippool.wire.work import MAX_SLOTS, WorkerInfo
from clippool.worker.agent import Worker
from clippool.worker.names import claim_name
from clippool.worker.parity_peers import ParityPeers, address_towards

MAX_PROCESSES = 512
ROUTE_AGAIN_S = 1
FILES_PER_SLOT, OTHER_FILES = 8, 256

log = logging.getLogger(__name__)


async def serve(
    tasks: Sequence[str],
    version: str | None,
    processes: int,
    name: str | None,
    zone: str | None,
    parity_port: int,
    concurrency: int = 1,
    has: Sequence[str] = (),
) -> None:
    """The first SIGTERM or Ctrl-C drains, the second interrupts what is running, and the third exits."""
    slots = processes * concurrency
    if processes > MAX_PROCESSES or slots > MAX_SLOTS:
        raise Invalid(
            f"--slots is at most {MAX_PROCESSES}, and --slots times --concurrency at most {MAX_SLOTS:,}"
        )
    host, tasks = socket.gethostname(), list(dict.fromkeys(tasks))
    name, zone = name or claim_name(host, tasks), zone or host
    for task in tasks:
        module, _, function = task.partition(":")
        if not (module and function):
            raise Invalid(f"--task must be MODULE:FUNCTION, such as my_eval:run_shard, not {task!r}")
        options = {"name": name, "task": task, "zone": zone, "slots": slots, "task_version": version}
        try:
            msgspec.convert(options | {"has": has}, WorkerInfo)
        except msgspec.ValidationError as error:
            rule, _, field = explained(error).partition("at `$.")
            raise Invalid(f"{rule}in `--{field.replace('_', '-')}" if field else rule) from None
    _allow_files(slots)
    words = f"worker {name!r} runs {' and '.join(tasks)} in {slots} slot{'s' * (slots > 1)}"
    link = FleetLink(Access.of(None, None, None))
    with closing(await ParityPeers.listen(await _own_address(), parity_port)) as peers:
        await _run(Worker(link, name, tasks, zone, processes, concurrency, version, peers, has), words)


async def _run(worker: Worker, greeting: str) -> None:
    running = asyncio.create_task(worker.run())
    steps: list[tuple[Callable[[], object], str]] = [
        (worker.drain, "finishing what is running; signal again to hand it back"),
        (worker.abandon, "handing back what is running; signal again to drop unsaved scores"),
        (running.cancel, "exiting"),
    ]

    def on_signal() -> None:
        step, words = steps.pop(0) if len(steps) > 1 else steps[0]
        log.info(words)
        step()

    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, on_signal)
    log.info("%s", greeting)
    await asyncio.wait([running])
    if running.cancelled():
        raise Unavailable("stopped before everything was handed in; other workers will run those shards")
    running.result()


def _allow_files(slots: int) -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= soft < (needed := FILES_PER_SLOT * slots + OTHER_FILES):
        resource.setrlimit(resource.RLIMIT_NOFILE, (needed if hard < 0 else min(needed, hard), hard))


async def _own_address() -> str:
    """Waits out an outage in which no node's name resolves."""
    said = None
    while True:
        for address in Access.of(None, None, None).addresses():
            try:
                if address.proxy:  # only the proxy may be able to resolve the node's name
                    return address_towards(address.proxy.hostname or "", address.port)
                return address_towards(address.host, address.port)
            except OSError as error:
                trouble = f"no route to {address.url}: {error}"
        if trouble != said:
            log.warning("waiting for the cluster: %s", said := trouble)
        await asyncio.sleep(ROUTE_AGAIN_S)
