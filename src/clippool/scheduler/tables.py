"""The columns of a scheduler. A column that names a job, a worker or a draw holds its row, or 0 for none."""

import math

import numpy as np

from clippool.model.limits import MAX_DEADLINE_S, MAX_METRICS
from clippool.model.named_limits import MAX_JOB_LIMITS
from clippool.scheduler.columns import Arena, Array, Shortlist, Table, column

# A draw's phase says what the job's table and its worker have to do with it.
FREE = 0
QUEUED = 1  # a rerun that is not granted yet
LISTED = 2  # it is open in the table, and its worker has not said that it holds it
CLAIMED = 3  # its worker says that it holds it, and the table has not been consulted
OPEN = 4  # it is open in the table, and its worker holds it or is about to
ENDED = 5  # the table awaits nothing of it, but its worker still holds it
TRIAL = 6  # it never counts, so the table has no row for it
RESERVED = 7  # it is not granted yet, and waits for its turn in a run

# A job's stage
UNREAD = 1  # it awaits an `add` or a `remove`
ACTIVE = 2
REMOVED = 3

# Why a family has copies. See `backups`
REPLICA, RESERVE, HUNG, RACE, CHECK = range(1, 6)

NO_LIMIT, NO_SCORE = 2**40, 2**32 - 1
MAX_COPIES = 9
JOB_MARKS = 256
MIN_WORKERS = 3  # to tell which is the odd one
NO_SEAT = NO_SESSION = -1
ALL_SAVED = np.iinfo(np.intp).max
BINS, BINS_AN_OCTAVE, LEAST_OCTAVE = 100, 4, -8  # of lengths, from 4 ms to 36 hours
SHIFTS = np.arange(-12, 33, 3)  # in bins: the slownesses that each worker is tried at, from 1/8 to 180


class DrawTable(Table):
    """Every draw that is queued again, is open, or holds a seat."""

    phase = column(np.uint8)
    job = column(np.intp)
    worker = column(np.intp)
    rollout = column(np.uint32)
    draw = column(np.uint32)
    group = column(np.int16)
    session = column(np.uint32)
    generation = column(np.uint32)
    at = column(np.float64)  # when it was granted, or when a queued one is due
    run = column(np.intp)  # see `runs`
    is_follower = column(bool)  # it is not the first of its run
    family = column(np.intp)  # while it is open, if its rollout has copies

    # Its rollout's past, which passes to its rerun
    rerun = column(np.uint32)  # the number of the next draw, or 0 if the rollout needs none after this one
    failures = column(np.int16)
    deaths = column(np.int16)  # of its workers or their processes, which it may have caused
    has_failed = column(bool)  # even if that was excused
    loser = column(np.intp)  # of a queued one: the worker of the draw before it
    is_charged = column(bool)  # the failure of that draw is among its `failures`
    shuns_until = column(np.float64, -math.inf)  # until then it is not dealt to that worker

    # What its worker has told
    told = column(np.uint8)  # the latest `Happened`, or 0
    is_busy = column(bool)  # it has or awaits a slot, as far as is known
    began = column(np.float64)  # by its worker's clock
    age = column(np.float32)  # at its worker's last frame or its end. 0 before its start, and NaN if unknown
    most_age = column(np.float32, MAX_DEADLINE_S)  # its length, if its worker keeps its end back
    is_recorded = column(bool)  # as evidence on its worker, or is not to be
    is_along = column(bool)  # it starts and ends with an earlier draw of its run, so its length says nothing
    is_next = column(bool)  # by a `Hello`, its call has scored the rollout before it, and has not begun it
    cause = column(np.uint8)
    retry_s = column(np.float32)
    scores = column(object, b"")
    text = column(object, b"")
    uri_bytes = column(np.uint16)

    # What its worker is to be told
    seat = column(np.int32, NO_SEAT)  # it gets one as its grant is sent
    owed = column(np.uint8)  # a `Do`, or 0
    number = column(np.intp)  # of the changes that must be saved before that is sent
    urgency = column(np.uint8)
    is_hurried = column(bool)
    is_recalled = column(bool)

    def shrink(self) -> None:
        super().shrink()
        if not self.count:
            self.queued = Shortlist()
            self.ended = Shortlist()  # their workers have told of ends that are not yet acted on
            self.aged = Shortlist()  # the replicas have not been sent their ages
            self.owing = Shortlist()

    def owe(self, rows: Array, order: int | Array) -> None:
        self.owed[rows] = order
        self.owing.add(rows)


