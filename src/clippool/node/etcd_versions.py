"""Which releases of etcd may run, and on whose data. No I/O. `docs/deploy.md` has the reasons."""

Version = tuple[int, ...]

OLDEST = (3, 4, 14)
NEWEST_MINOR = (3, 7)  # whose log `wal` is known to read
_SAFE_STEP_TO_3_6 = (3, 5, 26)  # it repairs the member list that 3.6 relies on
FRESH = _SAFE_STEP_TO_3_6  # a member with no data counts as last run by this version


def text(version: Version) -> str:
    return ".".join(map(str, version))


def why_refused(version: Version) -> str | None:
    if version < OLDEST:
        return f"it is older than {text(OLDEST)}"
    if (3, 5, 0) <= version < (3, 5, 6):
        return "3.5.0 to 3.5.5 can lose or repeat committed writes in a crash"
    if version[:2] > NEWEST_MINOR:
        return f"this release of clippool cannot read the log of one after {text(NEWEST_MINOR)}"
    return None


def is_for_production(version: Version) -> bool:
    """Whether it meets etcd's own minimum. Earlier 3.4 releases' faults are in calls that we do not make."""
    return version >= (3, 4, 22)


def why_unfit(version: Version, ledger: Version | None, last_run: Version | None) -> str | None:
    """`ledger` is the minor version of the ledger's data, and `last_run` the last etcd to open this copy."""
    if ledger is None:
        return None
    has = f"the ledger is at etcd {text(ledger)}, and this is {text(version)}"
    if version[:2] < ledger:
        return f"{has}. etcd cannot be downgraded"
    if version[:2] > (ledger[0], ledger[1] + 1):
        return f"{has}. etcd upgrades by one minor version at a time"
    if ledger == (3, 5) and version[:2] == (3, 6) and (last_run or ()) < _SAFE_STEP_TO_3_6:
        return f"{has}. Each member must first run {text(_SAFE_STEP_TO_3_6)} or a later 3.5"
    return None
