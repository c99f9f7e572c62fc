"""The scheduler of one task. It takes up jobs, and deals nothing yet."""

from collections.abc import Mapping

import numpy as np

from clippool.cell.interface import Messages
from clippool.model.changes import Changes, Loaded, Tokens
from clippool.wire.fleet import Hello


class Cell:
    def __init__(self, leader_id: int, now: float) -> None:
        self.leader_id = leader_id

    def add(self, job: Loaded, now: float) -> None: ...

    def suspend(self, token: int, now: float) -> None: ...

    def remove(self, token: int, now: float) -> None: ...

    def unknown_jobs(self) -> Mapping[int, str]:
        return {}

    def hear(self, frames: Messages, hellos: Mapping[int, Hello], now: float) -> None: ...

    def turn(self, now: float) -> Changes | None:
        return None

    def on_saved(self, jobs: Tokens, number: int, now: float) -> None: ...

    def answers(self, now: float) -> Messages:
        return Messages(np.zeros(0, np.uint64), np.zeros(0, np.intp), b"")

    def waiting_for(self, token: int) -> str | None:
        """Why this job is given no grants, for its progress."""
        return "a scheduler that deals rollouts"
