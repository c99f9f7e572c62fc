/*
 * One job on one partition: its registers, seal and redo, under restarts, bad disks and moves.
 * README.md says what is checked and what is left out. Each BUG_ switch plants one mistake.
 *
 * A request, once sent, can reach any replica at any later time, any number of times, and its answer may be lost.
 * Every change of the map starts an epoch here, so a map's version is its epoch.
 */

#ifndef SLOTS
#define SLOTS 3
#endif
#ifndef SPARES
#define SPARES 0
#endif
#ifndef ROUNDS     /* proposals, with or without a prepare */
#define ROUNDS 2
#endif
#ifndef FIRST_STEP /* 1: the job starts out accepted everywhere */
#define FIRST_STEP 0
#endif
#ifndef LAST_STEP
#define LAST_STEP 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef BAD_DISKS  /* at a time */
#define BAD_DISKS 1
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef RESIZES    /* steps that add or drop a slot, or with PAIRS two */
#define RESIZES 0
#endif
#ifndef RENEWALS   /* changes of which replica is first */
#define RENEWALS 0
#endif
#ifndef ABSENCES   /* replicas that are fenced for their silence. Each may lift its fence again */
#define ABSENCES 0
#endif

#define NODES (SLOTS + SPARES)
#define EPOCHS (1 + RESTARTS + MOVES + RESIZES + RENEWALS + 2 * ABSENCES)
#define NOBODY 7
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAJORITY(epoch) (COUNT(members[epoch]) / 2 + 1)
#define QUORUM(set, epoch) (COUNT(set) >= MAJORITY(epoch))
#define BALLOT(epoch, number) (1 + (epoch) * (ROUNDS + 1) + (number))

/* A value is named by the round that made it up, counting from 1. So no two are alike. */
#define KIND(value) round[(value) - 1].kind
#define ROWS(value) round[(value) - 1].rows
#define ENTRY 1
#define REOPEN 2 /* a redo that leaves the watched shard alone */
#define REDO 3
#define CLOSED 4
#define OWN_REDO 5 /* with HELD: one that the service asked for, which keeps a `close` */

#define INCOMPLETE 0
#define MAYBE_STALE 1
#define CURRENT 2

/* Rows are the reports of one watched shard, as a set of generations. A job at step s is in generation s - 1. */
typedef Disk {
    unsigned step : 3 = FIRST_STEP; /* it knows the decisions before this one */
    unsigned rows : 4;
    unsigned standing : 2;
    bit remembers;                  /* it has lost nothing since before its replica got its slot */
    unsigned value : 3;
    unsigned mark : 3;              /* it has its slot's votes of all the epochs before this one */
    bit ended;                      /* it has taken a `close` at this step */
    byte promised;
    byte accepted
}

typedef Process {
    unsigned view : 3;   /* the newest map that it has */
    unsigned tenure : 3;
    bit voting;
    bit unclaimed;       /* it has started, and gives copies, but has yet to change the map */
    bit skipped;         /* it has skipped prepare for this step */
    bit saw_move;        /* it has run since before it got its slot */
    bit passed_on;       /* its leaver has said that it never voted in the slot */
    unsigned answered : 6;
    unsigned intact : 6; /* donors that were not INCOMPLETE */
    unsigned sure : 6;
    unsigned marked : 6; /* donors whose mark is past the latest fence */
    bit heard;           /* with FENCES, it has answered the watched frame */
    bit turns_away;      /* and it has learned a decision that fences that frame */
    bit knows_ban;       /* with BAN, of the worker whose reports are the watched ones */
    unsigned obeys_from : 3; /* once it was told: the first step that it had not sealed by then */
    bit fences_id;       /* with REFUSE, it gives no first vote to the submit that came before the refusal */
    unsigned unsure_of : 6 /* the others that may hold a proposal which it has forgotten */
}

#define UNUSED 0
#define PREPARING 1
#define PROPOSING 2
#define DECIDED 3

typedef Round {
    unsigned phase : 2;
    unsigned step : 3;
    unsigned epoch : 3;
    unsigned votes : 6;
    unsigned value : 3;
    unsigned kind : 3;
    unsigned rows : 4;
    bit fast;
    bit ended;           /* a promise told of a `close` */
    bit refused;         /* its submitter was told 429 */
    bit withdrawn;
    bit heard;           /* a promise told of the watched frame */
    bit carries_fence;   /* an acceptor had refused it */
    bit insists;         /* with REFUSE, its proposer had voted before, so another replica had too */
    bit seconded;
    bit banned;          /* a promise told of the ban */
    unsigned owner : 3;  /* with WITHDRAW, its proposer, and those that had nothing of the job when it reached them */
    unsigned fenced : 6;
    byte ballot;
    byte best            /* the highest accepted ballot among its promises */
}

Disk disk[NODES];
Process process[NODES];
Round round[ROUNDS];
byte rounds, each;

/* The map, by version. */
byte latest;
byte members[EPOCHS];
byte renewed[EPOCHS]; /* whose tenure began with it */
byte first[EPOCHS];
byte absent[EPOCHS];  /* who is fenced */
byte absent_since[EPOCHS];
byte unsettled;
byte leaver[NODES] = NOBODY;
byte spare = SLOTS;
byte added;           /* the unsettled holders whose slots had none before */
byte dropped;         /* the pair that has left, until a majority of the others are settled */
byte dropped_in;

/* The truth, which no replica reads beyond the steps that it has learned. */
byte decision[LAST_STEP + 2];
byte steps = FIRST_STEP;
byte closed_at = NOBODY;
byte redone_at;       /* the watched shard's floor, from that step on */
byte bad_disks;
byte restarts, moves, resizes, renewals, absences;

/* A run follows one call: with REPORT a report, else a read that starts after a decision. */
#define IDLE 0
#define REPORTING 1
#define SAVED 2
#define READING 3
#define TURNED_DOWN 4
#define REFUSING 5
#define REFUSED 6
byte call, call_epoch, call_votes, call_generation, call_steps;

/* With FENCES, who has refused the report as of no job or generation, and the first decision that fences its frame. */
byte call_refusals;
byte fenced_at = NOBODY;

/* With CLOSE, the step that the job was at when its team called `close`. Any message of that call names one up to it. */
byte close_asked_at;
#ifdef HELD
byte own_redos[LAST_STEP + 2]; /* how many in a row led up to each step */
#define CLOSES_FROM(step) ((step) - own_redos[step])
#else
#define CLOSES_FROM(step) (step)
#endif

/* With BAN: it is in the ledger, and then it returns, once a quorum of one epoch has obeyed. */
#define STORED 1
#define RETURNED 2
byte ban, ban_epoch, ban_votes;

#ifdef OLD_COPIES
Disk copy;
byte copy_of = NOBODY;
#endif

