"""Which workers may run which jobs.

Workers that no rule tells apart are of one *kind*, and such jobs have one *audience*. Both are few, so the
rules are plain Python, and their answers are a small matrix. A new rule adds a field to `Terms` or `Traits`.
"""

from collections.abc import Container, Iterable, Mapping, Set
from typing import NamedTuple

import numpy as np

from clippool.model.fleet import Subject, Verdict
from clippool.model.scopes import barred_from, is_barred
from clippool.model.spec import key_of
from clippool.model.tokens import may_report
from clippool.record.doubts import UNOWNED
from clippool.scheduler.columns import NO_ROWS, Array, where
from clippool.scheduler.tables import ACTIVE, JobTable, WorkerTable
from clippool.wire.work import FINGERPRINT_JOINER

STALE_CLASSES = 16  # the kinds and audiences that may pile up beyond twice those in use


class Terms(NamedTuple):
    """What a job asks of its workers."""

    owner: str | None
    version: str | None
    without: frozenset[str]
    versions: frozenset[str] = frozenset()  # that it is tied to. With none, it takes the heaviest
    needs: frozenset[frozenset[str]] = frozenset()  # of its groups. A worker must meet those of one


class Traits(NamedTuple):
    """A worker's. It has its `name` only if some rule names it."""

    team: str | None
    version: str | None
    runs_rollouts: bool  # and not whole shards
    name: str
    code: str  # its declared version, or else its fingerprint
    has: frozenset[str] = frozenset()  # as far as some job needs it

    def has_any(self, versions: Container[str | None]) -> bool:
        """The first part of a fingerprint is a version too, as which a job of release 0.16 knows the code."""
        first = self.version or self.code.partition(FINGERPRINT_JOINER)[0]
        return self.code in versions or first in versions


def key_of_needs(needs: frozenset[str]) -> int:
    return key_of(" ".join(sorted(needs))) if needs else 0


