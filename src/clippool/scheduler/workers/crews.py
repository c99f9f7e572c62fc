"""A job's crew: the workers that it invites, less those that a verdict or the record keeps from it."""

from clippool.record.doubts import Doubts
from clippool.scheduler.identities import id_of
from clippool.scheduler.messages import Eligibility
from clippool.scheduler.workers.fleet import Fleet
from clippool.scheduler.workers.standing import RECORD_SHARDS, Standings


class Crews:
    def __init__(self, fleet: Fleet, standings: Standings, doubts: Doubts) -> None:
        self._fleet, self._standings, self._doubts = fleet, standings, doubts
        self._crews: dict[tuple[int, Eligibility], Eligibility] = {}

    def forget(self) -> None:
        self._crews = {}

    def of(self, invited: Eligibility) -> Eligibility:
        """It may admit a worker that has a `verdict`, since such a one is neither counted nor dealt to."""
        if not (crew := self._crews.get(key := (self._doubts.edition, invited))):
            crew = self._standings.less_convicts(invited)
            crew = self._crews[key] = self._less_avoided(crew) if self._doubts.edition else crew
        return crew

    def _less_avoided(self, crew: Eligibility) -> Eligibility:
        """Leave out the workers that the record avoids, unless those are half of them.

        One that is suspect after only a few shards stays in. A few more convict it, which voids its reports.
        """
        fleet = self._fleet
        out = [
            (name, team)
            for team in fleet.teams(crew)
            for name in self._doubts.avoided(crew.owner, team)
            if (worker := fleet.known.get(id_of(name, team)))
            and worker.counted
            and crew.admits(worker.counted.info)
            and not (worker.is_suspect and worker.shards < RECORD_SHARDS)
        ]
        return (
            crew._replace(without=crew.without.union(out))
            if 0 < 2 * len(out) < fleet.count(crew).workers
            else crew
        )
