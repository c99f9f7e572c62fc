"""Who a worker is. It chooses its name, but its token gives its team, so it cannot pose as another's."""

_AFTER_TEAM = "\0"  # no token's name has it


def id_of(name: str, team: str | None) -> str:
    return f"{team or ''}{_AFTER_TEAM}{name}" if team or _AFTER_TEAM in name else name


def subject_of(id: str) -> tuple[str, str | None]:
    """The name and the team."""
    team, has_team, name = id.partition(_AFTER_TEAM)
    return (name, team or None) if has_team else (id, None)