class JobTable(Table):
    stage = column(np.uint8)
    token = column(np.uint64)
    id = column(object, "")
    serial = column(np.uint32)  # of its latest `add`
    spec = column(object, None)
    brief = column(object, b"")  # as an answer has it
    terms = column(object, None)  # `eligibility.Terms`
    audience = column(np.intp)  # the same for all jobs with those terms
    is_tied = column(bool)  # to a version of its task's code. See `versions`
    has_scores = column(bool)
    allowed = column(object, frozenset())  # the further versions that its team has allowed
    affinity = column(np.uint64)  # its key, or 0. See `placing`
    late_loads = column(np.uint8)  # of that, which were given up
    late_at = column(np.float64, -math.inf)  # when the last of them was
    pair = column(np.intp, 0, 2)  # the accounts of the first two workers to score in it. See `disputes`
    pair_sums = column(np.float64, 0, 6)  # for each: the count, the sum and the squares of its scores
    is_split = column(bool)
    has_busiest = column(bool)  # a worker has reached its half of some lot. See `halves`
    preempts = column(bool)
    owner = column(np.intp)
    priority = column(np.intp)
    accepted_ms = column(np.int64)
    generation = column(np.uint32)
    size = column(np.intp)  # in rollouts
    per_shard = column(np.intp, 1)
    block_size = column(np.intp, 1)  # the most rollouts that one of those stands for, or 0 if unknown
    metrics = column(np.intp, 1)
    headline = column(np.intp)  # the first metric's place among the sorted ones
    pages = column(np.int8, -1, MAX_METRICS)  # by sorted metric: its page of `accounts`, if it is judged
    max_running = column(np.intp)
    limits = column(np.intp, 0, MAX_JOB_LIMITS + 1)  # the rows of those that it names, and of its team's
    copies = column(np.intp, 1)  # of each rollout
    max_attempts = column(np.intp)
    deadline_s = column(np.float64)
    ends_at = column(np.float64, math.inf)  # its deadline
    watched_s = column(np.float64)  # as in `Loaded`
    cleanup_s = column(np.float64)
    has_range = column(bool)
    may_hedge = column(bool)  # a rollout may run again while its stopped draw cleans up
    on_error = column(object, b"")  # the declared scores, as a row has them
    on_timeout = column(object, b"")

    packs = column(object, None)  # the rest of its deck. See `decks`
    is_by_shard = column(bool)  # so are its cards, since a shard function has been dealt some
    shard_cards = column(np.intp, 1)  # the most that one shard has
    is_granted_whole = column(bool)  # a generator gets all of its shard's grants at once
    undealt = column(np.intp)  # its rollouts that have had no draw
    kept_back = column(np.intp)  # the last of those, which are past the look that its goal has come to
    looks = column(object, None)  # `goals.Looks`
    read_at = column(np.float64, -math.inf)  # when they are next read
    left = column(np.intp)  # its undealt rollouts, and its queued and open draws
    busy = column(np.intp)  # its draws that are
    is_over = column(bool)  # the store has been told so
    is_held = column(bool)  # it is not said to be over yet. See `judge`
    weighed = column(np.uint32)  # its `serial`, once all its draws are evidence
    quick_draws = column(np.float64)  # that slow workers had finished, beside those that were stopped
    was_begun = column(bool)  # it had scores when this leader first loaded it
    unvouched = column(np.intp)  # how many such workers the store has been told of
    is_replay = column(bool)  # it has only trials, and no table. See `replays`
    is_pass_fail = column(bool, True)  # every score so far is 0 or 1
    unspared = column(np.intp)  # the value of `left` at which it was last found to need its overdue draws

    is_seeded = column(bool)  # as far as is known
    unplanned = column(np.intp)  # checks of that
    unconfirmed = column(np.intp)  # so many more must agree before it may race
    races = column(np.intp)  # that it may still begin

    bill = column(object, None)  # `spending.Bill`, once it has spent anything
    spent_in = column(np.intp)  # the number of its last changes that had some of that
    is_over_budget = column(bool)
    is_cut_short = column(bool)  # so the store has been told to close it

    runs = column(np.intp)  # that have no row, since its latest `add`
    written = column(np.intp)  # the number of its last changes that had rows
    saved = column(np.intp)
    saving_since = column(np.float64)  # when it last had all saved, or saved some

    scored_at = column(np.float64, -math.inf)
    wait_s = column(np.float64)  # the longest for which a shard function's draw has waited to begin
    sound_rollout = column(np.intp, -1)  # one that has scored. See `retries.note_success`
    streak = column(np.intp)  # of first failures, since its last score
    streak_worker = column(np.intp)  # the one that had them all, or -1
    failed_s = column(np.float32, math.inf)  # the least age of those failures
    is_out = column(bool)  # in an outage: all of its draws seem to fail
    recovered_at = column(np.float64, -math.inf)
    worked_at = column(np.float64, -math.inf)  # when a draw that has lately scored was granted
    handed_back = column(np.intp)  # since its last score
    refusals = column(np.intp)  # all the draws that were handed back
    window = column(np.intp, NO_LIMIT)  # how many may run, while those are too many
    widening = column(np.intp)
    widens_at = column(np.float64, math.inf)
    retry_s = column(np.float64)
    troubled_since = column(np.float64)  # when that began, or its outage
    rests_until = column(np.float64, -math.inf)