/* The name shows in Spin's message. */
hidden byte one_decision, saved_counts_unless_redone, saved_job_exists, void_never_counts, redo_applies_once,
    reads_never_go_back, closed_is_decided, refused_is_never_accepted, everyone_recovers, redo_undoes_close,
    answered_frame_is_spent, refusal_leaves_no_job, ban_is_obeyed;
#define REQUIRE(name, holds) name = (holds); assert(name)

#define IS_CLOSED(step) ((step) > closed_at)
#define FLOOR(step) ((step) > redone_at -> redone_at : 0)
#ifdef BUG_NO_GENERATIONS
#define VALID(rows, step) (rows)
#else
#define VALID(rows, step) ((rows) & ~(BIT(FLOOR(step)) - 1))
#endif
#define IS_VOTER(n) (process[n].voting && HAS(members[process[n].view], n))
#ifdef BUG_MIXED_EPOCHS
#define VOTES_IN(n, epoch) (IS_VOTER(n) && process[n].view >= (epoch))
#else
#define VOTES_IN(n, epoch) (IS_VOTER(n) && process[n].view == (epoch))
#endif

/* ---- The map ---- */

inline forget_donors(n) {
    process[n].answered = 0; process[n].intact = 0; process[n].sure = 0; process[n].marked = 0; process[n].passed_on = 0
}

inline adopt_next(n) {
    process[n].view++;
    process[n].marked = (absent_since[process[n].view] == process[n].view -> 0 : process[n].marked);
    if
    :: HAS(renewed[process[n].view], n) ->
        process[n].tenure = process[n].view; process[n].voting = 0; process[n].skipped = 0;
#ifdef REFUSE
#ifdef BUG_RESTART_LIFTS_FENCE
        process[n].fences_id = 0;
#else
        process[n].fences_id = 1;
#endif
        process[n].unsure_of = (BIT(NODES) - 1) & ~BIT(n);
#endif
        forget_donors(n)
    :: else
    fi
}

inline adopt(n, version) {
    do
    :: process[n].view < version -> adopt_next(n)
    :: else -> break
    od;
    skip
}

inline change_map(holders, starting) {
    members[latest + 1] = holders; renewed[latest + 1] = starting; first[latest + 1] = first[latest];
    absent[latest + 1] = absent[latest];
    absent_since[latest + 1] = (absent[latest] & (starting) -> latest + 1 : absent_since[latest]);
    latest++
}

/* ---- Registers ---- */

inline learn_bare(n, known) {
    if
    :: disk[n].step < known ->
        disk[n].rows = (IS_CLOSED(known) || FLOOR(known) > FLOOR(disk[n].step) -> 0 : disk[n].rows);
#ifndef BUG_ANY_REDO_KEEPS_CLOSE
        disk[n].ended = disk[n].ended && CLOSES_FROM(known) <= disk[n].step;
#endif
        disk[n].step = known;
        disk[n].promised = 0; disk[n].accepted = 0; disk[n].value = 0;
        process[n].skipped = 0
    :: else
    fi
}

inline learn(n, known) {
#ifdef FENCES
    process[n].turns_away = process[n].turns_away || disk[n].step <= fenced_at && fenced_at < known;
#endif
    learn_bare(n, known)
}

inline start_round(n, first_phase, its_ballot) {
    round[rounds].phase = first_phase; round[rounds].ballot = its_ballot;
    round[rounds].step = disk[n].step; round[rounds].epoch = process[n].view;
#if defined(WITHDRAW) || defined(REFUSE)
    round[rounds].owner = n;
#endif
#ifdef REFUSE
    round[rounds].insists = disk[n].promised != 0;
#endif
    rounds++
}

#ifdef FIRST_TRY
bit is_unanswered;       /* the client has sent a try that has had no answer, and every round is for that one */
#define HAS_TRY is_unanswered
#else
#define HAS_TRY true
#endif
#ifdef BUG_REPEAT_IS_MARKED
#define MAY_MARK true
#else
#define MAY_MARK (!is_unanswered)
#endif
#define IS_SHUT(n) (process[n].fences_id && disk[n].step == 0 && disk[n].promised == 0)
#define MAY_PROPOSE(n) (rounds < ROUNDS && IS_VOTER(n) && disk[n].step <= LAST_STEP && !IS_CLOSED(disk[n].step) && !IS_SHUT(n) && HAS_TRY)
#ifdef BUG_SKIP_WHEN_NOT_EMPTY
#define IS_EMPTY(n) (!process[n].skipped)
#else
#define IS_EMPTY(n) (!process[n].skipped && disk[n].promised == 0)
#endif
#if defined(BUG_SKIP_THE_SEAL) || defined(BUG_SKIP_THE_SEAL_IF_ALIKE)
#define NEEDS_NO_SEAL(n) true
#else
#define NEEDS_NO_SEAL(n) (disk[n].step == 0)
#endif
#define MAY_SKIP(n) (MAY_PROPOSE(n) && first[process[n].view] == n && IS_EMPTY(n) && NEEDS_NO_SEAL(n))

/* Its own accept is one more message, since the proposal can leave before its log is synced. */
inline skip_prepare(n) {
    process[n].skipped = 1;
    round[rounds].fast = 1; round[rounds].value = rounds + 1; round[rounds].rows = disk[n].rows;
    round[rounds].kind = (disk[n].step == 0 -> ENTRY : CLOSED);
#ifdef BUG_SKIP_IN_PRESENT_EPOCH
    start_round(n, PROPOSING, BALLOT(process[n].view, 0))
#else
    start_round(n, PROPOSING, BALLOT(process[n].tenure, 0))
#endif
}

#ifdef BARE_QUORUM /* a smaller instance: a value reaches no more replicas than it must, and nobody learns of it */
#define IS_SENT(r) ((r) < rounds && round[r].phase != DECIDED && !QUORUM(round[r].votes, round[r].epoch))
#else
#define IS_SENT(r) ((r) < rounds)
#endif
#define REACHES(r, n) (IS_SENT(r) && VOTES_IN(n, round[r].epoch) && disk[n].step <= round[r].step)
#ifndef REFUSE
#define HAS_ITS_TURN(r, n) true
#elif defined(BUG_PROPOSER_VOTES_FIRST)
#define HAS_ITS_TURN(r, n) (round[r].insists || round[r].owner == n || !IS_SHUT(n))
#else /* the proposer of a new job votes last, so whatever a replica holds has passed another's fence */
#define HAS_ITS_TURN(r, n) (round[r].insists || (round[r].owner == n -> round[r].seconded : !IS_SHUT(n)))
#endif
#define ALLOWS(r, n) ((disk[n].step < round[r].step || disk[n].promised <= round[r].ballot) && HAS_ITS_TURN(r, n))
#define IS_NEW(r, n, held) (disk[n].step < round[r].step || held != round[r].ballot)
#define AWAITS(r, n, in_phase) (round[r].phase == in_phase && !HAS(round[r].votes, n))
#define MAY_PROMISE(r, n) (REACHES(r, n) && !round[r].fast && ALLOWS(r, n))
#ifdef BUG_SKIP_OVERRIDES_PROMISE
#define MAY_ACCEPT(r, n) (REACHES(r, n) && round[r].phase >= PROPOSING && (round[r].fast || ALLOWS(r, n)))
#elif defined(BUG_SKIP_THE_SEAL_IF_ALIKE) /* a close in one round, which only replicas with the same reports accept */
#define MAY_ACCEPT(r, n) (REACHES(r, n) && round[r].phase >= PROPOSING && ALLOWS(r, n) \
    && (!round[r].fast || disk[n].rows == round[r].rows))
