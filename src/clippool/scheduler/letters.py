"""What a task's homes, hosts and matcher send each other. Any letter may come late, twice or never.

Reducers' clocks differ, so a letter gives a time as a number of seconds before or after it was sent.
"""

from collections.abc import Sequence
from typing import Protocol

import msgspec
from msgspec import Raw, Struct

from clippool.model.fleet import Subject
from clippool.scheduler.messages import Census, Eligibility, Fate, Observation, Profile, Screened, Silent
from clippool.wire.work import Assignment, AttemptRef, Fragment, News, Order, WorkerInfo

CALL_S = 2.0  # after this, a request or its answer is taken for lost
GRANT_S = 0.75 * CALL_S
SKIPPED_S = 2 * CALL_S  # a worker's news or request that has waited so long is not read


class _Letter(Struct, tag=True, array_like=True, gc=False):
    pass


# Between a worker's home and the others


class Told(_Letter):
    """A worker's news of the receiver's jobs. Answered by `Orders`."""

    call: int
    worker: WorkerInfo
    news: list[News]
    fragments: list[Fragment]
    clock_s: float = 0  # as in the `Tell`
    round_trip_s: float = 0
    lacks: list[AttemptRef] = []


class ToldReplays(Told):
    """News of a probation's replays, for the matcher."""


class Orders(_Letter):
    call: int
    orders: list[Order]


class Beat(Struct, array_like=True, gc=False):
    """A worker's latest sign of life."""

    worker: WorkerInfo
    free: int
    round_trip_s: float
    quiet_s: float  # the mean time since its last message. A moment at which it could send none counts as 0
    is_leaving: bool = False
    ago_s: float = 0
    clock_s: float = 0  # as in its latest `Tell`
    since_tell_s: float = 0  # from that to this sign of life
    unheard_since: dict[str, float] = {}  # by host that has not answered its news: the first such `clock_s`


class Beats(_Letter):
    beats: list[Beat]
    missing: list[str] = []  # the ids of the busy workers that have just missed a heartbeat


class Want(_Letter):
    """Asks the matcher for work for some slots. Answered by `Work`."""

    call: int
    beat: Beat
    number: int
    slots: int
    may_wait: bool


class LotOrder(_Letter):
    """A home asks for so many slots in lots, if the `View` offers any. Answered by `Work`."""

    call: int
    version: str | None
    team: str | None
    slots: int


class Withdrawn(_Letter):
    """The caller of a `Want` that waits has gone."""

    call: int


class Lot(Struct, array_like=True, gc=False):
    """Slots for a job, which a home may grant to any worker of its crew."""

    job: str
    slots: int
    crew: Eligibility
    fleet: Census
    keeps_last: bool


class Work(_Letter):
    call: int
    assignments: list[Assignment]
    lots: list[Lot] | None = None  # for a `LotOrder`. None if there is no more work for such workers
    is_too_fast: bool | None = None  # as in its `Profile`


class Pokes(_Letter):
    """Orders for quiet attempts, by worker. Each goes with the answer to its worker's next message."""

    pokes: list[tuple[str, Order]]


# Between a host of jobs and the matcher


class Terms(Struct, array_like=True, frozen=True, gc=False):
    """What the matcher must know of a job, and seldom changes."""

    invited: Eligibility
    priority: int
    shards: int
    accepted_ms: int
    judged: tuple[str, ...]
    limits: tuple[str, ...] = ()
    tenure: int = 0  # a new number each time that a host takes the job up


class Supply(Struct, array_like=True, frozen=True, gc=False):
    room: int = 0  # about how many attempts the job could start now
    undealt: int = 0  # shards
    has_reruns: bool = False  # or other work on shards that have begun
    running: int | None = None  # attempts and trials. None until the job has been read


class Offer(Struct, array_like=True, gc=False):
    """What has changed about a job. With no `supply`, its host has it no more."""

    job: str
    supply: Supply | None
    terms: Terms | None = None
    hold_s: float = 0  # how much longer it may keep its last shard back
    busy: dict[str, int] = {}  # the number of running attempts, for each worker whose number has changed
    observations: list[Observation] = []
    silent: list[Silent] = []
    pokes: list[tuple[str, Order]] = []
    taken: list[
        int
    ] = []  # the grants that `supply` allows for. Their assignments follow once they are durable
    is_closed: bool = False
    is_new: bool = False  # its host has just taken it up, from nothing


