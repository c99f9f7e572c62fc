"""The read plan: every decision about what a set of files means.

`infer` makes one, `pool` prints it, and `pool --print-spec` stores it in the job. `report` then reads each
part of the files by the stored plan, so a part never means something else than it did in the whole.
"""

from typing import Literal

import msgspec

DRAW_ROLES = ("seconds", "lost")  # see `draws`. No heading implies them, so the user names them
# What a column can say about a row. Shards are the independent units, and are the tasks unless a column of
# their own is given. A suite is a set of tasks with its own ids. A group gets its own figure.
ROLES = (
    "task",
    "rollout",
    "attempt",
    "run",
    "group",
    "worker",
    "shard",
    "suite",
    "uri",
    "unscored",
    *DRAW_ROLES,
)

Headings = tuple[str, ...]  # columns or dotted paths. Files may spell one column in several ways
Repeats = Literal["last", "rollouts", "apart"]


class Plan(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    """Jobs store this, so its fields keep their names. A plan with no `format` leaves the rest open."""

    format: str = ""
    columns: dict[str, Headings] = {}  # by role. An empty entry says that no column has the role
    # By metric, with the headline first and "" for one with no name. Then by "score", "estimate", "n"...
    metrics: dict[str, dict[str, Headings]] = {}
    records: str | None = None  # the path of the records in a JSON document, if the user gave it
    keys: dict[str, str] = {}  # of a log: the keys of metadata that the user named for "shard" and "group"
    where: tuple[tuple[str, str], ...] = ()
    filter: str | None = None  # lm-eval's filter, or Inspect's reducer
    repeats: Repeats | None = None
    marks_reruns: bool = False  # "last" keeps all rows of the last attempt or run, and not one row
    numbered: bool = False  # the shard column holds the job's own numbers, and not names
    scope: tuple[str, ...] = ()  # which of "file", "group" and "suite" tell apart two tasks with one id
    files: tuple[str, ...] = ()  # their names, if those are part of shards' or groups' names
    fills_groups: bool = False  # a blank group stands for the one that the task's other rows have
    first_attempt: int = 0  # a row with a higher attempt is a retry
    errors_missing: bool = False  # an error that the harness scores as 0 is unscored
    one_model: bool = False
    by_rollout: bool = False  # rollouts weigh alike, and not shards
    by_sample: bool = False  # each row is the mean of a sample's epochs
    equal_groups: bool = False

    def of(self, role: str) -> Headings:
        return self.columns.get(role, ())

    def with_columns(self, **columns: Headings) -> "Plan":
        return msgspec.structs.replace(self, columns=self.columns | columns)

    @property
    def naming(self) -> Headings:
        """The columns that say which shard a row is of."""
        return self.of("shard") or self.of("task")

    @property
    def headings(self) -> set[str]:
        """All that it reads."""
        return {
            one for roles in (self.columns, *self.metrics.values()) for own in roles.values() for one in own
        }

    @property
    def has_scores(self) -> bool:
        """True if the rows are rollouts, and False if they are whole shards' reports."""
        return "score" in next(iter(self.metrics.values()))

    def __str__(self) -> str:
        """One line, in the terms of the options that would change it."""
        words = [f"{role}={'+'.join(self.of(role))}" for role in ROLES if self.of(role)]
        words += [f"{kind}={'+'.join(own)}" for one in self.metrics.values() for kind, own in one.items()]
        choices = {
            "each row is a shard": not self.naming,
            f"where {' and '.join(map('='.join, self.where))}": self.where,
            f"filter {self.filter}": self.filter,
            f"repeats {self.repeats}": self.repeats,
            "attempts count from 1": self.first_attempt,
            "errors are missing": self.errors_missing,
        }
        return "; ".join([f"{self.format} with {', '.join(words)}", *filter(choices.get, choices)])
