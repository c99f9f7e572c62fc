"""The verbs that set a cluster up and run it."""

import json
import shlex
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from clippool.cli.cluster import Folder, _split, verbs
from clippool.cli.options import AsJson
from clippool.cli.upkeep import Names, tls_verbs, upgrade_verbs
from clippool.model.errors import ClippoolError, Conflict, Invalid

if TYPE_CHECKING:
    from clippool.node.config import Config

Nodes = Annotated[int | None, typer.Option(help="How many nodes.", show_default="3, or one for each host")]
PORT_HELP = "The first port. Each node uses 16."
Reducers = Annotated[
    int | None, typer.Option(help="Reducer processes a node.", show_default="1 to 4, by cores")
]


def register(app: typer.Typer) -> None:
    for verb in (init, node, up, etcd):
        app.command()(verb)
    verbs.add_typer(tls_verbs, name="tls")
    verbs.add_typer(upgrade_verbs, name="upgrade")
    app.add_typer(verbs, name="cluster")


def init(
    folder: Folder,
    nodes: Nodes = None,
    port: Annotated[int, typer.Option(help=PORT_HELP)] = 7400,
    hosts: Annotated[str | None, typer.Option(help="Names or IP addresses, comma-separated.")] = None,
    zones: Annotated[str | None, typer.Option(help="Each node's zone, such as a,a,b,b,c,c.")] = None,
    reducers: Reducers = None,
    ledger_members: Annotated[int, typer.Option(help="And replicas: 3 outlast one lost node, 5 two.")] = 3,
    names: Names = None,
    backup_to: Annotated[
        str | None, typer.Option(help="Back up continuously, to s3://... or a folder.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Write a new cluster's config, tokens and certificates."""
    from clippool.node import config

    listed = None if zones is None else [zone.strip() for zone in zones.split(",")]
    if listed and nodes is None and hosts is None:
        nodes = max(len(listed), config.MIN_NODES)
    made = config.create(
        folder,
        _hosts(nodes, hosts),
        port=port,
        reducers=reducers,
        ledger_members=ledger_members,
        zones=listed,
        names=_split(names or ""),
        backup_to=backup_to,
    )
    if as_json:
        print(json.dumps(_summary(made)))
        return
    print(f"Wrote {made.folder}. {'Copy it to each machine, then start' if hosts else 'Start'} each node:")
    for each in made.nodes:
        print(f"  clippool node {shlex.quote(str(folder))} --name {each.name}   # {made.url(each)}")
    print(f"The tokens for each role are in {made.folder / 'secrets.json'}.")


def node(folder: Folder, name: Annotated[str, typer.Option(help="Which of the config's nodes.")]) -> None:
    """Run one node in the foreground."""
    from clippool.model import logs
    from clippool.node import config, supervisor

    logs.configure(node=name)
    supervisor.run(config.load(folder), name)


def etcd() -> None:
    """Print the path of an etcd that is fit for production, after fetching one if need be."""
    from clippool.node.etcd import etcd_program

    print(etcd_program.find(for_production=True)[0].path)


def up(
    folder: Folder = Path("clippool-data"),
    nodes: Nodes = None,
    port: Annotated[int | None, typer.Option(help=PORT_HELP, show_default="7400")] = None,
    reducers: Reducers = None,
    as_json: AsJson = False,
) -> None:
    """Run every node on this machine until interrupted. Writes the config first if there is none."""
    from clippool.node.local import LocalCluster

    _prepare(folder, nodes, port, reducers)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with LocalCluster(folder) as cluster:
        if as_json:
            print(json.dumps(_summary(cluster.config)), flush=True)
        else:
            exports = "\n".join(
                f"export {name}={shlex.quote(value)}" for name, value in cluster.env().items()
            )
            print(f"# The cluster is up, and logs to {cluster.dir}. Ctrl-C stops it.\n{exports}", flush=True)
        names = cluster.names
        try:
            while any(map(cluster.is_running, names)):
                time.sleep(0.5)
            raise ClippoolError(f"every node has ended: see the logs in {cluster.dir}")
        except KeyboardInterrupt:
            cluster.stop(*names)


def _prepare(folder: Path, nodes: int | None, port: int | None, reducers: int | None) -> None:
    """Leave a config in the folder that is as asked, and whose ports are free."""
    from clippool.node import config, supervisor

    if is_new := not config.exists(folder):
        first_port = config.DEFAULT_PORT if port is None else port
        config.create(folder, _hosts(nodes, None), port=first_port, reducers=reducers)
    held = config.load(folder).nodes
    for option, asked, found in (
        ("--nodes", nodes, len(held)),
        ("--port", port, held[0].port),
        ("--reducers", reducers, held[0].reducers),
    ):
        if asked not in (None, found):
            raise Conflict(
                f"{folder} already holds a cluster with {option} {found}: leave it out, or name a new folder"
            )
    try:
        for each in held:
            supervisor.check_ports(each)  # or the health check could be answered by another cluster
    except Conflict as error:
        if not is_new:
            raise
        (folder / "cluster.json").unlink()  # so that the next try may have other ports
        raise Conflict(f"{error}. Choose another --port") from None


def _hosts(nodes: int | None, hosts: str | None) -> list[str]:
    from clippool.node.config import MAX_NODES_PER_HOST, MIN_NODES

    if hosts is None:
        if nodes is not None and not MIN_NODES <= nodes <= MAX_NODES_PER_HOST:
            raise Invalid(f"--nodes is {MIN_NODES} to {MAX_NODES_PER_HOST} on one machine, not {nodes}")
        return ["127.0.0.1"] * (nodes or MIN_NODES)
    listed = [host.strip() for host in hosts.split(",")]
    if nodes not in (None, len(listed)):
        raise Invalid(f"--nodes is {nodes}, but --hosts lists {len(listed)}")
    return listed


def _summary(config: "Config") -> dict[str, object]:
    return {
        "token": config.token,
        "tokens": config.secrets.tokens,
        "ca": str(config.ca) if config.settings.tls else None,
        "nodes": [config.describe(node) for node in config.nodes],
    }