class Granted(Struct, array_like=True, gc=False):
    grant: int
    assignments: list[Assignment]


class Offers(_Letter):
    """A host's changes. A gap in their numbers is answered by `Resync`."""

    number: int
    is_first: bool  # it starts again from nothing
    offers: list[Offer]
    granted: list[Granted]
    is_complete: bool  # the matcher now knows all of this host's jobs
    awaits_verdicts: bool  # asks for `Judged`
    has_quiet: bool  # asks for `Alive`
    lag_s: float = 0  # how long its own letters have lately waited


class Resync(_Letter):
    number: int  # of the `Offers` that came after a gap


class Reload(_Letter):
    """Another host has had this job since the receiver took it up."""

    job: str
    tenure: int  # as in its `Terms`. The letter is repeated, and must not undo the load that it asked for


class Judged(_Letter):
    """The evidence in all `Offers` up to this number has been weighed."""

    number: int
    convicted: list[Subject]


class Grant(_Letter):
    """Deal a job's work to so many of a worker's slots."""

    grant: int
    job: str
    worker: Profile
    slots: int
    fleet: Census
    keeps_last: bool


class LotGrant(Grant):
    """From a home, out of a `Lot`. Answered by `Work`."""


class Fates(_Letter):
    job: str
    fates: list[Fate]
    stopped: list[str] = []  # the answers to `Stopping`


class View(_Letter):
    """The fleet, as the matcher tells every reducer of it."""

    run_id: int
    censuses: list[tuple[Eligibility, Census]]
    slow: dict[str, float]  # the slowness of each worker that is shown to be slow
    lease_s: float
    has_backlog: bool = False  # several jobs are waiting for slots
    full_limits: list[str] = []
    unusual: list[str] | None = None  # the workers that may get no lots. None while there are no lots
    missing: list[str] = []  # the busy workers that have missed a heartbeat
    likely_broken: list[str] = []  # the workers whose cross-checks a job waits for before it closes
    grounds: dict[
        str, tuple[str, Screened]
    ] = {}  # for each of those: a job, and what would begin its check again


class Alive(_Letter):
    """Each busy worker's latest `Tell`, in columns."""

    keys: bytes  # its `quiet.key_of_run`
    ago_s: bytes
    clocks_s: bytes


# Between a matcher and the keeper of a named limit


class Demand(_Letter):
    limit: str
    run_id: int
    sent_at: float  # on the matcher's clock
    running: int | None  # None while some job's count is not known
    allowed: int  # what it is keeping to
    heard: int  # the `number` of that allowance
    wanted: int


class Allowance(_Letter):
    """The answer to a `Demand`: how many attempts the task's jobs may run under a limit."""

    limit: str
    run_id: int
    sent_at: float
    number: int
    allowed: int


ToHome = Orders | Work | Pokes
Letter = (
    Told | ToldReplays | Orders | Beats | Want | Withdrawn | Work | Pokes | Offers | Resync | Judged | Grant
    | LotOrder | LotGrant | Reload | Fates | View | Alive | Demand | Allowance
)  # fmt: skip


class Post(Protocol):
    """How one part of a scheduler reaches the others. A place is None while this reducer is cut off."""

    name: str

    def reducers(self) -> Sequence[str]:
        """Those that may have a part."""

    def matcher(self) -> str | None: ...

    def host_of(self, job: str) -> str | None: ...

    def keeper_of(self, limit: str) -> str | None: ...

    def send(self, reducer: str | None, letter: Letter) -> None: ...

    def known_format(self) -> int: ...

    def lag_s(self) -> float:
        """How long the letters to this reducer are waiting for their turn."""


def wrap_params(json: Raw) -> Raw:
    """An assignment's `params` as a letter carries them."""
    return Raw(msgspec.msgpack.encode(bytes(json)))


def unwrap_params(wrapped: Raw) -> Raw:
    return Raw(msgspec.msgpack.decode(wrapped))
