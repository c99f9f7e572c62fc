"""Which workers' reports a job with a task may not count, and the redo that voids them.

A ban returns once a quorum of every partition knows it. A promise brings the proposer what its sender knows,
so whichever quorum closes a job afterwards, the proposer has heard of the ban, and decides a redo instead.
"""

import hashlib
from collections.abc import Iterable, Sequence

import msgspec

from clippool.model.fleet import Ruling, Subject, Verdict
from clippool.model.note import Note, RedoRequest
from clippool.model.provenance import Source, source_key, workers_of
from clippool.model.scopes import barred_from, is_barred, is_local
from clippool.model.tokens import may_report, teams_in
from clippool.protocol.job.job import JobReplica
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.sources import workers_in
from clippool.protocol.reports.values import Closed, RedoDecision, Reports

OWN_REDO = "scheduler "  # begins the request of a redo that no team asked for
_FOR_VERDICT, _FOR_TEAM = f"{OWN_REDO}verdict ", f"{OWN_REDO}kept out "
FOREIGN_FORMAT = 13  # an earlier release would leave another team's convict out of the redo


class _Barred:
    """Workers by name and team, as `is_barred` takes them.

    The `foreign` ones are other teams' convicts. They cannot run the owner's jobs, but a `from_job` can have
    their reports.
    """

    def __init__(
        self, subjects: Iterable[Subject], owner: str | None = None, foreign: Iterable[Subject] = ()
    ) -> None:
        self._subjects, self._owner = set(subjects), owner
        self.names = {name for name, _ in self._subjects}
        self._foreign = {(name, one) for name, team in foreign for one in teams_in(team or "")}
        self._all_names = self.names.union(name for name, _ in self._foreign)

    def __contains__(self, name: str) -> bool:
        return name in self._all_names

    def with_reports_in(self, job: JobReplica) -> list[str]:
        has_foreign = bool(job.spec.from_job and job.entry and job.entry.stored.format >= FOREIGN_FORMAT)
        names = self._all_names if has_foreign else self.names
        sources = job.table.sources_with(names) if names else ()
        return sorted({name for source in sources for name in self._among(source) if name in names})

    def _among(self, source: Source) -> Iterable[str]:
        """A report that does not give its workers' teams may be any team's."""
        if isinstance(source, str) or len(source.teams) != len(workers_of(source)):
            return self.names.intersection(workers_of(source))
        return [
            name
            for name, team in zip(workers_of(source), source.teams, strict=True)
            if is_barred(self._subjects, self._owner, name, team) or self._is_foreign(name, team)
        ]

    def _is_foreign(self, name: str, team: str) -> bool:
        """A namesake that also serves the owner may run the job, so voiding its reports would never end."""
        return not may_report(team, self._owner) and any(
            (name, own) in self._foreign for own in teams_in(team)
        )


