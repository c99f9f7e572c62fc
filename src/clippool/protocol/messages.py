"""What reducers say to each other, and what they write to their logs.

A `version` is that of the sender's partition map. A later release may append fields, or add tags.
"""

import math
from enum import IntEnum
from typing import Any, Literal

import msgspec

from clippool.model.draws import Draws, Runner
from clippool.model.fleet import Ruling
from clippool.model.note import Note
from clippool.model.provenance import Source
from clippool.model.traces import Errors
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.placement.recovery import Disk, DiskHistory
from clippool.protocol.register import Ballot, Proposal, Register
from clippool.protocol.reports.late import LateGaps, LateRows
from clippool.protocol.reports.many_sources import as_dict
from clippool.protocol.reports.values import Decision, Entry, Listed, RedoDecision, Reports, Search


class Message(msgspec.Struct, array_like=True, gc=False):
    pass


# Reports


class Append(Message, tag=1):
    """Packed reports with the same metrics, of any jobs. Answered by `Ack`, and logged as it came."""

    version: int
    stamp: int
    metrics: tuple[str, ...]
    assigned: bool  # it may go to a job with a task: a late failure, or a report in a log of release 0.15
    rows: bytes
    workers: bytes  # the key of each row's source, as uint64
    names: list[Source]  # at least those that the keys stand for
    is_trickle: bool = False  # unused, but stored logs have a value in its place
    teams: bytes = b""  # the key of each row's `Caller.team`, or 0, as uint64. Empty if none has one
    sent_ns: int = 0  # of this try. See `fences`
    uris: bytes = b""  # of its rows. See `reports.uris`


class Forward(Message, tag=35):
    """Packed reports for a relay to get saved. Its `Ack` has the verdicts of their replicas."""

    metrics: tuple[str, ...]
    assigned: bool
    rows: bytes
    names: list[Source]  # in the order of their rows
    counts: list[int]  # how many rows each has
    teams: list[int] = []  # the key of each one's `Caller.team`. Empty if none has one
    sent_ns: int = 0  # as in `Append`, to which the relay passes it on
    uris: bytes = b""  # likewise


class Vote(IntEnum):
    """One replica's vote on one report. The first four count only from a quorum."""

    SAVED = 0
    UNKNOWN = 1  # no such job
    LATE = 2  # its job closed without the shard, and it is kept
    AHEAD = 3  # of the job's generation
    RETRY = 4
    COUNTED = 5  # its job closed with the shard. This vote and the next three need no quorum
    VOID = 6
    INVALID = 7
    NOT_ASSIGNED = 8
    RIVAL = 9  # its job closed with another report for the shard, and it is kept. Saved, from a quorum


class Ack(Message, tag=2):
    """Every row is saved, apart from these."""

    rows: list[int] = []
    votes: list[int] = []
    details: list[str] = []
    conflicting: list[int] = []  # saved rows that differ from the report that their shard had
    fence_ns: int = 0  # if a closed job's may be why some rows must be retried. See `fences`
    crowded: dict[int, bytes] = {}  # as in `crowding`


class Late(Message, tag=3):
    """In older logs, in place of `LateRows`: each job's key, closing time and reports."""

    reports: list[tuple[int, int, Reports]]


class AddNote(Message, tag=4):
    """Answered by `Done`, `Decide` if the job is closed, or `Nothing`."""

    version: int
    key: int
    note: Note
    names_generation: bool = False  # else, as before release 0.6.0, the note is of the receiver's generation


# Tables of draws. See `protocol.reports.draws.batches` for the columns.


class Write(Message, tag=140):
    """One turn's changes to the draws of any jobs. Answered by `Written`, and logged without its ages."""

    version: int
    heads: bytes  # as HEAD. The other columns have each job's part in this order
    rows: bytes  # as DRAW. A job's are in no order, and a draw may have several
    scores: bytes
    text: bytes
    ages: bytes  # as AGE. The greatest holds, but NaN makes a replica forget its own if any row is new to it
    runners: dict[int, bytes]  # each `packed`, since a replica has to read only those that are new to it
    notes: dict[int, list[Note]] = {}  # by key. Each is taken with its job's part
    after: tuple[int, float] = (0, 0.0)  # the `at` of the last answer that its sender had from this replica


class Written(Message, tag=141):
    """Sent once the rows are synced."""

    outcomes: bytes  # an `Outcome` for each head
    at: tuple[int, float] = (0, 0.0)  # its sender's run, and the time by that run's clock