class WorkerTable(Table):
    """A row for each run of a worker that is heard, or that a draw names."""

    key = column(np.uint64)  # of its `Runner`
    info = column(object, None)  # None until its `Hello`
    kind = column(np.intp)  # the same for all workers that may run the same jobs
    busy = column(np.intp)  # its draws that are

    zone = column(np.uint64)  # its key
    tag = column(np.intp)  # of its name. See `lots`

    affinity = column(np.uint64)  # the key of that which it holds, or 0. See `affinity`
    fed_at = column(np.float64, -math.inf)  # when that last had work for it
    leaves_for = column(np.uint64)  # though it still has
    is_placed = column(bool)  # the last plan had work for it, so a trial must not make it load another
    is_switching = column(bool)
    is_summoned = column(bool)  # for a check of a job with an affinity, so it is dealt nothing
    next_job = column(np.intp)  # for which it is
    shuns_until = column(np.float64, -math.inf)  # its affinity, whose load was given up
    is_pinned = column(bool)  # as in `Hello`, and so is the next
    obeys_more = column(bool)
    stalled_at = column(np.float64, math.inf)  # since when it has had grants, and has run nothing
    loads_first = column(bool)  # these six are as in `loads`
    is_cold = column(bool)
    is_load_seen = column(bool)  # from its start
    cold_at = column(np.float64, math.inf)  # when its load began
    warm_at = column(np.float64, -math.inf)
    loading_s = column(np.float64)  # the most of a draw that the load took

    link = column(np.uint64)
    is_linked = column(bool)  # its session goes on
    session = column(np.int64, NO_SESSION)
    has_told_all = column(bool)  # each seat that it holds in that session has a row
    frames = column(np.int64)  # the number of its next frame
    answers = column(np.int64)
    is_unanswered = column(bool)
    asked_at = column(np.float64, -math.inf)  # when the first frame since its last answer came
    slots = column(np.intp)
    has_notice = column(bool)  # it drains, or has left
    has_left = column(bool)
    runs_shards = column(bool)  # its function is a shard function
    is_stepwise = column(bool)  # and a generator
    run_size = column(np.intp, NO_LIMIT)  # the rollouts of its last run's shard

    clock_s = column(np.float64, -math.inf)  # of its last frame
    offset_s = column(np.float64, math.inf)  # our clock less its own, for a frame that met no delay
    joined_at = column(np.float64)
    heard_at = column(np.float64, -math.inf)
    returned_at = column(np.float64, -math.inf)  # from its last long silence
    listened_s = column(np.float64)  # `State.listened_s` then
    beat_s = column(np.float64, 1)
    rest_s = column(np.float64)  # see `resting`
    rests_until = column(np.float64, -math.inf)
    fate = column(np.uint8)  # once it is given up: its place in `silence.FATES`

    ends = column(np.float64)  # these two fade, and their ratio is its draws' mean length
    exposure_s = column(np.float64)
    burst = column(np.float64)  # the most ends in one recent frame
    target = column(np.intp)  # how many busy draws keep its slots full

    finished = column(np.float64)  # these three fade. See `slow`
    expected = column(np.float64, 0, len(SHIFTS))
    excused = column(np.float64)  # as `expected` of a sound worker, for draws that are a pause shorter
    late_s = column(np.float64)  # for each slot: how long its draws have been far too long, with no break
    cleared_at = column(np.float64, -math.inf)  # when those were last forgotten
    is_odd = column(bool)
    is_watched = column(bool)  # it may soon be odd, so it is heard more often
    slowness = column(np.float64, 1)  # above 1 only while it is shown to be slow
    account = column(np.intp)
    weighed_to = column(
        np.float64, math.inf
    )  # by its clock: the start of an old draw that the later ones await
    has_records = column(bool)  # that are yet to be weighed
    scored = column(np.intp)
    counted = column(np.intp)  # `scored` at the last sweep
    last_s = column(np.float32)  # the length of its last scored draw
    last_job = column(np.intp)  # that it scored in
    is_fast = column(bool)  # see `hasty`
    is_vouched_for = column(bool)
    was_hasty = column(bool)  # as its account had it at the last sweep
    usual_s = column(np.float64)  # that of its latest ones
    surplus = column(np.float64)
    moved_at = column(np.float64)  # when it was last free, or another worker last scored
    has_passed = column(bool)  # it has gone on, since that was long ago
    allowance = column(np.float64, math.inf)  # of grants. It is finite only while it is hasty
    owed_firsts = column(np.float32)  # first draws under `replicate`, for its copies that were stopped
    streak = column(np.intp)  # of failures, since its last score
    failed_s = column(np.float32, math.inf)
    failing_since = column(np.float64, math.inf)  # its first failure since then, even in an outage
    is_failing = column(bool)
    trials = column(np.intp)  # good ones in a row, or minus the bad ones
    trial_at = column(np.float64, -math.inf)  # when its next one is due
    shards = column(np.float64)  # what its scores add up to
    failures = column(np.intp)
    has_scored = column(bool, False, JOB_MARKS)  # by the last bits of a job's row


