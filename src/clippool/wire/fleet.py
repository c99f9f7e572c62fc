"""What a worker and its task's leader send each other: *frames* go up, and *answers* come down.

The leader puts each draw in one of the worker's *seats*, which it numbers from 0. There are more seats than
slots, so that a grant can wait for a slot, and an end for its receipt.

Both sides number their messages from 0 within a *session*, which has one leader. Nothing is sent twice.
Whoever sees a gap begins a new session instead:

1. The worker sends a frame. Its first names no leader, and neither does the first after a gap or a reset.
2. A leader that cannot place a frame answers with `must_retell`, its own id, and that frame's session.
3. If that is still its session, the worker begins the next one, with that leader. Frame 0 has a `Hello`,
   which lists every seat that it holds. The frame's events tell again of each that has started or ended.

A worker obeys only the answers of its present session and leader, and a leader never sends a grant outside
the session that its row names. So a `Hello` denies every grant of an earlier session that it does not list.

A frame tells of all that happened up to its `clock_s`. So a draw's *age* at its worker's last frame is a
time by which its score would have been heard. An age is fair only if the time of that frame does not depend
on the draws. So frames go by the clock, every `beat_s`. Only a new session, a hurried draw's end, a denial
and leaving go at once. The leader may answer at any time, and does so at least once for each frame.

A worker whose `form` is not "rollout" calls a shard function. A *run* is the draws that one call serves, in
one slot. They are granted in the order of their rollouts: all at once to a list, and a few at a time to a
generator, which starts no rollout before its grant.

- A grant joins the call that has an earlier rollout of its shard in its last seat. Any other grant begins a
  call, which replays the rollouts before it. So does one that `LEADS`, if that call is a list from an earlier
  answer: to join only lists that are still running would favour slow outcomes.
- A call ends once its last seat is forgotten. So a run's next grant comes no later than that order.
- Until a generator has scored in step, what it does before its first seed may be its first rollout. So that
  draw starts `ALONG` with the call, which gives it an age but no length. It starts again once that is known.
- A stop, or a failure, ends the whole call, and its draws that have not begun are denied.
"""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated

import msgspec

from clippool.model.placing import Affinity
from clippool.model.spending import Reading
from clippool.model.summaries import Blocks
from clippool.wire.work import WorkerInfo

MAX_SEATS = 2**16  # of one worker
MAX_TRACE_BYTES = 8192  # of one draw
MAX_REST_S = 20
MAX_FRAME_BYTES = 8 * 1024 * 1024


class Layout:
    """Little-endian fields with no padding. Workers use `struct`, and the leader `numpy.dtype(fields)`."""

    def __init__(self, **codes: str) -> None:
        self.fields = [(name, "<" + code) for name, code in codes.items()]
        self.struct = struct.Struct("<" + "".join(codes.values()))
        self.size = self.struct.size


# A frame is a FRAME, its EVENTs, their scores as float64, their text, and then any `Readings` and any
# `Hello`, as msgpack. The `Readings` take the bytes that the FRAME does not account for.
FRAME = Layout(
    leader="Q",
    clock_s="d",  # by a clock of the worker's own that never jumps
    session="I",
    number="I",
    events="I",
    scores="I",
    text_bytes="I",
    hello_bytes="I",
    slots="H",  # that can run rollouts now, and one for each end that it keeps back. 0 while it drains
    leaving="B",  # `Leaving`
)


class Leaving(IntEnum):
    NO = 0
    NOW = 1  # this is its last frame. It has told of the end of every draw that it began
    SOON = 2  # it drains. If it now falls silent, its machine was preempted, and no draw killed it


class Happened(IntEnum):
    """A seat has at most one STARTED, and then one end. A start and an end in one frame need only the end.

    A worker may keep an end back for some seconds, in case it proves to be the machine's doing. It then sends
    a further STARTED, with the draw's length and a `cause`. The draw ages no more. If its worker is not heard
    again, it has FAILED by that cause, or with PREEMPTED it is lost like the worker's others.
    """

    STARTED = 1
    SCORED = 2  # with the cause ERROR or TIMEOUT, a part of it failed so, and its trace says how
    FAILED = 3  # by its own error, crash or time-out, as `cause` says. So it may get a declared score
    LOST = 4  # to its worker, its process or its neighbours. It gets no declared score
    HANDED_BACK = 5  # it raised `RetryLater`
    STOPPED = 6  # as ordered, and it has cleaned up
    # It never began, and never will. With a `cause`, its call failed before it came to it. With a `retry_s`
    # too, it was the load of its affinity that failed.
    DENIED = 7


ALONG = 0x80  # is added to the `kind` of a draw that starts and ends with an earlier one of its run

