"""`clippool cluster`: look at a running cluster, and change it."""

import shlex
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from clippool.cli.options import AsJson
from clippool.cli.render import count, print_json, print_table, say, some
from clippool.model.errors import ClippoolError, Invalid

if TYPE_CHECKING:
    from clippool.model.cluster import BackupView, ClusterView, Node, PartitionCounts
    from clippool.node.admin.operations import Operator
    from clippool.node.backup.copying import Summary
    from clippool.node.backup.series import Series

TIMEOUT_S = 3600.0
ABOUT_UPGRADE = {
    "rolling": "An upgrade is under way. Nodes can go back until the last one is upgraded.",
    "held": "The upgrade is held. Nodes can go back until `clippool cluster upgrade finish`.",
}

T = TypeVar("T")
Folder = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster's folder.")]
Name = Annotated[str, typer.Argument(metavar="NODE", help="The node's name.")]
Host = Annotated[str | None, typer.Option(help="The new machine. A loopback cluster needs none.")]
NewName = Annotated[str | None, typer.Option("--name", help="The new node's name.", show_default="the next")]
Port = Annotated[int | None, typer.Option(help="The first of its 16 ports.", show_default="like the others")]
Reducers = Annotated[int | None, typer.Option(help="Its reducer processes.", show_default="like the others")]
Zone = Annotated[
    str | None, typer.Option(help="Its zone, if the cluster has zones. `replace` keeps the old.")
]
Timeout = Annotated[float, typer.Option("--timeout", help="Seconds to wait.", min=0)]
Backup = Annotated[Path, typer.Argument(metavar="FILE", help="The backup.")]
Source = Annotated[
    str, typer.Argument(metavar="BACKUP", help="A file, or a continuous backup's folder or s3:// address.")
]

verbs = typer.Typer(rich_markup_mode=None)


@verbs.callback(invoke_without_command=True)
def _cluster(context: typer.Context, as_json: AsJson = False) -> None:
    """Show the cluster's nodes, or change them."""
    if context.invoked_subcommand is None:
        status(as_json)


@verbs.command()
def status(as_json: AsJson = False) -> None:
    """Show each node's health and load."""
    from clippool.client import Client

    with Client() as client:
        view = client.cluster()
    if as_json:
        print_json(view)
        return
    zone = ["zone"] if any(node.zone for node in view.nodes) else []
    header = ["node", "address", *zone, "release", "ledger", "reducers", "open jobs", "state"]
    print_table(header, (_row(view, node) for node in view.nodes))
    if view.partitions:
        print(_about_partitions(view.partitions))
    if view.backup:
        print(_about_backup(view.backup))
    if view.upgrade:
        print(ABOUT_UPGRADE[view.upgrade])
    print(f"{count(view.open_jobs, 'open job')}.")


@verbs.command()
def add(
    folder: Folder,
    host: Host = None,
    name: NewName = None,
    port: Port = None,
    reducers: Reducers = None,
    zone: Zone = None,
    as_json: AsJson = False,
) -> None:
    """Add a node. It takes its share of the jobs once it is started."""
    from clippool.node import config
    from clippool.node.admin.newcomer import Newcomer

    new = _run(folder, lambda operator: operator.add(Newcomer(host, name, port, reducers, zone=zone)))
    if as_json:
        print_json(config.load(folder).describe(new))
    else:
        print(_how_to_start(folder, new))


@verbs.command()
def drain(
    folder: Folder,
    name: Name,
    undo: Annotated[bool, typer.Option("--undo", help="Let the node take jobs again.")] = False,
    timeout_s: Timeout = TIMEOUT_S,
) -> None:
    """Move a node's partitions, with all their jobs, to the others. It stays a member of the ledger."""
    _run(folder, lambda operator: operator.undrain(name) if undo else operator.drain(name), timeout_s)
    print(f"{name} takes jobs again." if undo else f"{name} is drained.")


@verbs.command()
def remove(folder: Folder, name: Name, timeout_s: Timeout = TIMEOUT_S) -> None:
    """Drain a node, alive or dead, move its ledger member elsewhere, and drop it."""
    _run(folder, lambda operator: operator.remove(name), timeout_s)
    print(f"{name} is removed. Stop it, and delete its data.")


@verbs.command()
def replace(
    folder: Folder,
    old: Name,
    host: Host = None,
    name: NewName = None,
    port: Port = None,
    reducers: Reducers = None,
    zone: Zone = None,
    timeout_s: Timeout = TIMEOUT_S,
) -> None:
    """Add a node, wait for you to start it, then remove the old one. It is safe to repeat."""
    from clippool.node.admin.newcomer import Newcomer
    from clippool.node.admin.operations import find

    async def steps(operator: "Operator") -> "Node":
        newcomer = Newcomer(host, name, port, reducers, replaces=old, zone=zone)
        if await operator.has_removed(old) and (successor := await operator.added_as(newcomer)):
            return successor
        find(await operator.nodes(), old)
        new = await operator.add(newcomer)
        print(_how_to_start(folder, new), flush=True)
        await operator.wait_for_start(new)
        await operator.remove(old, successor=new.name)
        return new

    print(f"{_run(folder, steps, timeout_s).name} has replaced {old}. Stop {old}, and delete its data.")


