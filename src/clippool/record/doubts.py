"""The doubts that every reducer knows of, and which of them apply to a job.

Each owner of jobs has a *fleet*: the workers that report to its jobs. Any team may report to a job with no
owner. There a team's reports belong to its own fleet, and all others to the fleet `UNOWNED`. So no team's
reports are ever evidence about another team's workers.
"""

from collections.abc import Iterable, Sequence

import msgspec

from clippool.model.provenance import Source, teams_of, workers_of

UNOWNED = ""
NOBODY = frozenset[str]()


class Doubted(msgspec.Struct, frozen=True, array_like=True, order=True):
    name: str
    is_higher: bool
    is_avoided: bool


class Findings(msgspec.Struct, frozen=True):
    """One fleet's doubted workers. Of two findings, the one with the later stamp holds."""

    fleet: str
    stamp_ms: int = 0
    workers: list[Doubted] = []


class Doubts:
    def __init__(self) -> None:
        self.findings: dict[str, Findings] = {}
        self.edition = 0  # it rises with each change
        self._doubted: dict[str, frozenset[str]] = {}  # by fleet, if it has any
        self.avoided_by_fleet: dict[str, frozenset[str]] = {}

    def learn(self, new: Findings) -> bool:
        """Whether this was news."""
        if (known := self.findings.get(new.fleet)) and known.stamp_ms >= new.stamp_ms:
            return False
        self.findings[new.fleet], self.edition = new, self.edition + 1
        self._doubted[new.fleet] = frozenset(one.name for one in new.workers)
        self.avoided_by_fleet[new.fleet] = frozenset(one.name for one in new.workers if one.is_avoided)
        if not new.workers:
            del self._doubted[new.fleet], self.avoided_by_fleet[new.fleet]
        return True

    def in_job(
        self, owner: str | None, sources: Iterable[Source] = (), inherited: Sequence[str] = ()
    ) -> frozenset[str]:
        """The names to doubt in a job, with any that it `inherited` from its `from_job`.

        Its reports' `sources` are read only if it has no owner.
        """
        if inherited:
            return self.in_job(owner, sources).union(inherited)
        own = self._doubted.get(owner or UNOWNED, NOBODY)
        if owner or len(self._doubted) == bool(own):
            return own
        senders = (pair for one in sources for pair in zip(workers_of(one), teams_of(one), strict=True))
        return own.union(name for name, token in senders if name in self._doubted.get(token, NOBODY))

    def avoided(self, owner: str | None, team: str | None = None) -> frozenset[str]:
        """The workers that should run nothing of this owner's jobs, of those that use this team's token."""
        return self.avoided_by_fleet.get(owner or team or UNOWNED, NOBODY)
