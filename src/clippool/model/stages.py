"""How a harness's function tells its worker which part of a call is the rollout itself."""

from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any


class Stages:
    """This one tells nobody, as when no worker calls the function."""

    on_error: Mapping[str, float] | None = None  # the job's `score_on_error`, by metric
    on_timeout: Mapping[str, float] | None = None
    id = job_token = 0  # of its draw, within its worker

    def adopt(self) -> None:
        """What runs in this context from now on is this rollout's, with its output, commands and costs."""

    def is_own(self, error: BaseException) -> bool:
        """Whether a part of it that raised this may get the declared score."""
        return True

    def note_spent(self, amounts: dict[str, float]) -> bool:
        """Returns whether its worker has been told."""
        return False

    def note_scores_so_far(self, scores: Any) -> None:
        """A time-out from now on gives these, if there are any, in place of the declared ones."""

    def note_failed_part(self, error: str) -> None:
        """It will give scores though a part of it, as an epoch, has raised this. The job lists the error."""

    def note_set_up(self) -> None:
        """What follows earns no declared score if it fails. All such work has one limit, plus `cleanup_s`."""

    def note_start(self) -> None:
        """The rollout itself begins or goes on, and with it its time limit."""

    def note_scores(self, scores: Any) -> None:
        """A rollout will return these. What follows has `cleanup_s` more, and they stand even if it fails."""


UNHEARD = Stages()
STAGES: ContextVar[Stages | None] = ContextVar("clippool_run", default=None)  # of the draw whose code this is


def of_caller() -> Stages:
    """For a harness's function that a team's own calls. That may do more, so its stages are not told."""
    stages, caller = Stages(), STAGES.get() or UNHEARD
    vars(stages).update(
        on_error=caller.on_error, on_timeout=caller.on_timeout, note_scores_so_far=caller.note_scores_so_far
    )
    vars(stages).update(note_spent=caller.note_spent, note_failed_part=caller.note_failed_part)
    vars(stages).update(adopt=caller.adopt, is_own=caller.is_own)
    return stages


class TellsStages:
    """Marks a function to which a worker passes its `Stages`, as a second argument."""