EVENT = Layout(
    seat="I",
    seconds="f",  # how long it had run by the frame's clock, or by its end
    retry_s="f",  # of HANDED_BACK. Of an end that is kept back: a process that asks for a trial, or 0
    uri_bytes="H",  # its text is its `uri` and then its trace, in UTF-8
    trace_bytes="H",  # its first line is the error. Any other SCORED draw's is a `model.summaries.Summary`
    scores="H",  # of SCORED: one for each of the job's metrics, by sorted name. NaN is no score
    kind="B",  # `Happened`
    cause="B",  # `model.causes.Cause`. That of a summary is UNACCOUNTED unless it is full
)
HELD = Layout(job="Q", rollout="I", draw="I", session="I", seat="I")  # `session` is that of its grant

# By job: the serial of the worker's meter, and its reading. See `model.spending`. A session tells of each
# that changes, and first of those of the jobs in its seats.
METER_SERIALS = 256
Readings = dict[int, tuple[Annotated[int, msgspec.Meta(ge=0, lt=METER_SERIALS)], Reading]]


class Hello(msgspec.Struct, frozen=True, gc=False):
    """Its seats keep their numbers in the new session."""

    worker: WorkerInfo
    held: bytes = b""  # as HELD
    jobs: dict[int, str] = {}  # the id of each job in `held`, by token
    affinity: Affinity | None = None  # that of its latest grant which had one, of any task
    # By seat, if a generator has scored the rollout before it and has not begun it: for how many seconds, and
    # the longest such wait that has ended well
    waits: dict[int, tuple[float, float]] = {}
    rest_s: float = 0  # the `beat_s` that it asks for while its task has no job, up to `MAX_REST_S`
    is_pinned: bool = False  # it would deny a grant of any other affinity, since another task has the turn
    obeys_more: bool = False  # than a worker of 0.16: `ONLY_LOADS`, `PREEMPTS` and RERANK


# An answer is an ANSWER, its ORDERs, their shards' names, its briefs, and its refusal in UTF-8.
ANSWER = Layout(
    leader="Q",
    session="I",
    number="I",
    beat_s="f",
    orders="I",
    text_bytes="I",
    briefs_bytes="I",
    refusal_bytes="H",  # why this worker is given no work, if it should say so
    must_retell="?",  # then it has no orders, and takes no number
)


class Do(IntEnum):
    """The leader orders these in a seat's own order, so a worker obeys them in the order of their rows."""

    GRANT = 1  # run this draw once a slot is free
    FORGET = 2  # its end is saved, or is not needed. The seat is free
    STOP = 3  # and tell of its end as STOPPED, or DENIED. One that has ended needs nothing
    RECALL = 4  # deny it, unless it has begun
    HURRY = 5  # tell of its end at once
    RERANK = 6  # its job's priority is now this order's `rollout`, less 2**31


ORDER = Layout(  # all but a GRANT and a RERANK have only `seat` and `kind`
    job="Q",  # the token of its `Brief`
    rollout="I",  # as in `model.draws`
    draw="I",
    seat="I",
    timeout_s="f",  # the declared limit, which the worker enforces, or 0
    name_bytes="H",  # of its shard's name, from `shard_names`
    kind="B",  # `Do`
    urgency="B",  # the most urgent waiting grant starts first, and then the earliest
)
LEADS = 0x80  # is added to the `urgency` of a shard function's grant, unless it follows another of its run
ONLY_LOADS = 0x40  # likewise: load the job's affinity, and then deny the grant with the cause PREEMPTED
PREEMPTS = 0x20  # likewise: it may stop draws of other tasks, if they have its owner and a lower priority
BRIEF = Layout(job="Q", size="I")  # then a `Brief` of that size, as msgpack


class Brief(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What a worker must know of a job. It comes with a grant, unless the worker holds a seat of that job."""

    id: str
    seed: int  # the job's, from which each shard's is derived
    per_shard: int
    params: bytes  # JSON
    metrics: tuple[str, ...] = ()  # as declared, with the headline first
    from_job: str | None = None
    cleanup_s: float | None = None
    on_error: dict[str, float] | None = None  # the declared scores, for a function that reduces several runs
    rollouts: int | None = None  # of a shard, if not `per_shard`: more in a job of blocks, or 0 if not given
    is_seeded: bool = False
    on_timeout: dict[str, float] | None = None
    parity: tuple[int, int] | None = None  # its K and M. See `wire.parity`
    max_attempts: int = 3
    affinity: str | None = None
    owner: int = 0  # its key. With the next, a worker ranks the jobs of its different tasks
    priority: int = 0
    # Of each metric, by sorted name, if the leader hears only summaries and so cannot check each score
    ranges: tuple[tuple[float, float] | None, ...] = ()

    def is_out_of_range(self, scores: Sequence[float | None]) -> bool:
        pairs = zip(scores, self.ranges, strict=False)
        return any(
            ends and score is not None and (score < ends[0] or score > ends[1]) for score, ends in pairs
        )

    @property
    def blocks(self) -> Blocks:
        return Blocks(self.per_shard, self.rollouts or self.per_shard)
