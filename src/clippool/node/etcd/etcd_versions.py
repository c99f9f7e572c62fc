"""Which releases of etcd may run, and on whose data. No I/O. `docs/reference/nodes.md` has the reasons."""

Version = tuple[int, ...]

OLDEST = (3, 4, 14)
NEWEST_MINOR = (3, 5)  # that has been run, with its log read by `wal`
_NEWEST_STORED = (3, 7)  # that earlier releases accepted, so that a ledger may be at it


def text(version: Version) -> str:
    return ".".join(map(str, version))


def why_refused(version: Version) -> str | None:
    if version < OLDEST:
        return f"it is older than {text(OLDEST)}"
    if (3, 5, 0) <= version < (3, 5, 6):
        return "3.5.0 to 3.5.5 can lose or repeat committed writes in a crash"
    if version[:2] > _NEWEST_STORED:
        return f"clippool reads the log of etcd itself, and knows none after {text(NEWEST_MINOR)}"
    return None


def is_for_production(version: Version) -> bool:
    """Whether it meets etcd's own minimum. Earlier 3.4 releases' faults are in calls that we do not make."""
    return version >= (3, 4, 22)


def is_tested(version: Version) -> bool:
    return version[:2] <= NEWEST_MINOR


def why_unfit(version: Version, ledger: Version | None) -> str | None:
    """`ledger` is the minor version of the ledger's data. An untested etcd opens only what it has made."""
    if not is_tested(version) and version[:2] != ledger:
        return f"etcd {text(version)} is untested, so no ledger may begin on it, or move to it"
    if ledger and version[:2] < ledger:
        return f"the ledger is at etcd {text(ledger)}, and this is {text(version)}. etcd cannot be downgraded"
    return None
