"""Who a worker is. It chooses its name, but its token gives its team, so it cannot pose as another's."""

from clippool.wire.work import WorkerInfo

_AFTER_TEAM = "\0"  # no token's name has it


def id_of(name: str, team: str | None) -> str:
    return f"{team or ''}{_AFTER_TEAM}{name}" if team or _AFTER_TEAM in name else name


def subject_of(id: str) -> tuple[str, str | None]:
    """The name and the team."""
    team, has_team, name = id.partition(_AFTER_TEAM)
    return (name, team or None) if has_team else (id, None)


def may_have_been(info: WorkerInfo, name: str) -> bool:
    """Both names are defaults of one machine, whose processes take whichever number is free.

    Releases before 0.7.0 send no `host`, but it is their default zone.
    """
    host = info.zone if info.host is None else info.host
    parts = info.name.rpartition("-"), name.rpartition("-")
    return bool(host) and all(before == host and number.isdecimal() for before, _, number in parts)