class FamilyTable(Table):
    """A row for each rollout that has copies. See `families`."""

    job = column(np.intp)
    rollout = column(np.uint32)
    group = column(np.int16)
    failures = column(np.int16)
    deaths = column(np.int16)  # before it was founded
    new_deaths = column(np.int16)
    purpose = column(np.uint8)
    first = column(np.uint32)  # the number of the draw that was last copied
    next = column(np.uint32)  # and of the next one
    open = column(np.intp)  # how many are
    workers = column(np.intp, 0, MAX_COPIES)  # that have had one
    wanted = column(np.intp)  # copies that are not granted yet
    due_at = column(np.float64)
    best = column(np.uint32, NO_SCORE)  # the lowest number that has scored
    scores = column(object, b"")  # its scores, if this leader heard them
    is_tallied = column(bool)
    has_news = column(bool)  # a score, so the later draws are needless


class LimitTable(Table):
    """A row for each named limit that a job names."""

    name = column(object, "")
    size = column(np.intp, NO_LIMIT)  # over all tasks
    backoff = column(object, None)  # if it is a team's own. See `limits`
    allowed = column(np.intp)
    lapses_at = column(np.float64, -math.inf)
    full_at = column(np.float64, -math.inf)
    shares = column(object, None)  # its own `Shares`
    per_s = column(np.float64, math.inf)
    permits = column(np.intp)  # to start a rollout, while it has a rate. Negative if it has taken too many
    room = column(np.intp)  # for permits, beside the grants that wait on their workers
    started = column(np.intp)
    refused = column(np.intp)  # of those, by `RetryLater`
    retry_s = column(np.float64)


