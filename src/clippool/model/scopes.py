"""Whose jobs a conviction holds for.

A worker is convicted by comparing it with others in a job, its *witnesses*. A team can make its own workers
score as it likes, so they must not convict a worker for other teams. If some witness does not serve every
team that the convict serves, the conviction is *local*: it holds only for the jobs of that job's owner.

A local verdict's `team` is the worker's team and that owner, joined by an "@". Either may be empty.
"""

from collections.abc import Container, Iterable

from clippool.model.fleet import Subject
from clippool.model.tokens import may_report, teams_in

_BEFORE_OWNER = "@"  # no token's name has it


def may_testify(witness: str | None, against: str | None) -> bool:
    """By two workers' teams: whether the first may run every job that a verdict on the second holds for.

    >>> may_testify(None, "a"), may_testify("a", None), may_testify("a", "a,b"), may_testify("a", "@a")
    (True, False, False, True)
    """
    if is_local(against):
        return may_report(witness, owner_in(against))
    return not witness or bool(against and set(teams_in(against)) <= set(teams_in(witness)))


def local_scope(team: str | None, owner: str | None) -> str:
    return f"{team or ''}{_BEFORE_OWNER}{owner or ''}"


def is_local(scope: str | None) -> bool:
    return _BEFORE_OWNER in (scope or "")


def team_in(scope: str | None) -> str | None:
    return (scope or "").partition(_BEFORE_OWNER)[0] or None


def owner_in(scope: str | None) -> str | None:
    return (scope or "").partition(_BEFORE_OWNER)[2] or None


def barred_from(owner: str | None, verdicts: Iterable[Subject]) -> frozenset[Subject]:
    """The workers, by name and team, that these verdicts keep from the owner's jobs.

    A token's teams may change, so the owner stands for every list of teams that has it. Ask `is_barred`.
    """
    return frozenset(
        (name, team_in(scope) and (owner or team_in(scope)))
        for name, scope in verdicts
        if (owner_in(scope) == owner if is_local(scope) else may_report(scope, owner))
    )


def is_barred(barred: Container[Subject], owner: str | None, name: str, team: str | None) -> bool:
    """In `barred`, a team of None stands for every team, and for shared workers."""
    serves_owner = bool(team) and may_report(team, owner)
    return (name, None) in barred or (name, team) in barred or (serves_owner and (name, owner) in barred)
