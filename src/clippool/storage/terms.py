"""A search index for one segment's jobs, in columns. Hashes may collide, so it only gives candidates."""

import zlib
from array import array
from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.sharing import EVERY_TEAM
from clippool.protocol.job.search import searchable
from clippool.protocol.reports.values import Closed, Search

WORKER_GROUP_JOBS = 64  # jobs share most of their workers, so those are listed once for this many
UNKNOWN = 0  # the term of a job that could not be read, and so may match anything


def _terms(
    status: str | None, owner: str | None, labels: dict[str, str] | None, from_job: str | None
) -> list[int]:
    texts = [f"label {name}={value}" for name, value in (labels or {}).items()]
    if status:
        texts.append(f"status {status}")
    if from_job:
        texts.append(f"from {from_job}")
    if owner:
        texts.append(f"owner {owner}")
    return list(map(zlib.crc32, map(str.encode, texts)))


def _reader_terms(teams: Iterable[str]) -> list[int]:
    return [zlib.crc32(f"reader {team}".encode()) for team in teams]


def _column(data: bytes) -> NDArray[np.uint32]:
    return np.frombuffer(data, np.uint32)


class Terms(msgspec.Struct, frozen=True):
    """Jobs are numbered as the rows of the segment's table."""

    jobs: int
    ids: bytes  # in lower case, each followed by a newline
    terms: bytes  # uint32 hashes
    term_jobs: bytes  # uint32: the job of each term
    workers: bytes  # the low 32 bits of their keys
    worker_groups: bytes
    has_readers: bool = False  # releases before 0.10 stored no terms for `readable`

    def readable(self, teams: Iterable[str]) -> NDArray[np.bool_]:
        """The jobs that these teams may read, going by their owners and specs."""
        found = np.zeros(self.jobs, bool)
        terms = [UNKNOWN, *_reader_terms([EVERY_TEAM, *teams])]
        found[_column(self.term_jobs)[np.isin(_column(self.terms), terms)]] = True
        return found

    def candidates(self, search: Search) -> NDArray[np.bool_]:
        found = np.ones(self.jobs, bool)
        for term in _terms(search.status, search.owner, search.labels, search.from_job):
            found &= self._having(term)
        if search.workers is not None:
            wanted = np.array(search.workers, np.uint64).astype(np.uint32)
            groups = _column(self.worker_groups)[np.isin(_column(self.workers), wanted)]
            found &= np.isin(np.arange(self.jobs) // WORKER_GROUP_JOBS, groups)
        if search.text and found.any():
            text = search.text.lower().encode()
            found &= [text in name for name in self.ids.split(b"\n")[:-1]] if text in self.ids else False
        return found | self._having(UNKNOWN)

    def _having(self, term: int) -> NDArray[np.bool_]:
        found = np.zeros(self.jobs, bool)
        found[_column(self.term_jobs)[_column(self.terms) == term]] = True
        return found


class TermsBuilder:
    def __init__(self) -> None:
        self.jobs = 0
        self._ids = bytearray()
        self._terms, self._term_jobs = array("I"), array("I")
        self._workers, self._worker_groups = bytearray(), bytearray()
        self._group: set[bytes] = set()  # the `workers` of the jobs in the last group

    def add(self, closed: Closed | None) -> None:
        terms = [UNKNOWN]
        if closed:
            job = searchable(closed.summary_json)
            terms = _terms(job.status, job.owner, job.labels, job.from_job)
            terms += _reader_terms([job.owner or EVERY_TEAM, *(job.shared_with or ())])
            self._ids += job.id.lower().encode().replace(b"\n", b" ")
            self._group.add(closed.workers)
        self._ids += b"\n"
        self._terms.extend(terms)
        self._term_jobs.extend([self.jobs] * len(terms))
        self.jobs += 1
        if self.jobs % WORKER_GROUP_JOBS == 0:
            workers, groups = self._last_group()
            self._workers += workers
            self._worker_groups += groups
            self._group.clear()

    def _last_group(self) -> tuple[bytes, bytes]:
        workers = np.sort(_column(b"".join(self._group))[::2])
        workers = np.append(workers[:1], workers[1:][workers[1:] != workers[:-1]])
        group = max(self.jobs - 1, 0) // WORKER_GROUP_JOBS
        return workers.tobytes(), np.full(len(workers), group, np.uint32).tobytes()

    def build(self) -> Terms:
        workers, groups = self._last_group()
        columns = (
            self._ids,
            self._terms,
            self._term_jobs,
            self._workers + workers,
            self._worker_groups + groups,
        )
        ids, terms, term_jobs, workers, groups = map(bytes, columns)
        return Terms(self.jobs, ids, terms, term_jobs, workers, groups, has_readers=True)