class Eligibility:
    """Kind 0 is that of a worker that has sent no `Hello`, and audience 0 that of an unread job."""

    def __init__(self, jobs: JobTable, workers: WorkerTable) -> None:
        self._jobs, self._workers = jobs, workers
        self.verdicts: dict[Subject, Verdict] = {}
        self.has_narrowed = False  # some worker may hold draws that it may no longer run
        self.avoided: Mapping[str, frozenset[str]] = {}  # by fleet, as in `record.doubts`
        self._spared, self._present = frozenset[str](), NO_ROWS
        self._matrix: Array | None = None
        self._doubted: tuple[Array, Array] | None = None  # `allowed`, and which of that is avoided
        self._heeded: Array | None = None  # the first less the second
        self._meets: tuple[Array, Array, Array] | None = None  # keys of needs, who meets each, and `circles`
        self._weights: dict[Traits, float] = {}
        self._chosen: dict[Terms, str | None] = {}  # as the matrix has it, for the terms with no versions
        self._renumber()

    @property
    def matrix(self) -> Array:
        """By kind and audience: who is dealt to. Doubts never keep out half of a job's workers."""
        if not self.avoided:
            return self.allowed
        if not self._doubted or self._doubted[0] is not self.allowed:
            flags = np.zeros_like(self.allowed)
            for terms, audience in self._audiences.items():
                fleets = (self.avoided.get(terms.owner or one.team or UNOWNED, ()) for one in self._kinds)
                flags[1:, audience] = [
                    one.name in names and one.name not in self._spared
                    for one, names in zip(self._kinds, fleets, strict=True)
                ]
            self._doubted, self._heeded = (self.allowed, flags & self.allowed), None
        if self._heeded is None:
            allowed, flags = self._doubted
            counts = np.bincount(self._workers.kind.take(self._present, mode="clip"), minlength=len(allowed))
            self._heeded = allowed & ~(flags & (2 * (counts @ flags) < counts @ allowed))
        return self._heeded

    def avoid(self, avoided: Mapping[str, frozenset[str]], spared: Set[str], are_present: Array) -> None:
        if avoided != self.avoided:
            self.avoided = dict(avoided)
            self._renumber()
        if spared != self._spared:
            self._spared, self._doubted = frozenset(spared), None
        self._present, self._heeded = where(are_present), None

    def invited(self, job: int, versions: Set[str] = frozenset()) -> Array:
        """By kind: who could run it but for verdicts, with one of these versions if any are given."""
        terms = self._jobs.terms[job]
        flags = (
            _admits(terms, frozenset(), one) and one.has_any(versions or [one.code]) for one in self._kinds
        )
        return np.array([False, *flags])

    @property
    def traits(self) -> list[Traits]:
        """By kind."""
        return [Traits(None, None, False, "", ""), *self._kinds]

    @property
    def allowed(self) -> Array:
        """By kind and audience: whose draws may count."""
        if self._matrix is None:
            self._matrix = np.zeros((len(self._kinds) + 1, len(self._audiences) + 1), bool)
            self._chosen.clear()
            for terms, audience in self._audiences.items():
                admitted = self._admitted(terms)
                if not terms.versions:
                    self._chosen[terms] = self._heaviest(admitted)
                versions = terms.versions or {self._chosen[terms]}
                self._matrix[[self._kinds[one] for one in admitted if one.has_any(versions)], audience] = True
        return self._matrix

    def meet(self, kind: Array, needs: Array) -> Array:
        """Whether workers of each kind meet the needs that have that key."""
        keys, matrix, _ = self._placing()
        flags: Array = matrix[kind, keys.searchsorted(needs)]
        return flags

    @property
    def circles(self) -> Array:
        """By kind: the key of what it has."""
        return self._placing()[2]

    def _placing(self) -> tuple[Array, Array, Array]:
        if not self._meets:
            sets = {key_of_needs(one): one for terms in self._audiences for one in terms.needs}
            keys, offers = sorted({0, *sets}), [one.has for one in self.traits]
            matrix = np.array([[has.issuperset(sets.get(key, ())) for key in keys] for has in offers])
            self._meets = np.array(keys, np.uint64), matrix, np.array([*map(key_of_needs, offers)], np.uint64)
        return self._meets

    def _admitted(self, terms: Terms) -> list[Traits]:
        """Whatever their code."""
        barred = barred_from(terms.owner, self.verdicts)
        return [one for one in self._kinds if _admits(terms, barred, one)]

    def _heaviest(self, kinds: list[Traits]) -> str | None:
        """Of their versions. The one that came last wins a tie."""
        weights = dict.fromkeys((one.code for one in reversed(kinds)), 0.0)
        for one in kinds:
            weights[one.code] += self._weights.get(one, 0)
        return max(weights, key=weights.__getitem__, default=None)

    def weigh(self, by_kind: list[float]) -> None:
        if (weights := dict(zip(self._kinds, by_kind[1:], strict=False))) != self._weights:
            self._weights, self._matrix = weights, None

    def chosen(self, job: int) -> str | None:
        """The version that may run a job which is tied to none."""
        return self._chosen[self._jobs.terms[job]] if self.matrix[:, self._jobs.audience[job]].any() else None

    def versions_for(self, job: int, kinds: list[int]) -> set[str]:
        """Of those of these kinds that nothing else keeps from the job. None, if one of them may run it."""
        terms = self._jobs.terms[job]
        offered = [one for one in self._admitted(terms) if self._kinds[one] in kinds]
        return set() if any(one.has_any(terms.versions) for one in offered) else {one.code for one in offered}

    def add_job(self, job: int) -> None:
        terms = self._jobs.terms[job]
        if terms.without <= self._named and all(one <= self.needed for one in terms.needs):
            self._number_job(job)
        else:
            self._renumber()

    def add_worker(self, worker: int) -> None:
        info = self._workers.info[worker]
        name = info.name if info.name in self._named else ""
        self.has_narrowed |= bool(name)
        code = info.task_version or info.code or ""
        has = self.needed.intersection(info.has)
        traits = Traits(info.team, info.task_version, info.form == "rollout", name, code, has)
        if traits not in self._kinds:
            self._kinds[traits], self._matrix, self._meets = len(self._kinds) + 1, None, None
            self.has_several_versions |= code != next(iter(self._kinds)).code
        self._workers.kind[worker] = self._kinds[traits]

    def set_verdicts(self, verdicts: Iterable[Verdict]) -> None:
        self.verdicts = {(one.worker, one.team): one for one in verdicts}
        self._renumber()

    def tidy(self) -> None:
        if len(self._kinds) + len(self._audiences) > 2 * self._in_use + STALE_CLASSES:
            self._renumber()

    def _number_job(self, job: int) -> None:
        if (terms := self._jobs.terms[job]) not in self._audiences:
            self._audiences[terms], self._matrix = len(self._audiences) + 1, None
            self._meets = None if terms.needs else self._meets
        self._jobs.audience[job] = self._audiences[terms]
        self._jobs.owner[job] = self.owners.setdefault(terms.owner, len(self.owners))

    def _renumber(self) -> None:
        jobs = where(self._jobs.stage == ACTIVE)
        self._named = {name for name, _ in self.verdicts}.union(*(t.without for t in self._jobs.terms[jobs]))
        self._named.update(*self.avoided.values())
        self.needed = frozenset[str]().union(*{one for t in self._jobs.terms[jobs] for one in t.needs})
        self._meets = None
        self._kinds: dict[Traits, int] = {}
        self.has_several_versions = False
        self._audiences: dict[Terms, int] = {}
        self.owners: dict[str | None, int] = {}
        self._matrix = None
        self._jobs.audience[:] = self._jobs.owner[:] = 0
        for job in jobs.tolist():
            self._number_job(job)
        for worker in where(self._workers.kind).tolist():
            self.add_worker(worker)
        self._in_use = len(self._kinds) + len(self._audiences)


def _admits(terms: Terms, barred: frozenset[Subject], worker: Traits) -> bool:
    return (
        (terms.version is None or worker.has_any([terms.version]))
        and (not terms.needs or any(one <= worker.has for one in terms.needs))
        and may_report(worker.team, terms.owner)
        and worker.name not in terms.without
        and not is_barred(barred, terms.owner, worker.name, worker.team)
    )