class Rulings:
    """The latest ruling on each worker. They merge in any order."""

    def __init__(self) -> None:
        self.latest: dict[Subject, Ruling] = {}
        self.verdicts: list[Verdict] = []  # those in force
        self.digest = b""
        self._barred: dict[str | None, _Barred] = {}  # by owner

    def merge(self, rulings: Iterable[Ruling]) -> None:
        has_changed = False
        for ruling in rulings:
            if ruling.outranks(self.latest.get(ruling.subject)):
                self.latest[ruling.subject], has_changed = ruling, True
        if has_changed:
            ordered = sorted(self.latest.values(), key=lambda one: (one.worker, one.team or ""))
            self.verdicts = [one.verdict for one in ordered if one.verdict and self._is_in_force(one)]
            self._barred.clear()
            self.digest = hashlib.blake2b(msgspec.msgpack.encode(ordered), digest_size=8).digest()

    def _is_in_force(self, ruling: Ruling) -> bool:
        """An operator rules on a name, whatever its team."""
        return ruling.order[0] >= self.turn_of(ruling.worker)

    def barred_from(self, owner: str | None) -> _Barred:
        if owner not in self._barred:
            subjects = [(one.worker, one.team) for one in self.verdicts]
            foreign = (one for one in subjects if not (is_local(one[1]) or may_report(one[1], owner)))
            self._barred[owner] = _Barred(barred_from(owner, subjects), owner, foreign)
        return self._barred[owner]

    def in_force(self, request: RedoRequest, owner: str | None) -> RedoRequest:
        """Less the workers whose verdict has been lifted, which the replica that asked may not have known."""
        if not request.request.startswith(_FOR_VERDICT):
            return request
        ruled, barred = {worker for worker, _ in self.latest}, self.barred_from(owner)
        workers = [name for name in request.workers if name in barred or name not in ruled]
        return msgspec.structs.replace(request, workers=workers)

    def turn_of(self, worker: str) -> int:
        """The first number in the order of an operator's last ruling."""
        return ruling.order[0] if (ruling := self.latest.get((worker, None))) else 0

    def by_operator(self, worker: str, verdict: Verdict | None, at_ms: int) -> Ruling:
        """It starts from the time, which is all that can order it with another cluster's, in a restore."""
        verdict = verdict and msgspec.structs.replace(verdict, at_ms=at_ms)
        return Ruling(worker, (max(at_ms, self.turn_of(worker) + 1), 0), at_ms, verdict)

    def by_scheduler(self, subject: Subject, verdict: Verdict | None, at_ms: int) -> Ruling | None:
        """None if the worker is banned."""
        worker, team = subject
        if any(one.worker == worker and one.kind == "banned" for one in self.verdicts):
            return None
        last = max(known.order if (known := self.latest.get(subject)) else (0, 0), (self.turn_of(worker), 0))
        verdict = verdict and msgspec.structs.replace(verdict, at_ms=at_ms, team=team)
        return Ruling(worker, (last[0], last[1] + 1), at_ms, verdict, team)

    def unless_same(self, digest: bytes) -> list[Ruling]:
        return [] if digest == self.digest else list(self.latest.values())


def redo_request(generation: int, *, is_verdict: bool) -> str:
    """The same on every replica and at the scheduler, so that a job is redone once, whoever asks."""
    return f"{_FOR_VERDICT if is_verdict else _FOR_TEAM}{generation}"


def teams_request(text: str) -> str:
    """As it is stored. One that could pass for the service's own gets a space in front."""
    return f" {text}" if text.lstrip(" ").startswith(OWN_REDO) else text


def kept_out(redos: Sequence[RedoDecision]) -> list[str]:
    """The workers that the job's team has named in a redo."""
    return [name for one in redos if not one.request.startswith(OWN_REDO) for name in one.without]


def kept_out_among(reports: Reports, closed: Closed) -> set[str]:
    """The same for a closed job with a task. It may hold their late scores, or have been cancelled.

    A verdict may have been lifted, so its worker is among them only if it has a score from before its redo.
    """
    if not (closed.outdated and reports.rows):
        return set()
    for_verdicts = {at for at, one in enumerate(closed.redo_requests, 1) if one.startswith(_FOR_VERDICT)}
    are_older = Outdated(closed.outdated).knowing(reports.names.get).are_older(reports.array)
    with_older = workers_in(msgspec.structs.replace(reports, rows=reports.array[are_older].tobytes()))
    redone_in = {name: closed.outdated.get(source_key(name)) for name in workers_in(reports)}
    return {name for name, at in redone_in.items() if at and (at not in for_verdicts or name in with_older)}


def owed_a_redo(job: JobReplica, rulings: Rulings) -> dict[int, int]:
    """As `Outdated.generations`, for the redo that a cancel does not wait for."""
    redos = note.redos if (note := voiding_note(job, rulings)) else ()
    return {source_key(name): job.table.generation + 1 for one in redos for name in one.workers}


def redone_for_verdicts(redos: Sequence[RedoDecision]) -> set[str]:
    return {name for one in redos if one.request.startswith(_FOR_VERDICT) for name in one.without}


def voiding_note(job: JobReplica, rulings: Rulings) -> Note | None:
    """What this replica's table needs before it may be pooled, if anything."""
    if not (job.entry and job.spec.task and (rulings.verdicts or job.redos)):
        return None
    if not (job.table.count or job.table.draws.count):
        return None
    for names, is_verdict in (
        (rulings.barred_from(job.entry.owner), True),
        (_Barred((name, None) for name in kept_out(job.redos)), False),
    ):
        if found := names.with_reports_in(job):
            request = RedoRequest(redo_request(job.table.generation, is_verdict=is_verdict), [], found)
            return Note(redos=[request])
    return None
