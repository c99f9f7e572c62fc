"""How a harness's function tells its worker which part of a call is the rollout itself."""

from typing import Any


class Stages:
    """This one tells nobody, as when a team's own function calls the harness's."""

    def note_set_up(self) -> None:
        """What follows has `cleanup_s` more, and earns no declared score if it fails."""

    def note_start(self) -> None:
        """The set-up is over, and the time limit starts afresh."""

    def note_scores(self, scores: Any) -> None:
        """A rollout will return these. What follows has `cleanup_s` more, and they stand even if it fails."""


UNHEARD = Stages()


class TellsStages:
    """Marks a function to which a worker passes its `Stages`, as a second argument."""
