"""Which of the jobs that a search finds take part in a ranking, and which of them meet in one table.

These are the only such rules. `clippool rank`, the SDK and the dashboard's node all use them.
"""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec

from clippool.model.errors import Invalid, Unavailable
from clippool.model.job import JobPage, JobSummary, Status

MAX_JOBS = 500  # in a ranking
MAX_FOUND = 10_000  # of any status
BENCHMARK, MODEL = "benchmark", "model"  # the labels that have a meaning

Labels = Mapping[str, str]
Values = tuple[str, ...]  # of the labels that jobs are ranked within
Why = Status | Literal["replaced", "unlabelled", "without that metric"]


class LeftOut(msgspec.Struct, frozen=True, kw_only=True):
    """A job that the search found, and that is not ranked."""

    job: str
    why: Why
    labels: dict[str, str] = {}
    owner: str | None = None


class Part(NamedTuple):
    """Jobs that meet each other."""

    jobs: list[str]
    names: set[str]  # what it may be called: its title, any one of its values, or its one benchmark
    absent: list[LeftOut]  # they would be here, if they had an estimate
    differing: str | None  # what they differ in, if that may mean that they are of different benchmarks


class Split(NamedTuple):
    within: list[str]  # empty if the jobs make one table, which needs no title
    parts: dict[Values, Part]
    left_out: list[LeftOut]
    pending: list[Values]  # the parts that have no final job yet


async def find(page_at: Callable[[str | None], Awaitable[JobPage]]) -> list[JobSummary]:
    """Every job of a search, given its page for each cursor."""
    found, cursor = list[JobSummary](), None
    while True:
        page = await page_at(cursor)
        if page.partial:
            raise Unavailable("some of the cluster did not answer, so jobs of this search may be left out")
        found += page.jobs
        if len(found) > MAX_FOUND or sum(one.status == "final" for one in found) > MAX_JOBS:
            raise Invalid(
                f"up to {MAX_JOBS} jobs can be read at once, among {MAX_FOUND:,} of any status, "
                "and these are more"
            )
        if not (cursor := page.next):
            return found


def left_out(jobs: Sequence[JobSummary]) -> dict[str, Why]:
    """By id, why a job is not ranked: its status, or "replaced".

    A final job replaces those that it carries on with `from_job`, under the same labels. Nothing else does:
    a rerun, or another team's job with the same labels, is ranked beside the earlier one.
    """
    found: dict[str, Why] = {one.id: one.status for one in jobs if one.status != "final"}
    by_id = {one.id: one for one in jobs}
    for one in (one for one in jobs if one.status == "final"):
        while (source := by_id.get(one.from_job or "")) and source.labels == one.labels:
            found[(one := by_id.pop(source.id)).id] = "replaced"
    return found


def chosen(found: Sequence[JobSummary]) -> list[str]:
    unranked = left_out(found)
    return [one.id for one in found if one.id not in unranked]


def split(
    jobs: Mapping[str, Labels], within: str | Sequence[str] | None, found: Sequence[JobSummary]
) -> Split:
    """Jobs meet if they agree on the labels `within`. Those that lack a later one meet each other.

    A *sweep* is jobs that were all `found` by a search, so nobody has said that they belong together.
    Its default for `within` is the label `benchmark`, and a job that lacks the first label is left out.
    """
    summaries = {one.id: one for one in found}
    is_sweep, known = jobs.keys() <= summaries.keys(), {name for own in jobs.values() for name in own}
    names = [name for name in ([within] if isinstance(within, str) else within or ()) if name]
    if within is None and is_sweep and BENCHMARK in known:
        names = [BENCHMARK]

    def place(labels: Labels) -> Values | None:
        if names and (names[0] not in labels or not known.issuperset(names)):
            return None
        return tuple(labels.get(name, f"no {name}") for name in names)

    whys, ids = (
        {job: why for job, why in left_out(found).items() if job not in jobs},
        dict[Values, list[str]](),
    )
    for job, labels in jobs.items():
        if (at := place(labels)) is not None:
            ids.setdefault(at, []).append(job)
        elif is_sweep and known.issuperset(names):
            whys[job] = "unlabelled"
        else:
            lacking = next((name for name in names if name not in known), names[0])
            raise Invalid(f"{job} has no label {lacking!r}")
    others = [
        LeftOut(job=one.id, why=whys[one.id], labels=one.labels or {}, owner=one.owner)
        for one in found
        if one.id in whys
    ]
    absent = dict[Values | None, list[LeftOut]]()
    for other in (other for other in others if other.why != "replaced"):
        absent.setdefault(place(other.labels), []).append(other)

    def part(at: Values) -> Part:
        own = [summaries[job] for job in ids[at]] if is_sweep else []
        benchmarks = {jobs[job].get(BENCHMARK, "") for job in ids[at]}
        called = {*at, ", ".join(at), *(benchmarks if len(benchmarks) == 1 else ())}
        return Part(
            ids[at], called, absent.get(at, []), _differing(own, is_guess=within is None and not names)
        )

    empty = sorted(at for at in absent if at is not None and at not in ids)
    is_one_table = within is None and len(ids) == 1 and not empty
    pending = [at for at in empty if any(one.why != "cancelled" for one in absent[at])]
    return Split([] if is_one_table else names, {at: part(at) for at in sorted(ids)}, others, pending)


def _differing(jobs: Sequence[JobSummary], *, is_guess: bool) -> str | None:
    """How labels vary cannot show which one names the benchmark: two suites look just like two checkpoints.

    So until someone says, any label but `model` may, unless it is all that tells the jobs apart.
    """
    labels = [one.labels or {} for one in jobs]
    counts = {name: len({own.get(name) for own in labels}) for name in set().union(*labels)}
    varying = sorted(name for name, count in counts.items() if count > 1)
    if not is_guess:
        return BENCHMARK if BENCHMARK in varying else None
    if len(varying) == 1 and counts[varying[0]] == len(jobs):
        varying = []
    sizes = ["their numbers of tasks"] * (len({one.shards for one in jobs}) > 1)
    return " and ".join([name for name in varying if name != MODEL] + sizes) or None
