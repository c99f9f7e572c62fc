"""Rankings and comparisons of stored jobs. `answer` runs in a process of its own."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

from clippool.analysis.compare import Comparison, compare, findings
from clippool.analysis.evaluation import Counted, Evaluation
from clippool.analysis.rank import rank, split_of
from clippool.analysis.ranking import Ranking
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError
from clippool.model.job import JobSummary
from clippool.model.spare_cores import map_on_spare_cores
from clippool.protocol.job.outcome import scores_at_close
from clippool.protocol.reports.values import Closed, Reports

MAX_JOBS = 200
REPORT_S = 3e-6  # about what it takes to read one stored report


class _Question(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    metric: str | None = None
    paired: bool = True


class RankRequest(_Question, frozen=True, kw_only=True):
    """Without `jobs`, those of the search in the query are ranked, as by `clippool rank --label`.

    With `within`, only jobs that agree on those labels are ranked against each other.
    """

    jobs: Annotated[list[str], msgspec.Meta(min_length=2, max_length=MAX_JOBS)] | None = None
    within: str | Annotated[list[str], msgspec.Meta(max_length=100)] | None = None
    lower_is_better: bool | list[str] = False

    def of(self, jobs: list[Evaluation], found: Sequence[JobSummary]) -> Ranking:
        lower = self.lower_is_better
        if len(jobs) < 2:
            return Ranking(left_out=split_of(jobs, (), found).left_out)
        if found and isinstance(lower, list):  # a narrower search may have lost a column
            parts = split_of(jobs, self.within, found).parts.values()
            lower = [value for value in lower if any(value in part.names for part in parts)]
        return rank(
            jobs,
            metric=self.metric,
            lower_is_better=lower,
            within=self.within,
            paired=self.paired,
            found=found,
        )


class Compared(msgspec.Struct, frozen=True):
    """The second job less the first, with the sentences that `clippool compare` prints."""

    comparison: Comparison
    method: str
    finding: str
    group_findings: dict[str, str]
    metric_findings: dict[str, str]
    metric: str = ""  # that `finding` is of, if the jobs name it


class CompareRequest(_Question, frozen=True, kw_only=True):
    jobs: Annotated[list[str], msgspec.Meta(min_length=2, max_length=2)]

    def of(self, jobs: list[Evaluation], _: Sequence[JobSummary]) -> Compared:
        found = compare(jobs[0], jobs[1], paired=self.paired, metrics=[self.metric] if self.metric else None)
        groups, metrics = (findings(parts, found.b) for parts in (found.by_group, found.metrics))
        return Compared(
            found, found.method, found.finding(found.b), groups, metrics, next(iter(found.metrics), "")
        )


Question = RankRequest | CompareRequest


class Stored(NamedTuple):
    closed: Closed
    rows: Reports | None  # None if they have expired, or are not needed
    doubted: list[str]  # the workers that are in doubt today
    labels: dict[str, str]  # as they are today

    def evaluation(self) -> Evaluation:
        found = self._as_stored()
        found.relabel(self.labels)
        return found

    def _as_stored(self) -> Evaluation:
        closed, job = self.closed, self.closed.job
        if self.rows is None:
            return Evaluation(job, None)
        scores, names, samples = scores_at_close(closed, self.rows)
        found = Evaluation(job, Counted(scores, names.__getitem__, samples))
        found.doubt(self.doubted)
        found.judged()  # here, where spare cores share the work
        return found


class Refusal(NamedTuple):
    code: str
    detail: str


def answer(question: Question, jobs: list[Stored], found: Sequence[JobSummary] = ()) -> bytes | Refusal:
    try:
        about_s = REPORT_S * sum(len(one.rows.array) + len(one.rows.draws.array) for one in jobs if one.rows)
        return to_json(question.of(map_on_spare_cores(Stored.evaluation, jobs, about_s), found))
    except ClippoolError as error:
        return Refusal(error.code, str(error))