#else
#define MAY_ACCEPT(r, n) (REACHES(r, n) && round[r].phase >= PROPOSING && ALLOWS(r, n))
#endif

inline promise(r, n) {
    learn(n, round[r].step);
#ifdef REFUSE
    round[r].seconded = 1;
#endif
    disk[n].promised = round[r].ballot
}

inline hear_promise(r, n) {
    round[r].votes = round[r].votes | BIT(n);
    round[r].rows = round[r].rows | disk[n].rows;
    round[r].ended = round[r].ended | disk[n].ended;
#ifndef BUG_PROMISE_WITHOUT_BAN
    round[r].banned = round[r].banned | process[n].knows_ban;
#endif
#ifndef BUG_RESULT_WITHOUT_FENCE
    round[r].heard = round[r].heard | process[n].heard;
#endif
    if
    :: disk[n].accepted > round[r].best -> round[r].best = disk[n].accepted; round[r].value = disk[n].value
    :: else
    fi
}

inline accept_value(r, n) {
    promise(r, n);
    disk[n].accepted = round[r].ballot; disk[n].value = round[r].value;
#ifdef FENCES
    round[r].carries_fence = round[r].carries_fence ||
        round[r].phase == PROPOSING && process[n].heard && HAS(call_refusals, n);
#endif
    round[r].votes = (round[r].phase == PROPOSING -> round[r].votes | BIT(n) : 0)
}

#ifdef BUG_REDO_REPEATS
#define REDO_IS_DUE(r) true
#else
#define REDO_IS_DUE(r) (redone_at == 0 || redone_at >= round[r].step)
#endif
#define MAY_REOPEN(r) (round[r].step > 0 && round[r].step < LAST_STEP)

#define IS_BARRED(r) (round[r].banned && round[r].rows != 0)

inline make_up(r, its_kind) {
    REQUIRE(redo_undoes_close, its_kind != CLOSED || !round[r].ended || CLOSES_FROM(round[r].step) <= close_asked_at);
    round[r].value = r + 1; round[r].kind = its_kind;
    round[r].rows = (its_kind == CLOSED -> round[r].rows : 0)
}

inline propose(r) {
    round[r].phase = PROPOSING; round[r].votes = 0; round[r].best = 0;
    if
    :: round[r].value != 0 -> round[r].rows = 0
    :: round[r].value == 0 && round[r].step == 0 -> make_up(r, ENTRY)
    :: round[r].value == 0 && round[r].step > 0 && !IS_BARRED(r) -> make_up(r, CLOSED)
    :: round[r].value == 0 && IS_BARRED(r) -> round[r].withdrawn = 1 /* the redo is one of those below */
    :: round[r].value == 0 && MAY_REOPEN(r) -> make_up(r, REOPEN)
    :: round[r].value == 0 && MAY_REOPEN(r) && REDO_IS_DUE(r) -> make_up(r, REDO)
#ifdef HELD
    :: round[r].value == 0 && MAY_REOPEN(r) -> make_up(r, OWN_REDO)
#endif
#ifdef BUG_REDO_BYPASSES_REGISTER
    :: MAY_REOPEN(r) && REDO_IS_DUE(r) -> make_up(r, REDO)
#endif
    fi
}

/* ---- The promises ---- */

#define COUNTED ROWS(decision[closed_at])

inline check_result() {
    if
    :: closed_at != NOBODY ->
        REQUIRE(void_never_counts, (COUNTED & (BIT(redone_at) - 1)) == 0);
        REQUIRE(saved_counts_unless_redone, call != SAVED || call_generation < redone_at || COUNTED != 0)
    :: else
    fi
}

/* A result keeps the fence of the round that made it up. News of any decision has its acceptors', and its epoch. */
#ifdef BUG_NEWS_WITHOUT_EPOCH
#define IS_OF_LATER_EPOCH(r) false
#else
#define IS_OF_LATER_EPOCH(r) (round[r].epoch > call_epoch)
#endif
#define FENCES_FRAME(r) (round[r].carries_fence || IS_OF_LATER_EPOCH(r) \
    || KIND(round[r].value) == CLOSED && round[round[r].value - 1].heard)

inline decide(r) {
    round[r].phase = DECIDED; round[r].votes = 0;
    if
    :: round[r].step < steps -> REQUIRE(one_decision, decision[round[r].step] == round[r].value)
    :: else ->
        REQUIRE(refused_is_never_accepted, !round[round[r].value - 1].refused);
        REQUIRE(refusal_leaves_no_job, call != REFUSED);
        decision[steps] = round[r].value;
#ifdef FENCES
        fenced_at = (fenced_at == NOBODY && FENCES_FRAME(r) -> steps : fenced_at);
#endif
        if
        :: KIND(round[r].value) == CLOSED ->
            closed_at = steps; REQUIRE(ban_is_obeyed, ban != RETURNED || COUNTED == 0)
        :: KIND(round[r].value) == REDO -> REQUIRE(redo_applies_once, redone_at == 0); redone_at = steps
#ifdef HELD
        :: KIND(round[r].value) == OWN_REDO -> own_redos[steps + 1] = own_redos[steps] + 1
#endif
        :: else
        fi;
        steps++;
        check_result()
    fi
}

/* ---- Reports and reads ---- */

#ifdef BUG_NO_SEAL
#define IS_SEALED(n) false
#else
#define IS_SEALED(n) (disk[n].promised != 0)
#endif
#ifdef BUG_SAVED_BEFORE_ENTRY
#define IS_OPEN(n, g) (disk[n].step == 0 -> disk[n].accepted != 0 && (g) == 0 : !IS_SEALED(n) && (g) < disk[n].step)
#else
#define IS_OPEN(n, g) (!IS_SEALED(n) && (g) < disk[n].step)
#endif
#define TAKES(n, g) (IS_VOTER(n) && !IS_CLOSED(disk[n].step) && IS_OPEN(n, g) && VALID(BIT(g), disk[n].step))
#ifdef BUG_CLOSE_IN_ANY_GENERATION
#define IS_NAMED(n) (close_asked_at != 0)
#else
#define IS_NAMED(n) (CLOSES_FROM(disk[n].step) <= close_asked_at)
#endif
#define TAKES_CLOSE(n) (IS_VOTER(n) && disk[n].step > 0 && !IS_CLOSED(disk[n].step) && !IS_SEALED(n) && IS_NAMED(n))
#define IS_ASKED(n, in_call) (call == in_call && VOTES_IN(n, call_epoch) && !HAS(call_votes, n))