@verbs.command()
def ledger(
    folder: Folder,
    names: Annotated[str, typer.Argument(metavar="NODES", help="Three or five names, comma-separated.")],
    timeout_s: Timeout = TIMEOUT_S,
) -> None:
    """Choose which nodes hold the ledger's members."""
    members = [name.strip() for name in names.split(",")]

    async def steps(operator: "Operator") -> None:
        await operator.set_members(members)
        await operator.wait_for_replicas()

    _run(folder, steps, timeout_s)
    print(f"The ledger's members are {', '.join(members)}.")


@verbs.command()
def zones(
    folder: Folder,
    pairs: Annotated[str, typer.Argument(metavar="NODE=ZONE,...", help="Such as n1=a,n2=b,n3=c.")],
    timeout_s: Timeout = TIMEOUT_S,
) -> None:
    """Give nodes their zones, and move replicas and ledger members until no zone holds a majority."""
    given: dict[str, str] = {}
    for pair in _split(pairs) or [pairs]:
        name, equals, zone = (part.strip() for part in pair.partition("="))
        if not equals:
            raise Invalid(f"give each node's zone as NODE=ZONE, such as n1=a,n2=b,n3=c, not {pair!r}")
        if given.setdefault(name, zone) != zone:
            raise Invalid(f"{name} is given two zones")
    _run(folder, lambda operator: operator.set_zones(given), timeout_s)
    print("No zone holds a majority of any job's replicas, or of the ledger.")


@verbs.command()
def accept_loss(folder: Folder) -> None:
    """Let partitions that have lost most of their disks go on. Saved reports and results may be gone.

    It also gives up the disks of nodes that are draining and down, even if they have a job's last copy.
    """
    _run(folder, lambda operator: operator.accept_loss())
    print("Jobs that wait now go on with the reports that are left. Send any missing shards again.")


@verbs.command()
def recover(
    folder: Folder,
    without: Annotated[str, typer.Option(help="Nodes that are gone for good, comma-separated.")] = "",
    timeout_s: Timeout = 100,
) -> None:
    """Start a ledger that waits for lost disks or machines. Writes that only they held are lost.

    Partitions stop waiting for the nodes in --without, even if the ledger is running.
    """
    gone = _split(without)
    _run(folder, lambda operator: operator.recover(gone), timeout_s)
    print("The ledger is running." + "".join(f" Now replace or remove {name}." for name in gone))


@verbs.command()
def backup(folder: Folder, file: Backup, as_json: AsJson = False) -> None:
    """Save every closed job, with its result and counted reports, to a new file."""
    from clippool.node.backup.copying import back_up

    _print_summary("Saved", _run(folder, lambda operator: back_up(operator, file)), as_json)


