"""Which releases of etcd may run, and on whose data. No I/O. `docs/reference/nodes.md` has the reasons."""

Version = tuple[int, ...]

OLDEST = (3, 4, 14)
NEWEST_RUN = (3, 5)  # later series were checked against etcd's source: see journal 3151
NEWEST_MINOR = (3, 7)
# By series, the first release with etcd's fixes for upgrades to 3.6 and 3.7, and for changes of members.
_FIXED_IN: dict[Version, Version] = {(3, 5): (3, 5, 26), (3, 6): (3, 6, 11), (3, 7): (3, 7, 4)}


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


def why_unfit(version: Version, ledger: Version | None, served: Version | None = None) -> str | None:
    """`ledger` is the minor version of the ledger's data, and `served` the release that last ran on it."""
    if (minor := version[:2]) == ledger:
        return None
    if ledger and minor < ledger:
        return f"the ledger is at etcd {text(ledger)}, and this is {text(version)}. etcd cannot be downgraded"
    if minor <= (3, 5):
        return None
    if version < (least := _FIXED_IN[minor]):
        return f"a ledger may begin on etcd {text(minor)}, or move to it, only with {text(least)} or later"
    before = _FIXED_IN[3, minor[1] - 1]
    if ledger and (ledger < before[:2] or (served and served < before)):
        return f"every member must run etcd {text(before)} or later before any runs {text(minor)}"
    return None
