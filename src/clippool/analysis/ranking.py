"""A ranking's tables, and what each one shows about its leader."""

from typing import Any, Literal

import msgspec

from clippool.analysis.compare import caveat_of
from clippool.model.choosing import LeftOut, Part


class Standing(msgspec.Struct, frozen=True, kw_only=True):
    """One job in one table. Its true rank is from `best` to `worst`, where 1 is the best."""

    job: str
    estimate: float
    stderr: float
    interval: tuple[float, float]
    best: int
    worst: int
    beats: list[str]
    tasks: int = 0  # that it planned
    counted: int = 0  # of those
    labels: dict[str, str] = {}
    owner: str | None = None
    unchecked_workers: list[str] = []  # as in its result

    @property
    def ranks(self) -> str:
        return f"{self.best}" if self.best == self.worst else f"{self.best}-{self.worst}"

    @property
    def size(self) -> str:
        return f"{self.tasks:,}" if self.counted == self.tasks else f"{self.counted:,} of {self.tasks:,}"


class Lead(msgspec.Struct, frozen=True, kw_only=True):
    """Who leads a table. Nobody does if the verdict is "unknown", since its jobs may not compare."""

    verdict: Literal["real", "unproven", "no rival", "unknown"]
    leader: str | None
    rivals: list[str] = []  # the other jobs that may be best, with those that have no estimate
    sentence: str
    warning: str | None = None
    is_unsplit: bool = False  # naming the label of the benchmarks may give it a leader


class Ranking(msgspec.Struct, frozen=True, kw_only=True):
    """Tables with the best estimate first. With 95% confidence, all of their ranges hold at once."""

    metric: str | None = None
    overall: list[Standing] = []
    by_group: dict[str, list[Standing]] = {}
    by_label: dict[str, "Ranking"] = {}  # in place of the tables, if the jobs were ranked within a label
    lower_is_better: bool = False
    lacking_metric: list[str] = []  # what `by_label` leaves out, since none of its jobs has the metric
    pending: list[str] = []  # what it leaves out, since none of its jobs is final yet
    lead: Lead | None = None  # of `overall`
    group_leads: dict[str, Lead] = {}
    absent: list[LeftOut] = []  # jobs that would be in these tables, if they had an estimate
    within: list[str] = []  # the labels behind `by_label`
    left_out: list[LeftOut] = []  # every job that the search found, and that is not ranked

    def tables(self) -> list[tuple[str, list[Standing]]]:
        return [(title, table) for title, table, _, _ in self.judged()]

    def leads(self) -> list[tuple[str, list[Standing], str]]:
        """Each table with its title, and a sentence on who leads it and which way it ranks."""
        return [(title, table, sentence) for title, table, sentence, _ in self.judged()]

    def judged(self, title: str = "") -> list[tuple[str, list[Standing], str, str | None]]:
        """As `leads`, with each table's warning."""
        own = [(title or "overall", self.overall, self.lead)] if self.lead and self.overall else []
        own += [
            (f"{title} group {name}".lstrip(), self.by_group[name], lead)
            for name, lead in self.group_leads.items()
        ]
        way = "lowest" if self.lower_is_better else "highest"
        found = [(name, table, f"{lead.sentence} ({way} first)", lead.warning) for name, table, lead in own]
        return found + [one for value, part in self.by_label.items() for one in part.judged(value)]

    def rows(self) -> list[dict[str, Any]]:
        """Every table's standings, as `pandas.DataFrame` takes them."""
        return [{"table": name} | msgspec.structs.asdict(one) for name, own in self.tables() for one in own]

    def __str__(self) -> str:
        tables = (
            f"{title}: {'. '.join(filter(None, [lead, warning]))}"
            + "".join(f"\n  {one.ranks:<7} {one.job}  {one.estimate:.4g}{_if_short(one)}" for one in table)
            for title, table, lead, warning in self.judged()
        )
        return "\n".join([*tables, *(f"{name}: no job is final yet" for name in self.pending)])


def _if_short(one: Standing) -> str:
    return f"  ({one.size} tasks)" * (one.counted < one.tasks)


def lead_of(table: list[Standing], part: Part, unlike: str | None) -> Lead:
    """A running or incomplete job may be the best. A cancelled one was withdrawn.

    `unlike` is what the jobs are known to differ in, if that leaves no leader.
    """
    caveat = caveat_of(sorted({name for one in table for name in one.unchecked_workers}))
    warning = " ".join(filter(None, [_warning_of(table), caveat and f"In some jobs {caveat}."])) or None
    if part.differing or unlike:
        doubt = "may be of different benchmarks" if part.differing else "do not compare"
        sentence = f"no leader, since these jobs differ in {part.differing or unlike}, and so {doubt}"
        return Lead(
            verdict="unknown",
            leader=None,
            sentence=sentence,
            warning=warning,
            is_unsplit=bool(part.differing),
        )
    first = [one.job for one in table if one.best == 1] or [one.job for one in table]
    awaited = [one for one in part.absent if one.why != "cancelled"]
    rivals = first[1:] + [one.job for one in awaited]
    if len(first) != 1:
        sentence = f"no clear best, since any of {len(first) + len(awaited)} may be"
    elif awaited:
        more = f", and {len(awaited) - 1} more have no estimate" * (len(awaited) > 1)
        sentence = f"{first[0]} leads the final jobs, but {awaited[0].job} is {awaited[0].why}{more}"
    else:
        sentence = f"{first[0]} is best" if len(table) > 1 else f"{first[0]} has no rival"
    return Lead(
        verdict="unproven" if rivals else "real" if len(table) > 1 else "no rival",
        leader=next(iter(first), None),
        rivals=rivals,
        sentence=sentence,
        warning=warning,
    )


def _warning_of(table: list[Standing]) -> str | None:
    if len(sizes := {one.tasks for one in table}) < 2:
        return None
    return (
        f"These jobs have {min(sizes):,} to {max(sizes):,} tasks, so their estimates do not compare. "
        "A pair that can be paired is tested only on the tasks that both have."
    )