class Claim(Message, tag=142):
    """Fences and reads jobs. A replica promises only an epoch above its last. Answered by `Claimed`.

    It is logged with the epochs that were promised.
    """

    version: int
    epochs: dict[int, int]  # by key
    start: int = 0  # if not 0, they were promised already, and it asks for the page from this rollout on


class HeldDraws(msgspec.Struct, array_like=True, gc=False):
    """What a replica held of a job as it promised. Unless the claim was TAKEN, only `promised` is set.

    `first_scored`, `others`, `sample` and `lengths` are of one page of its rollouts. The last page has the
    other fields.
    """

    outcome: int  # an `Outcome`
    promised: int = 0
    nonce: int = 0
    redos: list[RedoDecision] = []
    # Bitmaps of rollouts, as `numpy.packbits` makes them. Either may be empty, for none.
    first_scored: bytes = b""  # draw 0 is scored, and not void
    reported: bytes = b""  # a report covers it
    others: Draws = Draws()  # every row but those first scores, with no text
    ages: bytes = b""  # as AGE, of the open draws whose ages it remembers
    sample: Draws = Draws()  # of the first scores, with no text
    note: Note = Note()  # with no failures
    next: int = 0  # the first rollout of the next page, if there is one
    watched_s: float = 0  # for so long, it has had a leader and would have kept any age that came
    age_s: float = 0  # the job's
    lengths: bytes = b""  # of the first scores, as `model.lengths` has them
    adopted: int = 0  # this and the next are as its `DrawTable` has them, from `ADOPTION_FORMAT` on
    checksum: int = 0
    era: int = 0  # its map's `accept_loss_before`. Lost disks may have adopted any epoch of an earlier era


class Claimed(Message, tag=143):
    """Sent once the promises are synced."""

    jobs: dict[int, HeldDraws]  # by key
    runners: dict[int, Runner] = {}  # of all their rows, which come with none


class ReadTable(msgspec.Struct, array_like=True, gc=False):
    """What a quorum's answers to a `Claim` agreed on."""

    key: int
    nonce: int
    checksum: int  # as in `HeldDraws`
    adopted: int  # its label from now on: the claim's epoch, with the era as the high half


class Adopt(Message, tag=146):
    """A replica takes a leader's writes only once it holds the table that this leader read.

    Answered by `Written`, and logged with the tables that it adopted.
    """

    version: int
    tables: list[ReadTable]


class HasDraws(Message, tag=147):
    """Answered by `Written` if the replica holds these rows in that table, or has adopted a later one.

    Else by `Nothing`, or `Decide` if the job is closed.
    """

    version: int
    key: int
    adopted: int
    rows: bytes  # as DRAW. A later stage will do


class GetDraws(Message, tag=144):
    """From a leader of release 0.16, in a rolling upgrade. Answered by `GotDraws`, or `Nothing`."""

    version: int
    key: int
    rollouts: bytes  # as uint32, ascending


class GotDraws(Message, tag=145):
    draws: Draws  # every row of those rollouts, or of as many of the first as fill a slice
    rollouts: int  # how many


# Registers. A job's `step` is the number of decisions that it has had.


class Overlap(msgspec.Struct, array_like=True, gc=False):
    """A checksum in place of reports that were left out, since the receiver has those shards."""

    shards: bytes  # a bitmap
    checksum: bytes


class Prepare(Message, tag=5):
    """Phase 1 of Paxos. After step 0 it also seals the job.

    Unless the receiver's reports match `checksum`, it answers with those whose shards are not in `have`.
    """

    version: int
    key: int
    step: int
    ballot: Ballot
    checksum: bytes = b""
    submitted: Proposal | None = None
    have: bytes = b""  # a bitmap of shards
    hints: bytes = b""  # hashes of blocks of those shards. Also send the blocks that differ
    rulings: bytes = b""  # for a job with a task: the digest of the proposer's rulings on workers
    insists: bool = False  # on `submitted`, past any `Fenced`
    draw_sums: bytes = b""  # of the proposer's draws. The answer has those that differ
    draws_from: int = 0  # the proposer has had the receiver's draws of the rollouts before this one


class Promise(Message, tag=6):
    key: int
    step: int
    ballot: Ballot
    accepted_in: Ballot
    accepted: Proposal | None
    reports: Reports | None = None
    note: Note = Note()
    end_in_s: float = 0  # until this replica too would infer that the map phase has ended
    overlap: Overlap | None = None
    rulings: list[Ruling] = []  # if they differ from the proposer's
    heard_ns: int = 0  # see `fences`
    draws: Draws | None = None
    draws_next: int = 0  # if not 0, it has more from this rollout on, and the promise does not count yet
    draw_sums: bytes = b""
    ages: bytes = b""  # as AGE, of its open draws
    adopted: int = 0  # as its `DrawTable` has it