class RunTable(Table):
    """A row for each call of a shard function that serves several draws, or is to. See `runs`."""

    job = column(np.intp)
    worker = column(np.intp)  # or 0 while it is queued
    attempt = column(np.uint32)  # the number of its head
    open = column(np.intp)  # its members
    wanted = column(np.intp)  # it needs attention once they are fewer
    has_begun = column(bool)  # some member has ended
    heard_at = column(np.float64)  # when one last did
    scores = column(np.intp)  # how many have
    spent_s = column(np.float64)  # and their lengths
    is_whole = column(bool)  # its function does not wait for grants
    is_broken = column(bool)
    cause = column(np.uint8)  # for which this leader has stopped it


class Reserved(Arena):
    """By run: the draws that it has yet to be granted, in order."""

    draw = column(np.intp)


class Seats(Arena):
    """By worker, and then by seat."""

    draw = column(np.intp)


class Decks(Arena):
    """By job: the next cards of its deck, in the order of dealing."""

    card = column(np.uint32)


class Piles(Arena):
    """By split job, and then by set of needs: the rest of its deck. See `piles`."""

    needs = column(np.uint64)  # their key
    items = column(object, None)
    is_by_shard = column(bool)  # so are those. A job that is read again may be so before its piles are
    open = column(np.intp)  # so many of those may be dealt,
    beyond = column(np.intp)  # and so many may not,
    kept_back = column(np.intp)  # while this is the job's


class Names(Arena):
    """By job, and then by shard."""

    name = column(object, b"")


class Groups(Arena):
    """By job, and then by group: how long its draws take."""

    needs = column(np.uint64)  # their key, or 0
    lot = column(np.int16)  # its place among its job's
    timeout_s = column(np.float32)  # as declared, or 0
    finished = column(np.float32, 0, BINS)
    hazard = column(np.float32, 0, BINS)  # cumulative, up to the start of each bin
    count = column(np.float32)  # of finished draws at the last review
    p99_s = column(np.float32, math.inf)  # the end of its bin
    key = column(np.uint32)  # of its lengths in `Overdue`, once it has any
    ranked = column(np.float32)  # how many had finished when those were last ranked
    ranked_s = column(np.float32)  # and their exact 99th percentile then
    ripe_s = column(np.float32, math.inf)  # by this age nearly all have ended
    hung = column(np.intp)  # draws that got the declared score at a learnt limit, and may have been only slow
    was_waited_for = column(bool)
    streak = column(np.intp)  # of those, since `count` last rose
    streak_at = column(np.float64)  # when that began
    streak_count = column(np.float32)  # and `count` then
    is_probed = column(bool)


class Moments(Arena):
    """By job, then by group, and then by metric: its range, and the sums of its scores."""

    low = column(np.float64)
    high = column(np.float64)
    count = column(np.float64)
    total = column(np.float64)
    squares = column(np.float64)
    blanks = column(np.float64)  # rollouts that ended with no score


class Shards(Arena):
    """By job that has a goal, then by shard, and then by metric: the sums of its scores."""

    ended = column(np.float64)  # rollouts, with a score or none
    count = column(np.float64)
    total = column(np.float64)
    squares = column(np.float64)
