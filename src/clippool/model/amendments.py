"""Changes to a job after its submit, and the bodies of their calls. None rewrites its spec or result."""

import hashlib
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.errors import Invalid

MAX_LABELS_BYTES = 4096  # of a job whose labels have changed, since every reducer keeps those in memory


def check_labels(labels: Mapping[str, str], before: Mapping[str, str]) -> None:
    """A job from before release 0.11 may have an empty key, and may keep it."""
    if "" in labels and "" not in before:
        raise Invalid("labels: a key cannot be empty")


def with_changes(labels: dict[str, str], changes: dict[str, str | None]) -> dict[str, str]:
    return {name: value for name, value in (labels | changes).items() if value is not None}


def _digest_of(key: str) -> str:
    return f"#{hashlib.blake2b(key.encode(), digest_size=8).hexdigest()}"


def why_not_kept(job_id: str) -> str:
    """The detail of a refusal, for a report or a rollout."""
    return f"job {job_id} was deleted, so it keeps no reports"


class Deadline(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Seconds from the job's acceptance, as in its spec."""

    deadline_s: Annotated[float, Meta(gt=0, le=limits.MAX_DEADLINE_S)]


class Version(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Of a task's code: a worker's `--task-version`, or else its fingerprint."""

    version: Annotated[str, Meta(min_length=1, max_length=256)]


class Versions(msgspec.Struct, frozen=True):
    """Those that a job's team has allowed beside its first."""

    versions: list[str]


class LabelChanges(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A null removes its label. Labels that are not named stay."""

    labels: dict[str, str | None]


class Labels(msgspec.Struct, frozen=True):
    labels: dict[str, str]


class Deletion(msgspec.Struct, frozen=True):
    """A job whose `from_job` was the deleted one has its own copy of the `params`, and is not deleted."""

    id: str
    copies: list[str]  # those that the caller may read
    other_copies: int  # how many more there are
    partial: bool  # some copies may be left out


JobPlace = tuple[int, int]  # when it was accepted, and its key. A lost job's id may be used again


class Amendment(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the ledger keeps of the changes to one job. Where a field is None, the job's spec holds."""

    teams: list[str] | None = None  # that it is shared with
    former: list[str] = []  # at least those of its spec that it is shared with no more
    teams_ms: int = 0
    labels: dict[str, str] | None = None
    labels_ms: int = 0
    is_deleted: bool = False
    number: int = 0  # of its latest change, among those of all jobs
    held: list[str] = []  # teams whose shares a restore has left off, since any may have been withdrawn
    nonces: tuple[int, ...] = ()  # of the latest calls that changed it
    # In place of `labels`: those that differ from the spec's, with None for a removed one. The spec's own may
    # be large, and a deletion could not erase them from the ledger's files. So a removed one goes by the
    # digest of its key, from release 0.15 on.
    label_changes: dict[str, str | None] | None = None
    priority: int | None = None
    priority_ms: int = 0

    def labels_over(self, in_spec: dict[str, str] | None) -> dict[str, str] | None:
        """The job's labels now."""
        if self.label_changes is None:
            return in_spec if self.labels is None else self.labels
        kept = in_spec or {}
        if digests := self.removed_labels.difference(kept):
            kept = {key: value for key, value in kept.items() if _digest_of(key) not in digests}
        return with_changes(kept, self.label_changes)

    @property
    def removed_labels(self) -> set[str]:
        """Their keys, or the digests of those."""
        return {key for key, value in (self.label_changes or {}).items() if value is None}

    def shared_with(self, teams: set[str], in_spec: Sequence[str], now_ms: int) -> "Amendment":
        """An owner's change, which also settles the shares that are `held`."""
        former, at_ms = sorted(set(in_spec) - teams), max(now_ms, self.teams_ms + 1)
        return replace(self, teams=sorted(teams), former=former, teams_ms=at_ms, held=[])

    def holding(self, in_spec: Sequence[str] = ()) -> "Amendment":
        """With its shares off. The change is only just later, so any change by the owner outranks it."""
        if not (teams := in_spec if self.teams is None else self.teams):
            return self
        former, held = sorted({*self.former, *teams}), sorted(set(teams))
        return replace(self, teams=[], former=former, teams_ms=self.teams_ms + 1, held=held)

    def confirmed(self) -> "Amendment":
        return self.merged(Amendment(self.held, teams_ms=self.teams_ms + 1)) if self.held else self

    def restored(self, saved: "Amendment") -> "Amendment":
        """With a backup's changes. While its shares are off, so are later ones."""
        return self.merged(saved).holding() if self.held else self.merged(saved)

    def labelled(self, labels: dict[str, str], now_ms: int, base: dict[str, str]) -> "Amendment":
        """It keeps only the differences from `base`, which is the spec's labels."""
        at_ms = max(now_ms, self.labels_ms + 1)
        changes = dict[str, str | None]()
        for key in (every := base | labels):
            if key not in labels and (digest := _digest_of(key)) not in every:
                changes[digest] = None
            elif labels.get(key) != base.get(key):
                changes[key] = labels.get(key)
        return self.merged(Amendment(label_changes=changes, labels_ms=at_ms))

    def with_priority(self, priority: int, now_ms: int) -> "Amendment":
        return replace(self, priority=priority, priority_ms=max(now_ms, self.priority_ms + 1))

    def merged(self, other: "Amendment") -> "Amendment":
        """With the later of each change. Nothing undoes a deletion."""
        shared = max(self, other, key=lambda one: one.teams_ms)
        labelled = max(self, other, key=lambda one: one.labels_ms)
        ranked = max(self, other, key=lambda one: one.priority_ms)
        ever = {team for one in (self, other) for team in (*one.former, *(one.teams or ()))}
        is_deleted = self.is_deleted or other.is_deleted
        labels, former = None if is_deleted else labelled.labels, sorted(ever.difference(shared.teams or ()))
        return Amendment(
            shared.teams,
            former,
            shared.teams_ms,
            labels,
            labelled.labels_ms,
            is_deleted,
            held=shared.held,
            label_changes=None if is_deleted else labelled.label_changes,
            priority=ranked.priority,
            priority_ms=ranked.priority_ms,
        )
