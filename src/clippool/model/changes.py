"""What passes between a task's leader and the store: jobs as they were read, and changes to their draws."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import Ages, DrawRows, Draws, Runner
from clippool.model.lengths import NO_LENGTHS, Lengths
from clippool.model.note import Note
from clippool.model.spec import Spec

Tokens = NDArray[np.uint64]  # each is a `job_token`


class Loaded(NamedTuple):
    """An open job that this leader has fenced. Every row that it shows is on a quorum."""

    token: int
    id: str
    spec: Spec
    owner: str | None
    accepted_ms: int
    generation: int
    is_done: NDArray[np.bool_]  # by rollout: its draw 0 is scored and not void, or a report covers it
    draws: Draws  # every row but those first scores, with no text
    is_void: NDArray[np.bool_]  # by row of `draws`. A void draw keeps its number, and is never open
    ages_s: NDArray[
        np.float32
    ]  # by row of `draws`: an open draw's age, or NaN if no replica that was read has it
    sample: Draws  # of the first scores, with no text. It is chosen without regard to their outcomes
    without: frozenset[str] = (
        frozenset()
    )  # the workers that its team has redone, which it is dealt to no more
    inherited: frozenset[str] = frozenset()  # the versions of the code whose scores it took over
    allowed: frozenset[str] = frozenset()  # the further versions that its team has allowed
    note: Note = Note()  # the sum of its notes, with no failures
    elapsed_s: float = 0  # of its deadline, which leaves out the time in which every node was down
    watched_s: float = 0  # for so long, earlier leaders have had no word of the open draws with no age
    lengths: Lengths = NO_LENGTHS  # of the first scores


class Changes(NamedTuple):
    """All that one turn changed. Rows are in no order, but no draw has two. The writer fills in their epochs.

    A job's changes are saved in the order of their numbers, and those of one number together.
    """

    number: int  # counts from 1
    jobs: Tokens  # by row
    rows: DrawRows
    scores: NDArray[np.float64]  # flat: for every row, one for each of its job's metrics
    text: NDArray[np.uint8]
    runners: Mapping[int, Runner]  # at least those of its rows
    aged_jobs: Tokens  # by age
    ages: Ages  # of the running draws whose workers were just heard. 0 is that of one not heard to start
    over: Tokens  # these jobs await nothing more, so they may close
    notes: Sequence[tuple[int, Note]] = ()  # each with its job's token
