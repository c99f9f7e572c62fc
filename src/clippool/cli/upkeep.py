"""`clippool cluster tls` and `clippool cluster upgrade`."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from clippool.cli.cluster import Folder, _run, _split

if TYPE_CHECKING:
    from clippool.node.config import Config

Names = Annotated[
    str | None,
    typer.Option(
        "--names", help="More names for each certificate, such as a load balancer's, comma-separated."
    ),
]

tls_verbs = typer.Typer(rich_markup_mode=None, help="Renew the certificates in DIR, or their authority.")
upgrade_verbs = typer.Typer(rich_markup_mode=None, help="Choose when an upgrade can no longer be undone.")


@contextmanager
def _audited_config(folder: Path) -> Iterator["Config"]:
    from clippool.node import config
    from clippool.node.admin.audit import audited

    loaded = config.load(folder)
    with audited(folder):
        yield loaded


@tls_verbs.command()
def renew(folder: Folder, names: Names = None) -> None:
    """Give every node a new key and certificate. Without --names, they keep the names that they share."""
    from clippool.node import certificates, config

    with _audited_config(folder) as loaded:
        tls = loaded.ca.parent
        shared = certificates.shared_names(tls, loaded.nodes) if names is None else _split(names)
        for name in shared if names else ():
            config.check_host(name)
        authority = certificates.Authority(tls)
        for node in loaded.nodes:
            authority.issue(node, shared)
    print(f"Wrote new certificates to {tls}. Copy them to the nodes, which need no restart.")


@tls_verbs.command()
def add_authority(folder: Folder) -> None:
    """Make a new authority, which signs from now on. The old one stays trusted."""
    from clippool.node import certificates

    with _audited_config(folder) as loaded:
        certificates.create_authority(loaded.ca.parent, loaded.settings.id, trusted=loaded.ca.read_bytes())
    print(f"Copy {loaded.ca} to every node and client. Then run `clippool cluster tls renew`.")


@tls_verbs.command()
def drop_authority(folder: Folder) -> None:
    """Stop trusting every authority but the newest. Every node must have its renewed certificate first."""
    from clippool.node import certificates

    with _audited_config(folder) as loaded:
        certificates.Authority(loaded.ca.parent).drop_others(loaded.nodes)
    print(f"Copy {loaded.ca} to every node and client.")


@upgrade_verbs.command()
def hold(folder: Folder) -> None:
    """Keep the old format after the last node is upgraded, so that nodes can go back until `finish`."""
    from clippool.node.admin import upgrades

    _run(folder, lambda operator: upgrades.hold(operator.ledger))
    print("The upgrade is held. Nodes can go back, and new features wait, until you finish it.")


@upgrade_verbs.command()
def finish(folder: Folder) -> None:
    """End a hold, and turn the new features on. No node can go back afterwards."""
    from clippool.node.admin import upgrades

    _run(folder, lambda operator: upgrades.finish(operator.ledger))
    print("The upgrade is finished.")
