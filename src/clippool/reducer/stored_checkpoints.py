"""Checkpoints, as releases up to 0.15 stored them: each open shard's attempts and lost draws."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.censoring import Redos
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import ReportedRollout


class Listed(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An attempt. It may have drawn the rollouts from `first` up to `end`."""

    number: int
    generation: int
    worker: str  # its id
    run_id: str | None
    first: int
    end: int
    may_be_batch: bool
    has_started: bool  # or else its assignment may never have arrived
    lost: tuple[LostDraw, ...]
    began_s: float  # the job's age when it began
    is_live: bool
    window: int = 0
    held_to: int = 0
    waited_s: float = 0  # between its draws
    ignores_reach: bool = False
    token_id: str = ""  # its worker's
    passed_to: int = 0  # the rollout after its last draw that has ended and does not count, as a copy's may
    passed_s: float = 0  # the total length of its draws before that rollout


def subject_of(id: str) -> tuple[str, str | None]:
    """A worker's name and team."""
    team, has_team, name = id.partition("\0")
    return (name, team or None) if has_team else (id, None)


class Checkpoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    job_key: int  # a job with a `from_job` starts with that job's checkpoints
    next_attempt: int
    attempts: list[Listed]
    losses: list[LostDraw]  # of attempts that are no longer listed
    watch: object = None  # of the whole job. One checkpoint of each write has it
    draws_differ: bool = False  # two draws of a rollout have, so the job is not `seeded`
    generation: int | None = None  # its `losses` allow for the redos up to this one. None before 0.14
    last_scores: list[ReportedRollout] = []  # they count, but would close a job that waits for a cross-check

    def after(self, redos: Redos, shard: int, job_key: int) -> "Checkpoint":
        """What that job's later redos leave of it. One that the job took over is older than them all."""
        is_own, own = self.job_key == job_key, self.generation
        if own is None:
            own = min((each.generation for each in self.attempts), default=limits.MAX_GENERATION)
        attempts = [
            replace(each, lost=redos.outlasting(_named(each), shard, each.generation * is_own))
            for each in self.attempts
            if not redos.has_voided(subject_of(each.worker)[0], each.generation * is_own)
        ]
        return replace(self, attempts=attempts, losses=[*redos.outlasting(self.losses, shard, own * is_own)])


def _named(listed: Listed) -> Iterable[LostDraw]:
    """Before 0.14, an attempt's lost draws did not name its worker."""
    name, team = subject_of(listed.worker)
    return (replace(loss, lost_by=(name, team or "")) for loss in listed.lost)


encode = msgspec.msgpack.Encoder(enc_hook=float).encode
decode = msgspec.msgpack.Decoder(Checkpoint).decode