class Accept(Message, tag=7):
    """With no `reports`, the acceptor's own must have the value's digest."""

    version: int
    key: int
    step: int
    ballot: Ballot
    value: Decision
    reports: Reports | None = None
    checksum: bytes = b""  # of the same reports as that digest, which saves computing it
    packed: list[bytes] = []  # in place of `reports`, as in `Proposal`
    ages: bytes = b""  # as AGE: those of the open draws in a result's reports, which no table has


class Accepted(Message, tag=8):
    key: int
    step: int
    ballot: Ballot
    fence_ns: int = 0  # see `fences`


class Reject(Message, tag=9):
    key: int
    step: int
    ballot: Ballot
    why: Literal["outbid", "lacks_reports", "not_now"]
    promised: Ballot


class Decide(Message, tag=10):
    key: int
    step: int
    value: Decision
    fence_ns: int = 0
    epoch: int = 0  # no earlier than the decision's. See `fences`


class Working(Message, tag=50):
    """The proposer's heartbeat for a round, so that no other replica takes the round over."""

    key: int
    step: int
    ballot: Ballot


class Submit(Message, tag=11):
    """Get a job's first register decided. Answered by `Decide`, `Busy` or `Nothing`."""

    version: int
    key: int
    proposal: Proposal
    is_in_doubt: bool = False  # a replica that failed may have accepted it, so it is too late to pace it
    refused_work: int = 0  # by the sender's `Door` in this replica's name, since its last submit


class Fenced(Message, tag=60):
    """The id was refused after this proposal was made. Answers `Submit`, `Prepare` or `Accept`."""

    key: int
    ballot: Ballot
    refused_ms: int
    step: int = 0


class Busy(Message, tag=12):
    detail: str
    retry_after_s: float
    holds_s: float = 0  # for so long, it refuses that owner's other jobs of this size. See `admission.door`
    work: int = 0  # what it would count as offered for each of those


# Large proposals. See `blobs`.