/* It would say "not found" or "running", although that was overtaken before the read began. */
#ifdef BUG_READ_IGNORES_ACCEPTED
#define IS_BEHIND(n) (disk[n].step < call_steps)
#else
#define IS_BEHIND(n) (disk[n].step < call_steps && disk[n].accepted == 0)
#endif
#ifdef BUG_READ_ASKS_ONE
#define READ_IS_ANSWERED (call_votes != 0)
#else
#define READ_IS_ANSWERED QUORUM(call_votes, call_epoch)
#endif
#ifdef BUG_CLOSED_BEFORE_DECIDED
#define SAYS_CLOSED(n) (IS_CLOSED(disk[n].step) || disk[n].value != 0 && KIND(disk[n].value) == CLOSED)
#else
#define SAYS_CLOSED(n) IS_CLOSED(disk[n].step)
#endif

inline confirm_report(n) {
    disk[n].rows = disk[n].rows | BIT(call_generation);
    call_votes = call_votes | BIT(n);
#ifdef FENCES
    process[n].heard = 1;
#endif
    if
    :: QUORUM(call_votes, call_epoch) ->
        call = SAVED; call_votes = 0;
#ifndef FENCES
        call_epoch = 0;
#endif
        REQUIRE(saved_job_exists, steps > 0);
        check_result()
    :: else
    fi
}

/* "No such job" or "no such generation". */
#define TURNS_DOWN(n) (disk[n].step == 0 -> disk[n].accepted == 0 \
    : !IS_CLOSED(disk[n].step) && !IS_SEALED(n) && call_generation >= disk[n].step)
#define READS_FRAME(n) (VOTES_IN(n, call_epoch) && !HAS(call_refusals, n) && !process[n].turns_away)
/* A replica that reads the frame after its sender was answered would count it, or keep it as late. */
#define WOULD_KEEP(n) (IS_CLOSED(disk[n].step) || call == TURNED_DOWN && TAKES(n, call_generation))

inline turn_down(n) {
    process[n].heard = 1; call_refusals = call_refusals | BIT(n);
    call = (QUORUM(call_refusals, call_epoch) -> TURNED_DOWN : call)
}

/* ---- A 429 ---- */

/* Every round stands for a submit from before the refusal. A proposer remembers its own until it restarts. */
#define HAS_OFFERED(n, r) ((r) < rounds && round[(r) % ROUNDS].owner == n && round[(r) % ROUNDS].epoch >= process[n].tenure)
#ifdef BUG_PROPOSER_CONFIRMS
#define HAS_OFFERS(n) false
#else
#define HAS_OFFERS(n) (HAS_OFFERED(n, 0) || HAS_OFFERED(n, 1) || HAS_OFFERED(n, 2))
#endif
#define MAY_CONFIRM(n) (IS_ASKED(n, REFUSING) && disk[n].step == 0 && disk[n].promised == 0 && !HAS_OFFERS(n))
#ifdef BUG_QUORUM_CONFIRMS
#define ENOUGH_CONFIRM QUORUM(call_votes, call_epoch)
#else
#define ENOUGH_CONFIRM (COUNT(members[call_epoch] & ~call_votes) <= 1)
#endif
/* In a heartbeat before the refusal, a replica has said that it holds nothing undecided from before that tenure. */
#define MAY_CLEAR(n, d) (HAS(process[n].unsure_of, d) && process[d].view >= process[n].tenure && disk[d].promised == 0 \
    && call_votes == 0)

inline confirm_refusal(n) {
    process[n].fences_id = 1; call_votes = call_votes | BIT(n);
#ifndef BUG_SILENT_REPLICA_TRUSTED
    call_refusals = call_refusals | process[n].unsure_of;
#endif
    call = (ENOUGH_CONFIRM && (call_refusals & members[call_epoch] & ~call_votes) == 0 -> REFUSED : call);
    REQUIRE(refusal_leaves_no_job, call != REFUSED || steps == 0)
}

/* ---- A ban ---- */

#ifdef BUG_BAN_PASSES_A_SEAL
#define FIRST_OPEN_STEP(n) disk[n].step
#else
#define FIRST_OPEN_STEP(n) (disk[n].step + (disk[n].promised != 0))
#endif
#ifdef BUG_RECOVERING_OBEYS
#define IS_TOLD(n) (ban == STORED && process[n].view == ban_epoch && HAS(members[ban_epoch], n) && !HAS(ban_votes, n))
#elif defined(BUG_BAN_ACROSS_EPOCHS)
#define IS_TOLD(n) (ban == STORED && IS_VOTER(n) && HAS(members[ban_epoch], n) && !HAS(ban_votes, n))
#else
#define IS_TOLD(n) (ban == STORED && VOTES_IN(n, ban_epoch) && !HAS(ban_votes, n))
#endif

inline obey(n) {
    ban_votes = ban_votes | BIT(n); process[n].obeys_from = 0;
    ban = (QUORUM(ban_votes, ban_epoch) -> RETURNED : ban)
}

/* ---- Recovery ---- */

#define SLOTS_OF(n) members[process[n].view]
#define ABSENT(n) absent[process[n].view]
#ifdef BUG_FENCED_RECOVERS
#define IS_SHUT_OUT(n) false
#else
#define IS_SHUT_OUT(n) HAS(ABSENT(n), n)
#endif
#define IS_RECOVERING(n) (!process[n].voting && !process[n].unclaimed && HAS(SLOTS_OF(n), n) && !IS_SHUT_OUT(n))
#define IS_MARKED(d, n) (ABSENT(n) != 0 && disk[d].standing != INCOMPLETE && disk[d].mark >= absent_since[process[n].view])
#ifdef STAYS_AWAY /* a fenced replica never answers again, and the others only lose power, once they are marked */
#define IS_AWAY(n) HAS(absent[latest], n)
#else
#define IS_AWAY(n) false
#endif
#ifdef BUG_TRUST_UNSURE
#define STANDING(n) (disk[n].standing == INCOMPLETE -> INCOMPLETE : CURRENT)
#else
#define STANDING(n) disk[n].standing
#endif

