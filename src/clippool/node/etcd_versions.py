"""Which releases of etcd may run, and on whose data. No I/O. `docs/deploy.md` has the reasons."""

Version = tuple[int, ...]

OLDEST = (3, 4, 14)
NEWEST_MINOR = (3, 5)  # that has been run, with its log read by `wal`


def text(version: Version) -> str:
    return ".".join(map(str, version))


def why_refused(version: Version) -> str | None:
    if version < OLDEST:
        return f"it is older than {text(OLDEST)}"
    if (3, 5, 0) <= version < (3, 5, 6):
        return "3.5.0 to 3.5.5 can lose or repeat committed writes in a crash"
    if version[:2] > NEWEST_MINOR:
        return f"clippool reads the log of etcd itself, and knows none after {text(NEWEST_MINOR)}"
    return None


def is_for_production(version: Version) -> bool:
    """Whether it meets etcd's own minimum. Earlier 3.4 releases' faults are in calls that we do not make."""
    return version >= (3, 4, 22)


def why_unfit(version: Version, ledger: Version | None) -> str | None:
    """`ledger` is the minor version of the ledger's data."""
    if ledger is None or version[:2] >= ledger:
        return None
    advice = (
        f"this release runs none after {text(NEWEST_MINOR)}, so go back to the last one, "
        "take a backup, and restore it into a new cluster"
        if ledger > NEWEST_MINOR
        else "put a fitting etcd on PATH, and restart this node"
    )
    has = f"the ledger is at etcd {text(ledger)}, and this is {text(version)}"
    return f"{has}. etcd cannot be downgraded: {advice}"