class Label(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Names the reports of a large proposal."""

    digest: bytes
    is_packed: bool
    size: int  # in slices if they are packed, and else their `length`
    metrics: int = 0  # of its rows, if its pieces bring their workers' names. Else the message has them all


class WithBlob(Message, tag=115):
    """A message or record, less the reports of its large proposals."""

    message: bytes
    labels: list[Label | None]  # for each of its proposals. None if it is there whole


class GetPiece(Message, tag=116):
    """Answered by `Piece`, or `Nothing`."""

    label: Label
    start: int


class Piece(Message, tag=117):
    """Logged as it came."""

    label: Label
    start: int  # in the units of the label's size
    data: bytes  # a packed slice, or some of the rows
    names: dict[int, Source] = {}
    rest: Reports | None = None  # the other columns of a `Reports.piece`


# Reading

# "more" and "more_short" ask for a later slice of the reports that "reports" and "progress" began to give.
Detail = Literal["entry", "count", "seen", "progress", "reports", "more", "more_short"]


class ReadJob(Message, tag=13):
    """Answered by `JobState`, `Decide` if the job is closed, or `Nothing`."""

    version: int
    key: int
    detail: Detail
    shard: int | None = None  # with "reports": only this one's
    start: int | None = None  # one slice of the reports, from this shard on
    refused_ms: int = 0  # a submit of that time was refused, so if the job is unknown, fence its id
    workers: list[str] = []  # for `knows_workers`
    rollouts: tuple[int, int] | None = None  # with "reports": only the cells of `Layout.parts` for these
    # With `rollouts` and a `start` of 0, a bulky answer ends at the rollout `JobState.next`.
    draw_sums: bytes = b""  # of the asker's own table, whose draws a read of all reports leaves out


class JobState(Message, tag=14):
    """The job is open here, or unknown if `step` is 0, and nothing is accepted for its next step."""

    step: int
    entry: Entry | None = None  # only if that was the detail asked for
    redos: list[RedoDecision] = []
    count: int = 0
    age_s: float = 0
    seen: bytes = b""  # a bitmap of shards
    note: Note = Note()
    reports: Reports | None = None  # with "progress": only those with unscored rollouts
    next: int = 0  # the first shard of the next slice of reports, if there is one
    is_sealed: bool = False  # then it may hold reports that the coming result leaves out
    job_error: str = ""  # with "progress": an error of the service's that holds the job up
    knows_workers: bool = False  # it has had a report from one of those that were asked about
    quiet_s: float = math.inf  # since its table last changed
    errors: Errors | None = None  # with "progress"
    adopted: int = 0  # as its `DrawTable` has it, if the answer tells of rows


class Watch(Message, tag=15):
    """Send `Decide` when these jobs close."""

    keys: list[int]


class Fetch(Message, tag=16):
    """Answered by `Fetched`, or `Nothing`."""

    key: int
    late: bool
    version: int = 0  # late reports need a quorum of one epoch
    start: int = 0  # counted reports come a slice at a time, from this byte on
    shard: int | None = None  # the only one whose late reports are needed
    cells: tuple[int, int] | None = None  # likewise, for a range of cells


class Fetched(Message, tag=17):
    reports: Reports | None
    total_bytes: int = 0  # the `length` of the counted reports, or of the blob
    is_lost: bool = False  # it had late reports of the job, and no replica could mend them
    blob: int = 0  # it has the late reports, packed, in place of `reports`
    has_expired: bool = False  # with `is_lost`: no repair will change that


class Find(Message, tag=18):
    """Answered by `Found`."""

    version: int
    search: Search


class Found(Message, tag=19):
    jobs: list[Listed]
    partitions: list[int]  # those that this answer covers


# Filling gaps, and recovery


class Copy(Message, tag=20):
    """What one replica knows of an open job. The register is included for the log and for recovery."""

    key: int
    entry: Entry | None
    redos: list[RedoDecision]
    reports: Reports
    note: Note
    age_s: float
    register: Register | None = None
    fence_ns: int = 0
    epoch: int = 0  # as in `Decide`
    # With the register: `Outranked.workers`, as uint64.
    outranked_workers: bytes = b""
    promised: int = 0  # the epoch of the job's latest leader
    adopted: int = 0  # as its `DrawTable` has it. See `job.adoption` for the rest
    first_block: int = 0
    draw_sums: bytes = b""  # of its blocks from that one on
    replaced: bytes = b""  # only in a log: the rollouts whose leaders' rows go first, as uint32


class Fingerprints(Message, tag=21):
    """(key, step, fingerprint) of open jobs, so that gaps get noticed."""

    jobs: list[tuple[int, int, int]]


class Coming(Message, tag=122):
    """Reports for these jobs have reached the sender, which has yet to pass them on."""

    keys: list[int]


class Drain(Message, tag=490):
    """Answered by `Drained` once the receiver's clients confirm that they hold no report for this job."""

    key: int
    age_s: float  # the job's


class Drained(Message, tag=491):
    senders: int  # that were asked


class Reconcile(Message, tag=22):
    """The replicas of these jobs disagree, so each should pull from the others."""

    keys: list[int]
    with_rows: bool = False  # else only the decisions that it has missed


class Pull(Message, tag=23):
    """(key, step, bitmap of the shards held). Each job known is answered by a `Copy` or a `Decide`.

    With no bitmap, it asks only for a job that is at a later step, or has adopted a later epoch.
    """

    jobs: list[tuple[int, int, bytes]]
    hints: dict[int, bytes] = {}  # by key, as in `Prepare`
    draw_sums: dict[int, bytes] = {}  # likewise
    # By key: the asker's `adopted`, then that of any table that it is partway through, and its next rollout.
    adopted: dict[int, tuple[int, int, int]] = {}


class Recover(Message, tag=24):
    """Answered by `Donation`, or `Nothing`. With no `after`, it asks only for the state of the disk."""

    version: int
    partitions: list[int]
    after: int | None = None  # a job key
    start: int = 0  # the first shard wanted of the job with the very next key
    have: dict[int, bytes] = {}  # by key, a bitmap of the shards to leave out
    last: int | None = None  # the last key that `have` covers
    draw_sums: dict[int, bytes] = {}  # by key, as in `Prepare`


class Donation(Message, tag=25):
    version: int
    run_id: int
    disks: list[Disk]
    copies: list[Copy] = []
    closed: list[Decide] = []  # the jobs that its archive does not have yet
    next: int | None = None
    late: list[tuple[int, int, Reports]] = []  # not in its archive yet either
    start: int = 0  # with `next`, where the next page begins
    overlaps: list[tuple[int, Overlap]] = []  # each after its job's key
    voted_since: list[int] = []  # by partition. With the next, it makes a `Memory`
    remembers_from: int | None = None
    rulings: list[Ruling] = []  # with the first page. A ban may rest on the donor's slot knowing it
    late_gaps: LateGaps | None = None  # with `voted_since`
    marks: list[int] = []  # with `voted_since`


# The cluster


class Pace(msgspec.Struct, array_like=True, gc=False):
    rate: float  # the work a second that the whole cluster may let in, if it goes by this reducer
    is_outrun: bool  # jobs are offered faster than it can work


class Heartbeat(Message, tag=26):
    hears_you: bool = True  # a link may work in one direction only
    run_id: int = 0  # 0 until the process has claimed its slots
    abstains: bytes = b""  # a little-endian bit mask of the partitions that it holds but cannot vote in
    lag_s: float = 0  # how long a message waits for its event loop
    delay_s: float = 0  # with the time that a sealed job waits to be pooled
    waiting_for: str | None = None
    short_of: str | None = None
    open_jobs: int = 0
    pace: Pace | None = None
    archived: int | None = None  # how many results in this run. None before release 0.5.1
    is_busy: bool = False  # so copies from it should be paced
    cpus: bytes = b""  # for each core of its machine, 1 if it may run there
    unheard: list[str] | None = None  # the reducers that it is not in touch with. None before release 0.6.0
    broken_links: int = 0  # how many of those others have long been in touch with
    refused_ms: int = 0  # its latest fence of a refused id
    doubts_late: bool = False  # damage may have cost it late reports, so leavers must keep theirs
    clock_ms: int = 0  # its `SharedClock`
    settled_version: int = 0  # as its `Replica` has it
    format: int = 5  # the latest that its release knows. One before 0.8 does not say, and may know less
    is_slow: bool = False  # this and the next are as its `Slowness` has them
    stays_slow: bool = False
    sheds_schedulers: bool = False
    release: str = ""  # empty before 0.10.0
    takers: int = 0  # its siblings that are catching up, and so share the time that it has for copies
    pins: dict[str, tuple[int, str]] = {}  # this and the next are as in `dispatch.pins`
    leads_share: float = 0


class GetMap(Message, tag=27):
    pass


class Map(Message, tag=28):
    partition_map: PartitionMap


class Extension(Message, tag=29):
    """Carries the calls of parts outside the protocol, and their answers."""

    name: str
    body: bytes


class Letters(Message, tag=220):
    """Between a gate and a task's leader, or a limit's keeper. See `dispatch.relayed`."""

    frame: bytes


class Done(Message, tag=30):
    generation: int = 0  # for `AddNote`: the job's


class Nothing(Message, tag=31):
    """The receiver cannot answer, or cannot do that now."""

    fence_ns: int = 0  # for an `Append` that was sent no later than this
    is_under_way: bool = False  # for a `ReadJob` of a refused id: another submit may yet make the job


# Only logged


class Ages(Message, tag=32):
    """At least how long each job has been open."""

    ages_s: dict[int, float]


class Forget(Message, tag=33):
    """These partitions have moved away."""

    partitions: list[int]


class Withdraw(Message, tag=61):
    """This replica has taken back its proposal of a new job, which no other would accept."""

    key: int


class Thinned(Message, tag=121):
    """Outranked reports were dropped by these `Outranked.bars`, so a replay need not gather them all."""

    key: int
    step: int
    start: int
    bars: bytes


class Checkpoint(Message, tag=34):
    history: DiskHistory


Record = (
    Append | Late | LateRows | AddNote | Prepare | Accept | Decide | Copy | Ages | Forget | Checkpoint
    | WithBlob | Piece | Withdraw | Thinned | Write | Claim | Adopt
)  # fmt: skip
Sent = (
    Append | Ack | AddNote | Prepare | Promise | Accept | Accepted | Reject | Decide | Submit | Busy
    | ReadJob | JobState | Watch | Fetch | Fetched | Find | Found | Copy | Fingerprints | Reconcile | Pull
    | Recover | Donation | Heartbeat | GetMap | Map | Extension | Done | Nothing | Forward | Working
    | WithBlob | GetPiece | Piece | Fenced | Coming | Drain | Drained | Letters
    | Write | Written | Claim | Claimed | Adopt | HasDraws | GetDraws | GotDraws
)  # fmt: skip

encode = msgspec.msgpack.Encoder(enc_hook=as_dict).encode
decode_record: Any = msgspec.msgpack.Decoder(Record).decode
decode_message: Any = msgspec.msgpack.Decoder(Sent).decode
decode_envelope: Any = msgspec.msgpack.Decoder(tuple[int, int, Sent]).decode
