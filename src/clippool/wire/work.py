"""The JSON messages between workers and their task's scheduler. Any reducer relays them."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Raw, Struct

from clippool.model import limits

MAX_SLOTS = 4096
MAX_ITEMS = 16_384
MAX_POLL_S = 2.0
MAX_BEAT_S = 1.0
DRAW_GAP_S = 0.2  # an attempt's draws that come faster than this are told together
DEFAULT_CLEANUP_S = 60.0
MAX_RETRY_S = 86_400
EVERY_SHARD = -1
ON_ERROR_FORMAT = 13

Name = Annotated[str, Meta(min_length=1, max_length=limits.MAX_WORKER_CHARS)]
TaskName = Annotated[str, Meta(min_length=1, max_length=256)]
Count = Annotated[int, Meta(ge=0, le=limits.MAX_ATTEMPT)]
Serial = Annotated[int, Meta(ge=0, le=2**53)]
Seconds = Annotated[float, Meta(ge=0, le=limits.MAX_DEADLINE_S)]


class Mailbox(Struct, frozen=True, gc=False):
    """Where a worker receives other workers' parity fragments. It drops datagrams that lack its `cookie`."""

    host: Name
    port: Annotated[int, Meta(ge=1, le=65535)]
    cookie: Name


# A function runs any rollout alone, or a shard's in turn, or a shard's together. See `wire.fleet`.
Form = Literal["rollout", "generator", "list"]


class WorkerInfo(Struct, frozen=True, omit_defaults=True, gc=False):
    """`zone` names what fails together with this worker. `code` is a fingerprint of the task's source.

    The service fills in `team`, `token` and `token_id` from the caller's token, whatever was sent.
    """

    name: Name
    task: TaskName
    zone: Name
    slots: Annotated[int, Meta(ge=1, le=MAX_SLOTS)] = 1
    mailbox: Mailbox | None = None
    task_version: TaskName | None = None
    code: Name | None = None
    team: str | None = None
    run_id: Name | None = None  # new each time that the worker starts
    form: Form = "rollout"
    token: str = ""
    # It sends a heartbeat of its own each second, and knows the orders `retell` and `confirm`.
    can_be_quiet: bool = False
    zone_is_host: bool | None = None  # whether `zone` is the name of its own machine. None before 0.14
    keeps_reach: bool = False  # it starts only what it is cleared for. So did 0.12 to 0.14, without saying so
    token_id: str = ""  # tells the token from others that have had its name


class Assignment(Struct, omit_defaults=True, gc=False):
    """One attempt: the rollouts of one shard from `first` up to `end`, to run in order on one slot.

    `rollouts` is the size of the whole shard. A shard function replays the rollouts before `first`, which do
    not count. `metrics` are the job's names, with its headline first.
    """

    job: str
    shard: int
    attempt: int
    ticket: str
    seed: int
    rollouts: int
    params: Raw
    beat_s: float
    parity: tuple[int, int] | None = None
    metrics: tuple[str, ...] = ()
    first: int = 0
    end: int | None = None  # by default, the shard's end
    name: str | None = None  # from the spec's `shard_names`
    from_job: str | None = None
    timeout_s: float | None = None  # the declared limit on one draw, which the worker enforces
    cleanup_s: float | None = None  # by default, the worker's own
    # Above 0, its news may wait for the worker's next message, but that of a further rollout's start
    # only this long.
    lazy_s: float = 0
    needs_draws: bool = False  # the shard has scores already, so one record of it all would replace them
    reach: int | None = None  # as in an `Order`
    is_single: bool = (
        False  # the job says that a shard has one rollout. If it says nothing, there may be more
    )
    on_error: dict[str, float] | None = None  # the declared scores, for a function that reduces several runs

    def in_format(self, known_format: int) -> "Assignment":
        is_known = not self.on_error or known_format >= ON_ERROR_FORMAT
        return self if is_known else msgspec.structs.replace(self, on_error=None)


class Draw(Struct, frozen=True, omit_defaults=True, gc=False):
    """One finished run of one rollout. `scores` are in the order of the assignment's `metrics`.

    `uri` is the team's text for where the run's transcript is, or empty.
    """

    rollout: Count
    seconds: Seconds
    scores: Annotated[tuple[float | None, ...], Meta(max_length=limits.MAX_METRICS)]
    uri: Annotated[str, Meta(max_length=limits.MAX_URI_CHARS)] = ""
    began_s: Seconds = 0  # its attempt's `elapsed_s` when it started. A worker before 0.15 does not say


class Record(Struct, frozen=True, omit_defaults=True, gc=False):
    """The top-level values are the headline's. `others` has the same three for each other metric."""

    estimate: float
    precision: float | None
    n: float
    unscored: Count = 0
    others: dict[str, tuple[float, float | None, float]] | None = None

    def values(self, metrics: tuple[str, ...]) -> list[float]:
        """Flat, as a packed report has them: by sorted name, and with a precision of inf for no spread."""
        flat: list[float] = []
        for name in sorted(metrics) or [""]:
            if metrics and name != metrics[0]:
                estimate, precision, n = (self.others or {}).get(name, (0, None, 0))
            else:
                estimate, precision, n = self.estimate, self.precision, self.n
            flat += estimate, float("inf") if precision is None else precision, n
        return flat


class News(Struct, omit_defaults=True, gc=False):
    """The status of an attempt. `steps` counts the rollouts so far, and `elapsed_s` is on the worker's
    clock.

    A failure with `retry_s` is the task's `RetryLater`. Any failure ends the attempt.

    The rollouts from `steps` up to `started` are running, or were when the attempt ended. Both count from the
    shard's first rollout. An attempt that has come to its `reach` has none running, and waits for an order.
    """

    job: Name
    shard: Count
    attempt: Count
    ticket: Name
    state: Literal["running", "finished", "failed", "released"]
    steps: Count = 0
    elapsed_s: Seconds = 0
    record: Record | None = None
    error: Annotated[str, Meta(max_length=limits.MAX_FAILURE_CHARS)] = ""
    retry_s: Annotated[float, Meta(ge=0, le=MAX_RETRY_S)] | None = None
    draws: list[Draw] = []  # in order, from the last order's `have`
    started: Count | None = None  # None if all of the attempt's rollouts may have started
    age_s: Seconds = 0  # of the draw of rollout `steps`
    first: Count = 0  # as assigned
    end: Count | None = None  # the worker's word that no draw that counts will start from here on
    cause: Literal["error", "crashed", "timeout", "preempted"] | None = None  # of a failure or a release
    is_batch: bool = False  # its `draws` all started together
    is_between: bool = (
        False  # it failed in a generator's code between two rollouts, so no declared score is due
    )
    began_clock_s: float | None = None  # as a `Tell.clock_s`. Only until the scheduler has one of its draws


class Fragment(Struct, frozen=True, gc=False):
    """A piece of another worker's `News`, as `coding.messages.split` made it."""

    job: Name
    shard: Count
    attempt: Count
    worker: Name
    piece: Annotated[bytes, Meta(max_length=32_768)]


encode = msgspec.json.Encoder().encode
