"""`clippool node`: keeps one node's reducers and ledger member running."""

import asyncio
import contextlib
import logging
import os
import resource
import signal
import socket
import time
from functools import partial

import msgspec

from clippool import __version__
from clippool.ledger import admin
from clippool.ledger.membership import read_membership
from clippool.model import cgroups
from clippool.model.cluster import BackupView, Node
from clippool.model.errors import Conflict, Unavailable
from clippool.node import link
from clippool.node.asides import Asides
from clippool.node.backup.keeper import Keeper
from clippool.node.config import Config
from clippool.node.etcd import etcd_program
from clippool.node.etcd.ledger_process import LedgerProcess
from clippool.node.folder import DataFolder
from clippool.node.reducer_process import ReducerProcess
from clippool.node.sizes import check_reducers
from clippool.server import supervised
from clippool.wire.peer_names import PeerNames
from clippool.wire.tls import READ_EVERY_S, Certificates

log = logging.getLogger(__name__)

FOLLOW_EVERY_S = 1
MAX_SKIPPED_READS = 10  # while this node's own member shows that the ledger has not changed


def run(config: Config, name: str) -> None:
    """Returns after SIGTERM or SIGINT, once every child has ended."""
    node = config.node(name)
    folder = DataFolder(config, name)
    check_ports(node)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # each caller of the ledger takes two
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    asyncio.run(_supervise(config, node, folder, etcd_program.find()))


def check_ports(node: Node) -> None:
    """Check that the ports are free. Reducers use SO_REUSEPORT, so they would not notice a clash."""
    both = not node.listen_host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both or ":" in node.listen_host else socket.AF_INET
    for port in range(node.port, node.reducer_port(node.reducers)):
        try:
            socket.create_server((node.listen_host, port), family=family, dualstack_ipv6=both).close()
        except OSError as error:
            cause = os.strerror(error.errno or 0)
            raise Conflict(f"{node.name} cannot listen on {node.address(port)}: {cause}") from None


async def _supervise(config: Config, node: Node, folder: DataFolder, etcds: list[etcd_program.Etcd]) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    await check_reducers(config, node, folder)
    facts = {"url": config.url(node), "release": __version__, "reducers": node.reducers}
    most_shards = config.tuning_for(node).max_open_shards_per_reducer
    log.info(
        "starting",
        extra=facts | {"cores": cgroups.usable_cores(), "max_open_shards_per_reducer": most_shards},
    )
    folder.set_waiting("this node is starting")
    member = LedgerProcess(config, node, folder, etcds)
    reducers = [ReducerProcess(config, node, folder, index) for index in range(node.reducers)]

    backup = config.settings.backup
    keepers = [Keeper(config, backup, node, folder, partial(_show_backup, reducers))] if backup else []

    names = PeerNames(tls := config.tls(node.name), folder.possible_nodes)
    server = await link.serve(node, tls, names, partial(_answer, folder, reducers, member, keepers))

    async def until_succeeded() -> None:
        successor = await _follow(config, node, folder, member, reducers)
        log.error(
            "this machine was removed, and its name is now another's", extra={"url": config.url(successor)}
        )
        end()  # and not exit, since a service manager would start it again

    def end() -> None:
        server.close()
        for task in tasks:
            task.cancel()

    async with asyncio.TaskGroup() as group:
        jobs = [*(reducer.run() for reducer in reducers), member.run(), until_succeeded()]
        jobs += [_log_renewals(Certificates.of(tls)), *(keeper.run() for keeper in keepers)]
        jobs.append(Asides(config, node, folder).run())
        tasks = [group.create_task(job) for job in jobs]
        await stop.wait()
        end()
    log.info("stopped")


async def _log_renewals(certificates: Certificates) -> None:
    """Every port follows the files by itself. This tells the operator, once for the node."""
    before, problem = certificates.latest(), None
    while True:
        await asyncio.sleep(READ_EVERY_S)
        if (latest := certificates.latest()) is not before:
            log.info("loaded new certificates")
        elif certificates.problem not in (None, problem):
            log.error(
                "keeping the old certificates, since the new ones do not work",
                extra={"reason": certificates.problem},
            )
        before, problem = latest, certificates.problem


async def _show_backup(reducers: list[ReducerProcess], view: BackupView) -> int:
    """Returns the cluster's format, or 0 if no reducer answers."""
    at, known_format = time.monotonic(), 0
    for index, reducer in enumerate(reducers):
        with contextlib.suppress(Unavailable):
            answer = await reducer.call(supervised.ShowBackup(index, view, at))
            known_format = max(known_format, msgspec.msgpack.decode(answer, type=int))
    return known_format


async def _answer(
    folder: DataFolder,
    reducers: list[ReducerProcess],
    member: LedgerProcess,
    keepers: list[Keeper],
    request: link.Request,
) -> object:
    if isinstance(request, link.AskNodes):
        return folder.known.nodes
    if isinstance(request, link.AskKeeper):
        return keepers[0].standing() if keepers else "its config asks for no backup"
    if isinstance(request, supervised.Request):
        return msgspec.Raw(await reducers[request.reducer].call(request))
    if isinstance(request, link.ForceStart):
        member.force_start(request.gone, request.recovered)
    elif request.only_to_note:
        return member.note_log_end()
    elif request.announcement:
        member.witness.hear(request.announcement)
    return await member.report()


async def _follow(
    config: Config, node: Node, folder: DataFolder, member: LedgerProcess, reducers: list[ReducerProcess]
) -> Node:
    """Keeps `folder.known.nodes` current, so that a restart finds the ledger after its members have moved.

    Returns only if another node has taken this one's name.
    """
    async with admin.connect(_nodes_to_try(config, folder), config.tls(node.name), searches=True) as ledger:
        read_at_index = None
        while True:
            for _ in range(1 + MAX_SKIPPED_READS):
                await asyncio.sleep(FOLLOW_EVERY_S)
                if (index := member.applied_index) is None or index != read_at_index:
                    break
            with contextlib.suppress(Unavailable):
                stored, read_at_index = await read_membership(ledger, fresh=False), index
                if stored and node.successor_among(stored[0].nodes):
                    stored = await read_membership(ledger, fresh=True)
                if stored and (successor := node.successor_among(stored[0].nodes)):
                    return successor
                if stored and stored[0].nodes != (before := folder.known.nodes):
                    folder.remember(nodes=stored[0].nodes)
                    # Its reducers know only nodes that have all been replaced, and would never hear of it.
                    for reducer in (
                        () if _peers_in(before, node) & _peers_in(stored[0].nodes, node) else reducers
                    ):
                        reducer.restart()
                await _shut_out_removed(folder, ledger)
            ledger.set_nodes(_nodes_to_try(config, folder))


def _peers_in(nodes: list[Node], own: Node) -> set[str]:
    return {node.address(node.port) for node in nodes if node.name != own.name}


async def _shut_out_removed(folder: DataFolder, ledger: admin.LedgerAdmin) -> None:
    """A stale list would also lack a host that has just been added, so this takes a fresh one."""
    if (unlisted := folder.unlisted_hosts()) and (stored := await read_membership(ledger, fresh=True)):
        removed = unlisted.union(folder.known.removed_hosts) - {node.host for node in stored[0].nodes}
        folder.remember(removed_hosts=sorted(removed))


def _nodes_to_try(config: Config, folder: DataFolder) -> list[Node]:
    """The nodes of both the config and the data folder, since either may be out of date."""
    return list({node.name: node for node in (*config.nodes, *folder.known.nodes)}.values())