/* A newcomer that has not recovered says "later": its slot's history is still with the leaver. */
#if defined(BUG_NEWCOMER_ANSWERS)
#define ANSWERS(d) true
#elif defined(BUG_RECOVERING_STAY_SILENT)
#define ANSWERS(d) process[d].voting
#else /* an added slot has no history to wait for */
#define ANSWERS(d) (disk[d].standing != INCOMPLETE || !HAS(unsettled & ~added, d))
#endif
#define DROPPED(n) (process[n].view >= dropped_in -> dropped : 0)
/* One that lost its slot before it settled answers anyway, and the holder before it is asked too. */
#define WAS_REPLACED(d) ((d) != NOBODY && HAS(unsettled & ~members[latest], d))
#define EARLIER(n) (WAS_REPLACED(leaver[n]) -> leaver[leaver[n] % NODES] : NOBODY)
#define HAS_NEWS(n, d) (!HAS(process[n].answered, d) || STANDING(d) == CURRENT && !HAS(process[n].sure, d))
#define MAY_PULL(n, d) (IS_RECOVERING(n) && (d) != n && (HAS(SLOTS_OF(n) | DROPPED(n), d) || leaver[n] == (d) || EARLIER(n) == (d)) \
    && (ANSWERS(d) || leaver[n] == (d) && WAS_REPLACED(d)) && HAS_NEWS(n, d) && !IS_AWAY(d))

#if defined(BUG_ANY_HOLDER_PASSES_ON)
#define PASSES_ON(d) true
#elif defined(BUG_NO_HOLDER_PASSES_ON)
#define PASSES_ON(d) false
#else
#define PASSES_ON(d) (disk[d].remembers && disk[d].standing == INCOMPLETE)
#endif

inline copy_register(n, d) {
#ifndef BUG_PROMISES_NOT_COPIED
    disk[n].promised = (disk[d].promised > disk[n].promised -> disk[d].promised : disk[n].promised);
#endif
    if
    :: disk[d].accepted > disk[n].accepted ->
        disk[n].accepted = disk[d].accepted; disk[n].value = disk[d].value;
        disk[n].promised = (disk[n].accepted > disk[n].promised -> disk[n].accepted : disk[n].promised)
    :: else
    fi
}

inline pull(n, d) {
#ifndef BUG_DONOR_STAYS_IN_EPOCH
    adopt(d, process[n].view);
#endif
#ifndef BUG_DONORS_MAP_IGNORED
    adopt(n, process[d].view);
#endif
    if
#ifdef BUG_CLOSED_NOT_COPIED
    :: IS_CLOSED(disk[d].step)
#endif
    :: else ->
#ifdef BUG_DONATION_WITHOUT_FENCE
        learn_bare(n, disk[d].step);
#else
        learn(n, disk[d].step);
#endif
        disk[n].rows = (IS_CLOSED(disk[n].step) -> 0 : VALID(disk[n].rows | disk[d].rows, disk[n].step));
        if
        :: disk[d].step == disk[n].step -> disk[n].ended = disk[n].ended | disk[d].ended; copy_register(n, d)
        :: else
        fi
    fi;
#ifndef BUG_DONATION_WITHOUT_BAN
    process[n].knows_ban = process[n].knows_ban | process[d].knows_ban;
#endif
    process[n].answered = process[n].answered | BIT(d);
    process[n].passed_on = process[n].passed_on || d == leaver[n] && WAS_REPLACED(d) && PASSES_ON(d);
    process[n].intact = process[n].intact | ((STANDING(d) != INCOMPLETE) << d);
    process[n].marked = process[n].marked | (IS_MARKED(d, n) << d);
    process[n].sure = process[n].sure | ((STANDING(d) == CURRENT) << d)
}

#ifdef BUG_LEAVER_AFTER_RESTART
#define LEAVER_IN(n, set) HAS(set, leaver[n])
#else
#define LEAVER_IN(n, set) (process[n].saw_move && HAS(set, leaver[n]))
#endif
#define SLOTS_THAT(n, set, own) (COUNT(set & SLOTS_OF(n)) + ((own) || LEAVER_IN(n, set)))
/* An added slot has no votes of its own to lose, until its first process has ended. */
#define IS_FRESH(n) (HAS(added, n) && process[n].saw_move)
#define SURE_SLOTS(n) SLOTS_THAT(n, process[n].sure, STANDING(n) == CURRENT || IS_FRESH(n))
/* After a restart, a disk that shows no vote in the slot lets the leaver stand for it, but only as MAYBE_STALE. */
#ifdef BUG_WIPED_DISK_REMEMBERS
#define NEVER_VOTED(n) (leaver[n] != NOBODY)
#else
#define NEVER_VOTED(n) disk[n].remembers
#endif
/* If the leaver's shows none either, the holder before it stands for the slot. */
#define HAS_HISTORY(n) (HAS(added, n) || HAS(process[n].intact, leaver[n]) \
    || process[n].passed_on && (HAS(added, leaver[n]) || HAS(process[n].intact, EARLIER(n))))
#define INTACT_SLOTS(n) SLOTS_THAT(n, process[n].intact, STANDING(n) != INCOMPLETE || NEVER_VOTED(n) && HAS_HISTORY(n))
/* A fenced replica need not answer once a majority of the disks show that they are from after its fence. */
#define MARKED_SLOTS(n) (COUNT(process[n].marked & SLOTS_OF(n)) + IS_MARKED(n, n))
#if defined(BUG_FENCE_NEEDS_NO_MARKS)
#define EXCUSED(n) ABSENT(n)
#elif defined(BUG_ONE_MARK_IS_ENOUGH)
#define EXCUSED(n) (MARKED_SLOTS(n) > 0 -> ABSENT(n) : 0)
#elif defined(BUG_FENCE_EXCUSES_NOBODY)
#define EXCUSED(n) 0
#else
#define EXCUSED(n) (MARKED_SLOTS(n) >= MAJORITY(process[n].view) -> ABSENT(n) : 0)
#endif
#define HEARD(n) (process[n].answered | EXCUSED(n))
#ifdef BUG_LEAVER_NOT_AWAITED
#define LEAVER_ANSWERED(n) true
#else
#define LEAVER_ANSWERED(n) (leaver[n] == NOBODY || HAS(HEARD(n), leaver[n]))
#endif
#ifdef BUG_EARLIER_NOT_AWAITED
#define EARLIER_ANSWERED(n) true
#else
#define EARLIER_ANSWERED(n) (EARLIER(n) == NOBODY || HAS(process[n].intact, leaver[n]) || HAS(HEARD(n), EARLIER(n)))
#endif
#define ALL_ANSWERED(n) ((SLOTS_OF(n) & ~HEARD(n) & ~BIT(n)) == 0 && LEAVER_ANSWERED(n) && EARLIER_ANSWERED(n))
#ifdef BUG_NO_WAIT_AFTER_TWO_LOSSES
#define ENOUGH_INTACT(n) true
#else
#define ENOUGH_INTACT(n) (INTACT_SLOTS(n) >= MAJORITY(process[n].view))
#endif
#ifdef BUG_ONE_SPARE_DISK_IS_ENOUGH
#define ALL_INTACT(n) (INTACT_SLOTS(n) > MAJORITY(process[n].view))
#else
#define ALL_INTACT(n) (INTACT_SLOTS(n) == COUNT(SLOTS_OF(n)))
#endif
/* The five slots from before a pair was dropped must pass the same test. */
#define OF_FIVE(n, set, own) (COUNT(set & (SLOTS_OF(n) | dropped)) + (own))
#ifdef BUG_DROPPED_NOT_ASKED
#define HAS_OLD_QUORUM(n) true
#else
#define HAS_OLD_QUORUM(n) (DROPPED(n) == 0 || OF_FIVE(n, process[n].sure, STANDING(n) == CURRENT) >= 3 \
    || OF_FIVE(n, process[n].answered, 1) == 5 && OF_FIVE(n, process[n].intact, STANDING(n) != INCOMPLETE) >= 3)
