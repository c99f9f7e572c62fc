"""`clippool node`: keeps one node's reducers and ledger member running."""

import asyncio
import contextlib
import logging
import os
import secrets
import signal
import socket
import sys
from functools import partial
from pathlib import Path

import msgspec

from clippool.ledger import admin
from clippool.ledger.membership import read_membership
from clippool.model.cluster import EXIT_LOG_UNTRUSTED, Node, ReducerSettings
from clippool.model.errors import Conflict, Unavailable
from clippool.node import etcd_program, link
from clippool.node.children import Backoff, running
from clippool.node.config import Config
from clippool.node.folder import DataFolder
from clippool.node.keeper import Keeper
from clippool.reducer.archive import SqliteArchive

log = logging.getLogger(__name__)

REDUCER_STOP_TIMEOUT_S = 5
FOLLOW_EVERY_S = 1


def run(config: Config, name: str) -> None:
    """Returns after SIGTERM or SIGINT, once every child has ended."""
    node = config.node(name)
    folder = DataFolder(config, name)
    check_ports(node)
    asyncio.run(_supervise(config, node, folder, etcd_program.find()))


def check_ports(node: Node) -> None:
    """Reducers share the client port, so they would not notice another cluster's on it."""
    family = socket.AF_INET6 if ":" in node.listen_host else socket.AF_INET
    for port in range(node.port, node.reducer_port(node.reducers)):
        try:
            socket.create_server((node.listen_host, port), family=family).close()
        except OSError as error:
            cause = os.strerror(error.errno or 0)
            raise Conflict(f"{node.name} cannot listen on {node.address(port)}: {cause}") from None


async def _supervise(config: Config, node: Node, folder: DataFolder, etcd: etcd_program.Etcd) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    log.info("starting", extra={"url": config.url(node), "reducers": node.reducers, "etcd": etcd.path})
    folder.set_waiting("this node is starting")
    keeper = Keeper(config, node, folder, etcd)

    server = await link.serve(node, config.tls(node.name), partial(_answer, node, folder, keeper))
    async with asyncio.TaskGroup() as group:
        reducers = [_keep_reducer(config, node, folder, index) for index in range(node.reducers)]
        tasks = [group.create_task(job) for job in (*reducers, keeper.run(), _follow(config, node, folder))]
        await stop.wait()
        server.close()
        for task in tasks:
            task.cancel()
    log.info("stopped")


async def _answer(node: Node, folder: DataFolder, keeper: Keeper, request: link.Request) -> object:
    if isinstance(request, link.PutCounted):
        archive = SqliteArchive(folder.archive(request.reducer))
        archive.on_damage = lambda: None  # its reducer finds the file gone within seconds, and repairs it
        await archive.put(request.items)
        return None
    if isinstance(request, link.GetCounted):
        copies = []
        for path in filter(Path.exists, map(folder.archive, range(node.reducers))):
            archive = SqliteArchive(path)
            with contextlib.suppress(OSError):  # the caller turns to another copy
                copies += [(key, blob) for key in request.keys if (blob := await archive.get(key))]
        return copies
    if isinstance(request, link.Waive):
        keeper.waive(request.gone)
    return await keeper.report()


async def _follow(config: Config, node: Node, folder: DataFolder) -> None:
    """Keeps `folder.known.nodes` current, so that a restart finds the ledger after its members have moved."""
    async with admin.connect(_nodes_to_try(config, folder), config.tls(node.name)) as ledger:
        while True:
            await asyncio.sleep(FOLLOW_EVERY_S)
            with contextlib.suppress(Unavailable):
                stored = await read_membership(ledger, fresh=False)
                if stored and stored[0].nodes != folder.known.nodes:
                    folder.remember(nodes=stored[0].nodes)
            ledger.set_nodes(_nodes_to_try(config, folder))


def _nodes_to_try(config: Config, folder: DataFolder) -> list[Node]:
    """Either the config or the data folder may be the older."""
    return list({node.name: node for node in (*config.nodes, *folder.known.nodes) if node.ledger}.values())


async def _keep_reducer(config: Config, node: Node, folder: DataFolder, index: int) -> None:
    command = [sys.executable, "-P", "-m", "clippool.server"]
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    backoff, voucher = Backoff(), secrets.token_hex(16)
    while True:
        known = folder.known.nodes
        settings = ReducerSettings(
            node=node.name,
            index=index,
            nodes=known if any(each.name == node.name for each in known) else config.nodes,
            data_dir=str(folder.reducer(index)),
            tokens={token: [role] for role, token in config.secrets.tokens.items()},
            secret=config.secrets.secret,
            ledger_tls=config.tls(node.name),
            tls=config.tls(node.name) if config.settings.tls else None,
            tuning=config.settings.tuning,
            voucher=voucher,
        )
        async with running(command, env, folder.lock_fd, REDUCER_STOP_TIMEOUT_S) as child:
            if child.stdin:
                child.stdin.write(msgspec.json.encode(settings) + b"\n")
            code = await child.wait()
        if code == EXIT_LOG_UNTRUSTED:
            voucher = secrets.token_hex(16)
        log.warning("a reducer ended, and will restart", extra={"reducer": index, "exit_code": code})
        await backoff.wait()
