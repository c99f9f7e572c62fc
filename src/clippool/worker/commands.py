"""What passes between a worker's state machine and its runner, the part that runs the team's code.

The machine sends commands, and the runner answers with events. An attempt's `id` is unique within its worker.
"""

from typing import Literal

from msgspec import Struct

from clippool.wire.work import DEFAULT_CLEANUP_S, Assignment, Draw, Record

Form = Literal["shard", "rollout"]
Cause = Literal["error", "crashed", "timeout", "preempted"]

# Docker gives each container 10 s to stop, and Kubernetes gives a pod 30 s. Only an attempt that is still
# cleaning up uses the time.


class Start(Struct, tag=True, gc=False):
    """Run an attempt on a free slot."""

    id: int
    task: str
    assignment: Assignment

    @property
    def cleanup_s(self) -> float:
        return cleanup_s_of(self.assignment)


class Trim(Struct, tag=True, gc=False):
    """Give up the rollouts from `end` on, except those that have started. A `Progress` says what is left."""

    id: int
    end: int


class Clear(Struct, tag=True, gc=False):
    """Let the rollouts before `reach` start."""

    id: int
    reach: int


class Stop(Struct, tag=True, gc=False):
    """Interrupt an attempt. Its last `Progress` comes once it has cleaned up, or has run out of time to."""

    id: int


Command = Start | Trim | Clear | Stop


class Loaded(Struct, tag=True, gc=False):
    """Each task's form and the fingerprint of its source, or else why the tasks cannot be loaded."""

    tasks: dict[str, tuple[Form, str | None]] = {}
    error: str = ""


class Freed(Struct, tag=True, gc=False):
    """This many more slots are free. It is negative when a process with free slots has died."""

    slots: int


class Outcome(Struct, frozen=True, omit_defaults=True, gc=False):
    """How an attempt ended: it finished, unless there is an `error`."""

    record: Record | None = None  # of the whole shard, if the attempt ran all of it
    is_one_draw: bool = False  # the scores cannot be told apart by rollout, so only the record counts
    error: str = ""
    cause: Cause | None = None
    retry_s: float | None = None
    batch: tuple[Draw, ...] = ()  # in place of a record that is one draw, if the assignment `needs_draws`


class Progress(Struct, tag=True, omit_defaults=True, gc=False):
    """Where an attempt stands, in the terms of `News`. The last one has an `outcome`."""

    id: int
    steps: int
    started: int | None
    end: int
    draw: Draw | None = None
    outcome: Outcome | None = None
    is_between: bool = (
        False  # no rollout has begun since the last score, as when a generator has read no seed
    )
    if_cut_short: "Progress | None" = None  # the last one, if its clean-up fails after its last score


class Signalled(Struct, tag=True, gc=False):
    """The process that runs these attempts has had a SIGTERM, so what they give from now on cannot count."""

    ids: list[int]


Event = Loaded | Freed | Progress | Signalled


def cleanup_s_of(assignment: Assignment) -> float:
    return DEFAULT_CLEANUP_S if assignment.cleanup_s is None else assignment.cleanup_s


def reach_of(assignment: Assignment) -> int:
    return assignment.rollouts if assignment.reach is None else assignment.reach


def end_of(assignment: Assignment) -> int:
    return assignment.rollouts if assignment.end is None else assignment.end