#endif
#define MAY_VOTE(n) (IS_RECOVERING(n) && HAS_OLD_QUORUM(n) && (SURE_SLOTS(n) >= MAJORITY(process[n].view) \
    || ALL_INTACT(n) || ENOUGH_INTACT(n) && ALL_ANSWERED(n)))

inline erase(n, as) {
    disk[n].remembers = 0; disk[n].mark = 0;
    disk[n].step = FIRST_STEP; disk[n].rows = 0; disk[n].value = 0; disk[n].promised = 0; disk[n].accepted = 0;
    disk[n].ended = 0; disk[n].standing = as
}

inline claim(n) {
    change_map(members[latest], BIT(n));
    absent[latest] = absent[latest] & ~BIT(n);
    absent_since[latest] = (absent[latest] -> absent_since[latest - 1] : 0);
    adopt(n, latest);
    process[n].unclaimed = 0
}

inline restart(n) {
    restarts++; process[n].heard = 0; process[n].knows_ban = (ban != 0); process[n].obeys_from = 0;
#ifdef BUG_SEAL_NOT_SYNCED /* a promise leaves before it is on disk */
    disk[n].promised = disk[n].accepted;
#endif
#ifdef LATE_CLAIMS /* as on a full disk */
    process[n].unclaimed = 1; process[n].voting = 0; forget_donors(n);
#else
    claim(n);
#endif
    process[n].saw_move = 0
}

/* All replicas but the first start out alike, so the first change need only try one of them. */
#ifdef DECIDED_FIRST /* a smaller instance: the map stands until the first decision */
#define IS_TRIED(n) (steps > FIRST_STEP && (latest > 0 || n < 2))
#elif defined(MOVED_FIRST) /* a smaller instance: a slot moves, then comes a decision, that slot's next move, and faults */
#define IS_TRIED(n) (steps > FIRST_STEP && (moves == MOVES || HAS(unsettled, n)))
#else
#define IS_TRIED(n) (latest > 0 || n < 2)
#endif
#ifdef STAYS_AWAY
#define IS_READY(n) (IS_AWAY(n) || absent[latest] != 0 && disk[n].mark >= absent_since[latest])
#define MAY_RESTART(n) (restarts < RESTARTS && !IS_AWAY(n) && IS_READY(0) && IS_READY(1) && IS_READY(2))
#elif defined(FENCED_FIRST) /* a smaller instance: the last slots are fenced before any restart */
#define MAY_RESTART(n) (restarts < RESTARTS && n < spare && absences == ABSENCES)
#else
#define MAY_RESTART(n) (restarts < RESTARTS && n < spare && IS_TRIED(n))
#endif
#ifdef FENCED_FIRST
#define MAY_BE_FENCED(n) (n == SLOTS - 1 - absences)
#else
#define MAY_BE_FENCED(n) (n < spare && IS_TRIED(n) && !HAS(absent[latest], n))
#endif
#define MAY_GO_BAD(n) (MAY_RESTART(n) && COUNT(bad_disks | BIT(n)) <= BAD_DISKS)

#ifdef BUG_DROPPED_LEAVE_EARLY
#define LETS_GO true
#else
#define LETS_GO QUORUM(members[latest] & ~unsettled, latest)
#endif

inline settle(n) {
    unsettled = unsettled & ~BIT(n); added = added & ~BIT(n);
    if
    :: dropped != 0 && LETS_GO ->
        for (each : 0 .. NODES - 1) {
            if
            :: HAS(dropped, each) -> adopt(each, latest); erase(each, INCOMPLETE)
#ifdef BUG_COPIES_OUTLAST_DROPPED
            :: else
#else /* a recovery is judged by the slots as they were when it began, so this one must begin again */
            :: else -> forget_donors(each)
#endif
            fi
        }
        bad_disks = bad_disks & ~dropped; dropped = 0; dropped_in = 0; each = 0
    :: else
    fi;
    process[n].saw_move = 0; disk[n].remembers = 0;
    if
    :: leaver[n] != NOBODY ->
        adopt(leaver[n], latest); erase(leaver[n], INCOMPLETE);
        bad_disks = bad_disks & ~BIT(leaver[n]);
        leaver[n] = NOBODY
    :: else
    fi
}

inline seat(from) {
    unsettled = unsettled | BIT(spare); added = added | ((from == NOBODY) << spare);
    leaver[spare] = from;
    adopt(spare, latest);
    process[spare].saw_move = 1; disk[spare].remembers = 1;
    spare++
}

/* The next spare takes a new slot, or the slot of `from`. */
inline join(from) {
    change_map((members[latest] & ~BIT(from)) | BIT(spare), BIT(spare));
    first[latest] = (first[latest] == from -> spare : first[latest]);
    seat(from)
}

#ifdef BUG_NO_WAIT_TO_SETTLE
#define SETTLED_BUT(n) true
#else
#define SETTLED_BUT(n) ((unsettled & members[latest] & ~BIT(n)) == 0)
#endif
#define OTHERS_ALLOW(pair) ((unsettled & members[latest] & ~(pair)) == 0)
#define MAY_MOVE(n) (SETTLED_BUT(n) || HAS(added, n) && OTHERS_ALLOW(added))
#define HOLDS(n) HAS(members[latest], n)
#define MAY_CHANGE(n) (HOLDS(n) && IS_TRIED(n))

/* ---- Who does what ---- */

#ifdef WITHDRAW
#define LEADS(n, r) ((r) < rounds && round[(r) % ROUNDS].owner == n && !round[(r) % ROUNDS].withdrawn)
#define KNOWS_NOTHING(n) (disk[n].step == 0 && disk[n].promised == 0 && !LEADS(n, 0) && !LEADS(n, 1) && !LEADS(n, 2))
/* A proposer has voted before it asks the others. */
#define MAY_FENCE(r, n) (REACHES(r, n) && round[r].step == 0 && KNOWS_NOTHING(n) && !HAS(round[r].fenced, n) \
    && disk[round[r].owner].promised >= round[r].ballot)
