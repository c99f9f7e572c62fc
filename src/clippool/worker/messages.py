"""What passes between a worker's state machine and the processes that run the team's code.

A process gets `Orders` in batches, and starts its waiting grants by itself as slots come free. It writes each
`Record` to its *journal*, a pipe, before the team's code goes on. Nobody waits on that pipe, so a write wakes
no one: the worker reads it before each frame, or when the process *rings*. So the worker knows of every start
and end even if the process then blocks or dies. Times are those of the machine's monotonic clock.
"""

from enum import IntEnum

from msgspec import Struct

from clippool.model.causes import Cause
from clippool.wire.fleet import Brief, Happened
from clippool.wire.work import Form

SIGNAL_S = 0.5  # by which a signal to every process may reach a rollout's subprocess before the worker
RELOAD_S = 2.0


class Grant(Struct, array_like=True, gc=False):
    id: int  # of the draw, from 1. It is unique within the worker
    job: int
    rollout: int
    draw: int
    timeout_s: float
    urgency: int
    name: str | None
    reach: int = 0  # of a shard function's call: it may start the shard's rollouts before this one


class Orders(Struct, omit_defaults=True, gc=False):
    """All but the grants name draws by id."""

    slots: int | None = None  # how many it may run at once from now on
    rings_when_idle: bool | None = None  # since another process has grants to spare
    forgets_jobs: bool = False
    jobs: dict[int, tuple[str, Brief]] = {}  # the task and brief of each new job, by token
    grants: list[Grant] = []
    recalls: list[int] = []
    stops: list[int] = []
    hurries: list[int] = []
    reaches: dict[int, int] = {}


class Loaded(Struct, tag=True, array_like=True, gc=False):
    """The fingerprint of each task's code, or else why the tasks cannot be loaded."""

    codes: dict[str, str] = {}
    error: str = ""
    sources: dict[str, bytes] = {}  # of the team's own modules, by path
    forms: dict[str, Form] = {}  # of the tasks that are shard functions
    loaders: list[str] = []  # the tasks that have a `Loader`


class Fetching(Struct, tag=True, array_like=True, gc=False):
    """The process has begun to load this affinity. With none, that load has ended."""

    affinity: str | None = None
    has_none: bool = False  # it has failed, and no other load of this process has worked


class Started(Struct, tag=True, array_like=True, gc=False):
    id: int
    at: float


class Linked(Struct, tag=True, array_like=True, gc=False):
    id: int
    uri: str


class Printed(Struct, tag=True, array_like=True, gc=False):
    """For the trace of a crash. The process's own output mixes all jobs', and so is in no trace."""

    id: int
    text: bytes


class Spent(Struct, tag=True, array_like=True, gc=False):
    job: int
    amounts: dict[str, float]


class Ended(Struct, tag=True, array_like=True, gc=False):
    """A DENIED draw was given back before it began. `signature` is the same for errors of one kind."""

    id: int
    at: float
    kind: Happened
    scores: list[float | None] = []  # by the metrics' sorted names
    cause: Cause = Cause.NONE
    trace: str = ""
    signature: str = ""
    retry_s: float = 0.0
    is_doubtful: bool = False  # another's signal ended one of its subprocesses
    is_in_order: bool = False  # a shard function's `scores`, which are by rollout, follow its seeds


def failed_load(id: int, at: float, trace: str) -> Ended:
    """The end of a draw that waited for that load."""
    return Ended(id, at, Happened.DENIED, [], Cause.ERROR, trace, retry_s=RELOAD_S)


class Step(IntEnum):
    """What a shard function's call has come to. `child/shard_run.py` explains."""

    LOADING = 1  # a model, after which it ends
    CALLED = 2
    LAZY = 3  # a plain function has returned a generator
    BEGAN = 4  # its next rollout, in step
    TOGETHER = 5  # the rest of its rollouts run so, and their scores come with its end


class Stepped(Struct, tag=True, array_like=True, gc=False):
    id: int
    at: float
    step: Step


class Gave(Struct, tag=True, array_like=True, gc=False):
    """A generator that is in step has yielded its next rollout's scores."""

    id: int
    at: float
    scores: list[float | None]
    is_doubtful: bool = False


class Decided(Struct, tag=True, array_like=True, gc=False):
    """The draw still runs, but this is its end whatever follows. A stopping one has `cleanup_s` left."""

    end: Ended
    is_stopping: bool


class Signalled(Struct, tag=True, array_like=True, gc=False):
    """The process has had a SIGTERM."""

    at: float


class Keeps(Struct, tag=True, array_like=True, gc=False):
    """The process has a command that is no one rollout's, such as a server for all."""


class Spoilt(Struct, tag=True, array_like=True, gc=False):
    """The process asks to be replaced."""

    why: str


_OfDraws = Started | Linked | Printed | Spent | Ended | Stepped | Gave | Decided
Record = _OfDraws | Loaded | Fetching | Keeps | Signalled | Spoilt


class Stalled(Struct, gc=False):
    """Seen from outside: the process's event loop is blocked, or it is *frozen*, and runs no Python."""

    holder: int  # the draw that does it, or 0 if that is not known
    is_frozen: bool
    is_computing: bool


class Exited(Struct, gc=False):
    code: int  # or a signal's number, negated
    holder: int = 0  # the draw whose code was running then, if no other code was
    has_strays: bool = False  # threads of rollouts that had ended were still running
    outputs: dict[int, bytes] = {}  # the end of what each running draw had printed
    stack: str = ""  # of the thread that crashed


Event = Record | Stalled | Exited
