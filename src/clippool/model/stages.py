"""How a harness's function tells its worker which part of a call is the rollout itself."""

from collections.abc import Mapping
from typing import Any


class Stages:
    """This one tells nobody, as when a team's own function calls the harness's."""

    on_error: Mapping[str, float] | None = None  # the job's `score_on_error`, by metric

    def note_set_up(self) -> None:
        """What follows earns no declared score if it fails. All such work has one limit, plus `cleanup_s`."""

    def note_start(self) -> None:
        """The rollout itself begins or goes on, and with it its time limit."""

    def note_scores(self, scores: Any) -> None:
        """A rollout will return these. What follows has `cleanup_s` more, and they stand even if it fails."""


UNHEARD = Stages()


class TellsStages:
    """Marks a function to which a worker passes its `Stages`, as a second argument."""