#else
#define MAY_FENCE(r, n) false
#endif
#ifdef BUG_WITHDRAW_ON_ONE_FENCE
#define IS_FENCED(r, n) (round[r].fenced != 0)
#else
#define IS_FENCED(r, n) ((round[r].fenced | BIT(n)) == members[round[r].epoch])
#endif
#define HAS_WON(n, r) ((r) < rounds && round[(r) % ROUNDS].owner == n && round[(r) % ROUNDS].phase == DECIDED)
#ifdef BUG_WITHDRAW_AFTER_PREPARE
#define NEEDS_NO_PROMISE(r) true
#else
#define NEEDS_NO_PROMISE(r) (round[r].fast || round[r].phase == PREPARING)
#endif
#define MAY_WITHDRAW(r, n) (round[r].owner == n && NEEDS_NO_PROMISE(r) \
    && IS_FENCED(r, n) && REACHES(r, n) && disk[n].step == 0 \
    && disk[n].promised == round[r].ballot && !round[r].withdrawn \
    && !HAS_WON(n, 0) && !HAS_WON(n, 1) && !HAS_WON(n, 2))

/* It forgets its votes, and gives up its rounds. Their requests can still arrive. */
inline withdraw(n) {
    disk[n].promised = 0; disk[n].accepted = 0; disk[n].value = 0;
    for (each : 0 .. ROUNDS - 1) { round[each].withdrawn = round[each].withdrawn || each < rounds && round[each].owner == n }
    each = 0
}

#define ROUND_REACHES(r) \
    :: d_step { MAY_FENCE(r, n) -> round[r].fenced = round[r].fenced | BIT(n) } \
    :: d_step { MAY_WITHDRAW(r, n) -> withdraw(n) } \
    :: d_step { MAY_PROMISE(r, n) && AWAITS(r, n, PREPARING) -> promise(r, n); hear_promise(r, n) } \
    :: d_step { MAY_PROMISE(r, n) && IS_NEW(r, n, disk[n].promised) -> promise(r, n) } \
    :: d_step { MAY_ACCEPT(r, n) && (AWAITS(r, n, PROPOSING) || IS_NEW(r, n, disk[n].accepted)) -> accept_value(r, n) }
#define PULLS_FROM(d) \
    :: d_step { (d) < NODES && MAY_CLEAR(n, (d) % NODES) -> process[n].unsure_of = process[n].unsure_of & ~BIT(d) } \
    :: d_step { (d) < NODES && MAY_PULL(n, (d) % NODES) -> pull(n, (d) % NODES) }

proctype replica(byte n) {
end:
    do
    :: d_step { process[n].view < latest && HAS(SLOTS_OF(n), n) -> adopt_next(n) }
#ifndef BARE_QUORUM
    :: d_step { disk[n].step < steps && HAS(SLOTS_OF(n), n) -> learn(n, disk[n].step + 1) }
#endif

    /* A round outlives its proposer here, which only allows more. */
    :: d_step { MAY_SKIP(n) -> skip_prepare(n) }
#ifndef NO_PREPARES
    :: d_step { MAY_PROPOSE(n) -> start_round(n, PREPARING, BALLOT(process[n].view, rounds + 1)) }
#endif
    ROUND_REACHES(0)
#if ROUNDS > 1
    ROUND_REACHES(1)
#endif
#if ROUNDS > 2
    ROUND_REACHES(2)
#endif
#if ROUNDS > 3
    ROUND_REACHES(3)
#endif

    :: d_step { IS_ASKED(n, REPORTING) && TAKES(n, call_generation) && READS_FRAME(n) -> confirm_report(n) }
#ifdef FENCES
    :: d_step { IS_ASKED(n, REPORTING) && TURNS_DOWN(n) && READS_FRAME(n) -> turn_down(n) }
    :: d_step { (call == SAVED || call == TURNED_DOWN) && READS_FRAME(n) && WOULD_KEEP(n) ->
        REQUIRE(answered_frame_is_spent, false) }
#endif
#ifdef BAN
    :: d_step { IS_TOLD(n) && process[n].obeys_from == 0 ->
        process[n].knows_ban = 1; process[n].obeys_from = FIRST_OPEN_STEP(n) }
    :: d_step { IS_TOLD(n) && process[n].obeys_from != 0 && disk[n].step >= process[n].obeys_from -> obey(n) }
#endif
#ifdef REFUSE
    :: d_step { MAY_CONFIRM(n) -> confirm_refusal(n) }
#endif
    :: d_step { TAKES_CLOSE(n) && !disk[n].ended -> disk[n].ended = 1 }
    :: d_step { IS_ASKED(n, READING) && IS_BEHIND(n) ->
        call_votes = call_votes | BIT(n); REQUIRE(reads_never_go_back, !READ_IS_ANSWERED) }
    :: d_step { SAYS_CLOSED(n) && closed_at == NOBODY -> REQUIRE(closed_is_decided, false) }

    PULLS_FROM(0)
    PULLS_FROM(1)
    PULLS_FROM(2)
    PULLS_FROM(3)
    PULLS_FROM(4)
    PULLS_FROM(5)
    :: d_step { MAY_VOTE(n) ->
        process[n].voting = 1; disk[n].standing = CURRENT; forget_donors(n);
        bad_disks = bad_disks & ~BIT(n) }

    /* It is fenced, dead or alive; it lifts its fence; it notes on its disk that it has left the epochs before one. */
    :: d_step { absences < ABSENCES && MAY_BE_FENCED(n) ->
        absences++; change_map(members[latest], BIT(n));
        absent[latest] = absent[latest] | BIT(n); absent_since[latest] = latest }
    :: d_step { HAS(absent[latest], n) && !process[n].unclaimed && !IS_AWAY(n) -> claim(n); process[n].saw_move = 0 }
#ifdef BUG_MARK_BEFORE_RECOVERY
    :: d_step { ABSENT(n) != 0 && disk[n].mark < absent_since[process[n].view] -> disk[n].mark = process[n].view }
#else
    :: d_step { IS_VOTER(n) && ABSENT(n) != 0 && !IS_MARKED(n, n) -> disk[n].mark = process[n].view }
#endif

    /* The supervisor or the witness vouches for the log; the power failed; the disk is wiped; it is an old copy. */
#ifdef BUG_VOUCH_BEFORE_RECOVERY
    :: d_step { MAY_RESTART(n) -> disk[n].standing = CURRENT; restart(n) }
#else
    :: d_step { MAY_RESTART(n) -> restart(n) }
#endif
    :: d_step { MAY_RESTART(n) && disk[n].standing == CURRENT -> disk[n].standing = MAYBE_STALE; restart(n) }
#ifdef MANY_WIPES
    :: d_step { MAY_RESTART(n) -> erase(n, INCOMPLETE); restart(n) }
#else
    :: d_step { MAY_GO_BAD(n) -> bad_disks = bad_disks | BIT(n); erase(n, INCOMPLETE); restart(n) }
    :: d_step { MAY_GO_BAD(n) -> bad_disks = bad_disks | BIT(n); erase(n, MAYBE_STALE); restart(n) }
    :: d_step { MAY_GO_BAD(n) && (leaver[n] != NOBODY || HAS(added, n)) -> /* a copy from before its first vote */
        bad_disks = bad_disks | BIT(n); erase(n, INCOMPLETE); disk[n].remembers = 1; restart(n) }
#endif
    :: d_step { process[n].unclaimed -> claim(n) }
#ifdef OLD_COPIES
    :: d_step { MAY_RESTART(n) && copy_of == NOBODY && disk[n].standing != INCOMPLETE ->
        copy_of = n; copy.step = disk[n].step; copy.rows = disk[n].rows; copy.value = disk[n].value;
        copy.promised = disk[n].promised; copy.accepted = disk[n].accepted; copy.mark = disk[n].mark }
    :: d_step { MAY_GO_BAD(n) && copy_of == n ->
        bad_disks = bad_disks | BIT(n); disk[n].step = copy.step; disk[n].rows = copy.rows; disk[n].value = copy.value;
        disk[n].promised = copy.promised; disk[n].accepted = copy.accepted; disk[n].standing = MAYBE_STALE;
        disk[n].mark = copy.mark; restart(n) }
#endif

    /* It is moved out, dropped, or made the first replica. */
    :: d_step { moves < MOVES && spare < NODES && MAY_CHANGE(n) && MAY_MOVE(n) -> moves++; join(n) }
#ifndef PAIRS
    :: d_step { resizes < RESIZES && COUNT(members[latest]) > 3 && MAY_CHANGE(n) && first[latest] != n && SETTLED_BUT(NOBODY) ->
        resizes++; unsettled = unsettled | (members[latest] & ~BIT(n));
#ifdef BUG_DROP_WITHOUT_RENEWAL
        change_map(members[latest] & ~BIT(n), 0) }
#else
        change_map(members[latest] & ~BIT(n), members[latest] & ~BIT(n)) }
