"""Lets the workers send reports only for the jobs that their team got accepted, as real ones would."""

import numpy as np
from numpy.typing import NDArray

from clippool.simulate.processes import SPAWN
from clippool.simulate.workload import Ints

UNKNOWN, ACCEPTED, GIVEN_UP = range(3)


class Acceptance:
    """A byte for each job, in memory that the processes of one machine share."""

    def __init__(self, jobs: int) -> None:
        self._shared = SPAWN.RawArray("B", jobs)

    def settle(self, job: int, *, accepted: bool) -> None:
        self._shared[job] = ACCEPTED if accepted else GIVEN_UP

    def given_up(self, jobs: Ints) -> NDArray[np.bool_]:
        states: NDArray[np.bool_] = np.frombuffer(self._shared, np.uint8)[jobs] == GIVEN_UP
        return states