@verbs.command()
def restore(
    folder: Folder,
    source: Source,
    current: Annotated[
        bool,
        typer.Option(
            "--current", help="Nothing was revoked or unshared since, so turn tokens and shares on."
        ),
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Load a backup into a running cluster. It replaces no job, and is safe to repeat."""
    from clippool.node.backup import copying, recovery

    if "://" in source or Path(source).is_dir():
        series = _series_at(source)
        summary = _run(
            folder, lambda operator: recovery.restore(operator, series, current, say), calls_often=True
        )
    else:
        summary = _run(
            folder, lambda operator: copying.restore(operator, Path(source), current), calls_often=True
        )
    if summary.interrupted and not as_json:
        command = shlex.join(["clippool", "cluster", "resume", str(folder), series.location])
        print(f"Interrupted {count(len(summary.interrupted), 'open job')}: {some(summary.interrupted)}")
        print(f"To carry on with new ids, run:\n  {command}")
    _print_summary("Restored", summary, as_json)


@verbs.command()
def resume(
    folder: Folder,
    source: Annotated[str, typer.Argument(metavar="BACKUP", help="The continuous backup that was restored.")],
    jobs: Annotated[list[str] | None, typer.Argument(metavar="[JOB]...", help="Only these jobs.")] = None,
    as_json: AsJson = False,
) -> None:
    """Carry on each job that a restore interrupted, as JOB-resumed. It is safe to repeat."""
    from clippool.node.backup import recovery

    series = _series_at(source)
    resumed = _run(folder, lambda operator: recovery.resume(operator, series, jobs or ()))
    if as_json:
        print_json(resumed)
    else:
        for old, new in sorted(resumed.jobs.items()):
            print(f"{old} goes on as {new}.")
        for old, why in sorted(resumed.refused.items()):
            print(f"{old} was not resumed: {why}")
        print(f"Resumed {count(len(resumed.jobs), 'job')}.")
    if resumed.refused:
        raise ClippoolError(f"could not resume {count(len(resumed.refused), 'job')}")


@verbs.command()
def confirm_shares(folder: Folder) -> None:
    """Turn on the shares that a restore left off, but for jobs whose owners have changed them since."""
    from clippool.ledger import amendments

    jobs = _run(folder, lambda operator: amendments.confirm_shares(operator.ledger))
    print(f"Turned on the shares of {count(jobs, 'job')}.")


def _series_at(source: str) -> "Series":
    from clippool.node.backup import series, stores

    return series.find(stores.open_store(source if "://" in source else str(Path(source).resolve())))


token_verbs = typer.Typer(rich_markup_mode=None, help="Make, list, rotate and revoke named tokens.")
verbs.add_typer(token_verbs, name="token")
TokenName = Annotated[str, typer.Argument(metavar="NAME", help="The token's name, which owns its jobs.")]


@token_verbs.command("add")
def add_token(
    folder: Folder,
    name: TokenName,
    roles: Annotated[
        str | None,
        typer.Option(
            help="Of submit, report, read, read_all and admin.",
            show_default="submit,report,read; with --teams, report",
        ),
    ] = None,
    teams: Annotated[str | None, typer.Option(help="Limit it to these teams' jobs, comma-separated.")] = None,
) -> None:
    """Print a new token. It is stored nowhere, so it cannot be shown again."""
    from clippool.node.admin import tokens

    if teams is not None and not _split(teams):
        raise Invalid("--teams names no team")
    given = _split(("report" if teams else "submit,report,read") if roles is None else roles)
    print(_run(folder, lambda operator: tokens.add(operator.ledger, name, given, _split(teams or ""))))


@token_verbs.command("rotate")
def rotate_token(folder: Folder, name: TokenName) -> None:
    """Print a second token for a name. The first works too, until `revoke --old`."""
    from clippool.node.admin import tokens

    print(_run(folder, lambda operator: tokens.rotate(operator.ledger, name)))


@token_verbs.command("revoke")
def revoke_token(
    folder: Folder,
    name: TokenName,
    old: Annotated[bool, typer.Option("--old", help="Only the token that `rotate` replaced.")] = False,
) -> None:
    """End a token, on open connections too. Its jobs go on, and a new token of that name owns them."""
    from clippool.node.admin import tokens

    _run(folder, lambda operator: tokens.revoke(operator.ledger, name, only_old=old))
    print(f"Only the newest token of {name} works." if old else f"The token {name} is revoked.")


@token_verbs.command("confirm")
def confirm_tokens(
    folder: Folder,
    names: Annotated[list[str] | None, typer.Argument(metavar="NAME...")] = None,
    every: Annotated[bool, typer.Option("--all", help="Every token that is off.")] = False,
) -> None:
    """Turn on tokens that a restore left off. Leave out any that was revoked after the backup."""
    from clippool.node.admin import tokens

    if bool(names) == every:
        raise Invalid("give either the tokens' names or --all")
    confirmed = _run(folder, lambda operator: tokens.confirm(operator.ledger, names or None))
    print(f"These tokens are on: {', '.join(confirmed)}." if confirmed else "No token was off.")


@token_verbs.command("list")
def list_tokens(folder: Folder, as_json: AsJson = False) -> None:
    """Show each named token's roles, and whether it is on, off after a restore, or being rotated."""
    from clippool.node.admin import tokens

    async def read(operator: "Operator") -> list[dict[str, Any]]:
        on, off = await tokens.listed(operator.ledger), await tokens.unconfirmed(operator.ledger)
        return [
            {"name": name, "roles": one.roles, "teams": one.teams, "made_at": one.made_at}
            | {"state": "off" if name in off else "rotating" if one.previous else "on"}
            for name, one in sorted((on | off).items())
        ]

    found = _run(folder, read)
    if as_json:
        print_json(found)
    else:
        rows = ([cell if isinstance(cell, str) else ",".join(cell) for cell in one.values()] for one in found)
        print_table(["name", "roles", "teams", "made", "state"], rows)


def _split(names: str) -> list[str]:
    return [name.strip() for name in names.split(",") if name.strip()]


def _run(
    folder: Path,
    steps: Callable[["Operator"], Awaitable[T]],
    timeout_s: float = TIMEOUT_S,
    *,
    calls_often: bool = False,
) -> T:
    import asyncio

    from clippool.node import config
    from clippool.node.admin import operations
    from clippool.node.admin.audit import audited

    async def run() -> T:
        async with operations.operate(loaded, say, timeout_s, calls_often=calls_often) as operator:
            return await steps(operator)

    loaded = config.load(folder)
    with audited(folder):
        return asyncio.run(run())


def _row(view: "ClusterView", node: "Node") -> list[object]:
    reducers = [reducer for reducer in view.reducers if reducer.node == node.name]
    live = sum(reducer.live for reducer in reducers)
    notes = [
        *(["down"] if not live else []),
        *(["draining"] if node.draining else []),
        *(f"waiting for {reducer.waiting_for}" for reducer in reducers if reducer.waiting_for),
        *(f"short of {reducer.short_of}" for reducer in reducers if reducer.short_of),
    ]
    state = "; ".join(dict.fromkeys(notes)) or ("ok" if live == node.reducers else "partly down")
    jobs = view.open_jobs_by_node.get(node.name, 0)
    return [
        node.name,
        node.address(node.port),
        *([node.zone] if node.zone else []),
        ",".join(sorted({reducer.release for reducer in reducers if reducer.release})) or "?",
        _seat(view, node),
        f"{live}/{node.reducers}",
        jobs,
        state,
    ]


def _seat(view: "ClusterView", node: "Node") -> str:
    votes = node.ledger if view.voters is None else node.name in view.voters
    return ("yes" if votes else "joining") if node.ledger else "leaving" if votes else "no"


def _about_partitions(counts: "PartitionCounts") -> str:
    states = [f"{counts.unavailable:,} unavailable", f"{counts.under_replicated:,} short of a replica"]
    states += [f"{counts.crowded:,} with most replicas in one zone"] if counts.crowded else []
    states += [f"{counts.moving:,} moving"] if counts.moving else []
    return f"{count(counts.total, 'partition')}: {', '.join(states)}."


def _about_backup(backup: "BackupView") -> str:
    age = "not known to be whole yet" if backup.age_s is None else f"{backup.age_s:,.0f} s old"
    return f"The backup in {backup.location} is {age}{f', and {backup.problem}' if backup.problem else ''}."


def _how_to_start(folder: Path, node: "Node") -> str:
    command = f"clippool node {shlex.quote(str(folder))} --name {node.name}"
    return f"Added {node.name}. Copy {folder} to {node.host}, without data/, and run there:\n  {command}"


def _print_summary(verb: str, summary: "Summary", as_json: bool) -> None:
    if as_json:
        print_json(summary)
    else:
        print(f"{verb} {count(summary.jobs, 'closed job')}.")
        if summary.whole_at:
            print(f"The backup was last whole at {summary.whole_at}.")
        if summary.open:
            print(f"Left out {count(len(summary.open), 'open job')}: {some(summary.open)}")
        if summary.topped_up:
            print(f"These jobs stay open, with what the backup has of them: {some(summary.topped_up)}")
        if summary.closed_early:
            print(
                f"These jobs closed without some of the backup's reports: {some(summary.closed_early)}. "
                "Those are now late reports, which a job with `from_job` takes over."
            )
        if summary.beside:
            print(
                "These are the backup's copies of jobs that closed, or went on with other code, without some "
                f"of its scores: {some(summary.beside)}. A job with `from_job` can carry one on."
            )
        if summary.renamed:
            print(f"These jobs have new ids, since others have their own: {some(list(summary.renamed))}")
        if summary.tokens_off:
            print(
                f"These tokens are off, as any may have been revoked since: {some(summary.tokens_off)}. "
                "Turn the good ones on with `clippool cluster token confirm`."
            )
        if summary.shares_off:
            print(
                f"The shares of {count(summary.shares_off, 'job')} are off, as any may have been withdrawn. "
                "Owners can share them again, and `clippool cluster confirm-shares` turns on the rest."
            )
    if summary.lacks:
        where = f" is in {summary.file}, and" if summary.file else ""
        raise ClippoolError(f"the backup{where} may lack {'; and '.join(summary.lacks)}")
    if summary.damaged:
        raise ClippoolError(f"{count(summary.damaged, 'job')} failed a checksum, in whole or in part")
    if summary.conflicting:
        raise ClippoolError(
            f"the cluster has other jobs by these ids, and kept its own: {some(summary.conflicting)}"
        )
    if summary.too_new:
        raise ClippoolError(
            f"these jobs were left out, since they need every node to be upgraded: {some(summary.too_new)}"
        )
    if summary.without_late:
        raise ClippoolError(f"the backup may lack late reports of these jobs: {some(summary.without_late)}")
    if summary.without_reports:
        raise ClippoolError(
            f"these jobs have a result but no counted reports: {some(summary.without_reports)}"
        )