#endif
#endif
    :: d_step { renewals < RENEWALS && MAY_CHANGE(n) && first[latest] != n ->
        renewals++;
#ifdef BUG_FIRST_WITHOUT_RENEWAL
        change_map(members[latest], 0);
#else
        change_map(members[latest], BIT(n));
#endif
        first[latest] = n }
    :: d_step { HAS(unsettled, n) && HOLDS(n) && IS_VOTER(n) && process[n].view == latest -> settle(n) }
    od
}

#ifdef BUG_ENTRY_WITHOUT_QUORUM
#define IS_CHOSEN(r) (round[r].step == 0 -> round[r].votes != 0 : QUORUM(round[r].votes, round[r].epoch))
#else
#define IS_CHOSEN(r) QUORUM(round[r].votes, round[r].epoch)
#endif

proctype proposer(byte r) {
end:
    do
    :: atomic { round[r].phase == PREPARING && QUORUM(round[r].votes, round[r].epoch) && !round[r].withdrawn -> propose(r) }
    :: d_step { round[r].phase == PROPOSING && IS_CHOSEN(r) && !round[r].withdrawn -> decide(r) }
#ifdef BUG_REFUSE_AFTER_PROPOSING
    :: d_step { round[r].phase == PROPOSING && round[r].kind == ENTRY && !round[r].refused -> round[r].refused = 1 }
#endif
    od
}

#define LAST_PAIR (BIT(3) | BIT(4))
#define MAY_RESIZE(count) (resizes < RESIZES && COUNT(members[latest]) == count && IS_TRIED(0))
#define WAITS(n) (HOLDS(n) && !process[(n) % NODES].voting && !IS_AWAY(n))
#define HAS_WHOLE_LEAVER(n) (disk[n].remembers && (HAS(added, n) || disk[leaver[n] % NODES].standing != INCOMPLETE))
#define HAS_STAND_IN(n) (HAS_WHOLE_LEAVER(n) || disk[n].remembers && HAS_WHOLE_LEAVER(leaver[n] % NODES))
#define IS_BLANK(n) ((HOLDS(n) || HAS(unsettled, n)) && disk[(n) % NODES].standing == INCOMPLETE && !HAS_STAND_IN((n) % NODES))
#define HOW_MANY(are) (are(0) + are(1) + are(2) + are(3) + are(4) + are(5))

init {
    byte k;
    atomic {
        members[0] = BIT(SLOTS) - 1;
        for (k : 0 .. SLOTS - 1) { process[k].voting = 1; disk[k].standing = CURRENT }
#ifdef MOVED_FIRST
        moves++; join(0);
#endif
        for (k : 0 .. NODES - 1) { run replica(k) }
        for (k : 0 .. ROUNDS - 1) { run proposer(k) }
#ifdef REPORT
        call = REPORTING; select (call_epoch : 0 .. EPOCHS - 1); select (call_generation : 0 .. LAST_STEP - 1)
#endif
#ifdef REFUSE
        call = REFUSING; select (call_epoch : 0 .. EPOCHS - 1)
#endif
    }
    do
#ifdef FIRST_TRY /* a marked try is refused with no replica's word, and fences nothing */
    :: d_step { call == REFUSING && !is_unanswered -> is_unanswered = 1 }
    :: d_step { call == REFUSING && MAY_MARK -> call = REFUSED; REQUIRE(refusal_leaves_no_job, steps == 0) }
#endif
#ifdef BAN
    :: atomic { ban == 0 -> ban = STORED; select (ban_epoch : 0 .. EPOCHS - 1) }
#endif
#ifdef CLOSE
    :: d_step { close_asked_at == 0 && steps > 0 -> close_asked_at = steps }
#endif
#ifndef NO_READ
    :: atomic { call == IDLE && steps > FIRST_STEP ->
        call = READING; call_steps = steps; select (call_epoch : 0 .. EPOCHS - 1) }
#endif
#ifdef PAIRS /* three slots become five, or five three, in one step. The last two of five are as good as any */
    :: d_step { MAY_RESIZE(3) && spare + 1 < NODES && OTHERS_ALLOW(0) ->
        resizes++; change_map(members[latest] | (3 << spare), 3 << spare); seat(NOBODY); seat(NOBODY) }
    :: d_step { MAY_RESIZE(5) && (members[latest] & LAST_PAIR) == LAST_PAIR && OTHERS_ALLOW(LAST_PAIR) ->
        resizes++; change_map(members[latest] & ~LAST_PAIR, members[latest] & ~LAST_PAIR);
        unsettled = members[latest]; added = 0; dropped = LAST_PAIR; dropped_in = latest }
#else
    :: d_step { resizes < RESIZES && spare < NODES && COUNT(members[latest]) < 5 && SETTLED_BUT(NOBODY) ->
        resizes++; join(NOBODY) }
#endif
    /* Every action changes something, so each run ends. Only too many blank disks may leave a replica waiting. */
    :: timeout -> REQUIRE(everyone_recovers, HOW_MANY(WAITS) == 0 || HOW_MANY(IS_BLANK) > BAD_DISKS); break
    od
}
