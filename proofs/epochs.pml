/*
 * One rollout's rows in a table of draws: two draw numbers, three replicas, and leaders that may overlap.
 *
 * Leader e has epoch e. It claims the job from two replicas, merges their rows, and then grants and ends draws.
 * A write carries its whole view, as the code repeats a job's unsaved rows. A seal may come at any time and
 * reads any two replicas, so each property is checked for every pair, in every state.
 *
 * COPIES lets replicas pass rows on whatever they have promised, as anti-entropy does. WIPE empties a disk,
 * which recovers from the other two. REDO voids every draw so far. AGES gives draw 0 an old age before
 * draw 1's score and a new one with it, and lets a replica restart, which forgets both.
 * The write with the old age may reach replica 1 late, after a copy of that score.
 * `sessions.pml` shows that a denied draw never starts.
 */

#ifndef LEADERS
#define LEADERS 2
#endif
#ifndef NUMBERS
#define NUMBERS 2
#endif

#define GRANTED 1
#define DENIED 2
#define LOST 3
#define SCORED 4
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The greater row wins. The granting leader tells two grants of one number apart. */
#ifdef BUG_EPOCH_BEFORE_STAGE
#define ROW(s, e, g) ((e) * 64 + (s) * 8 + (g))
#define STAGE(r) ((r) >> 3 & 7)
#else
#define ROW(s, e, g) ((s) * 32 + (e) * 8 + (g))
#define STAGE(r) ((r) >> 5)
#endif
#define GRANTER(r) ((r) & 3)
#define GENERATION(r) ((r) >> 2 & 1)
#define DRAW(r, n) (2 * (GRANTER(r) - 1) + (n))
#define IS_VOID(r, g) ((r) && GENERATION(r) < (g))
#define IS_PASSED(r, g) (STAGE(r) == DENIED || STAGE(r) == LOST || IS_VOID(r, g))
#define COUNTS(r, g) (STAGE(r) == SCORED && !IS_VOID(r, g))
#define COMPLETE(a, b, g) (COUNTS(a, g) || (IS_PASSED(a, g) && COUNTS(b, g)))

byte row[6], promised[3];
byte knows, over, over_in, remembers; /* a bit for each replica: the redo, `is_over` and its generation, the age */
byte has_old_age; /* a bit for each replica */
byte view[2 * LEADERS], took[2 * LEADERS], asked[LEADERS]; /* `took` and `asked` have a bit for each replica */
byte read_in, aged; /* a bit for each leader */
byte sent, began, denied, acked; /* a bit for each draw */
bit generation, is_wiped;
bit is_delayed, predates_copy; /* of a write to replica 1, which echoes no answer from after that copy */
hidden byte started_draw_is_listed, acknowledged_score_is_kept, ended_job_is_complete, ages_follow_scores;
hidden byte believed_age_is_current, redone_worker_keeps_no_age;

#define HAS(bits, at) ((bits) >> (at) & 1)
#define SET(bits, at) bits = bits | 1 << (at)
#define V(n) view[2 * (e - 1) + (n)]
#define TOOK(n) took[2 * (e - 1) + (n)]
#define IS_QUORUM(bits) (HAS(bits, 0) + HAS(bits, 1) + HAS(bits, 2) >= 2)
#define SAVED(n) IS_QUORUM(TOOK(n))
#define HAS_SCORE(i) (STAGE(row[2 * (i) + 1]) == SCORED)
#define FORGET_OLD_AGE(i) has_old_age = has_old_age & ~(1 << (i))
#define OWN_GENERATION HAS(read_in, e)

inline claim(i) {
    d_step { !HAS(asked[e - 1], i) && promised[i] < e && (!asked[e - 1] || HAS(knows, i) == OWN_GENERATION) ->
        promised[i] = e; read_in = read_in | HAS(knows, i) << e;
        /* A row is on a quorum if both have it. */
        TOOK(0) = (V(0) == row[2 * i] -> asked[e - 1] : 0) | (V(0) <= row[2 * i] -> 1 << i : asked[e - 1]);
        TOOK(1) = (V(1) == row[2 * i + 1] -> asked[e - 1] : 0) | (V(1) <= row[2 * i + 1] -> 1 << i : asked[e - 1]);
        V(0) = MAX(V(0), row[2 * i]); V(1) = MAX(V(1), row[2 * i + 1]);
        SET(asked[e - 1], i);
#ifdef BUG_NO_WRITE_BACK
        TOOK(0) = asked[e - 1]; TOOK(1) = asked[e - 1];
#endif
    }
}

#ifdef BUG_NO_FENCE
#define IS_PROMISED(i) true
#else
#define IS_PROMISED(i) (promised[i] <= e)
#endif
#ifdef BUG_ANY_GENERATION
#define FITS(i) true
#else
#define FITS(i) (HAS(knows, i) == OWN_GENERATION)
#endif
#ifdef BUG_FIRST_SCORE_COMPLETES
#define AWAITS_NOTHING (COUNTS(V(0), OWN_GENERATION) || COUNTS(V(1), OWN_GENERATION))
#else
#define AWAITS_NOTHING COMPLETE(V(0), V(1), OWN_GENERATION)
#endif

inline write(i) {
    d_step { IS_PROMISED(i) && FITS(i) ->
        promised[i] = MAX(promised[i], e);
#ifdef AGES
        /* A score brings the new age. If it is only written back, it makes the replica forget the old one. */
        is_delayed = is_delayed && i != 1; /* a link keeps its order */
        if
        :: STAGE(V(1)) == SCORED -> FORGET_OLD_AGE(i)
        :: STAGE(V(1)) != SCORED && !HAS_SCORE(i) -> SET(has_old_age, i)
        :: else
        fi;
#endif
        row[2 * i] = MAX(row[2 * i], V(0)); row[2 * i + 1] = MAX(row[2 * i + 1], V(1));
        SET(TOOK(0), i); SET(TOOK(1), i);
        remembers = remembers | HAS(aged, e) << i;
        if
        :: AWAITS_NOTHING -> SET(over, i); over_in = over_in & ~(1 << i) | HAS(knows, i) << i
        :: else
        fi }
}

#ifdef BUG_LOSS_TAKES_NEW_GENERATION
#define GRANT_OF(n, stage) (V(n) & 7 | (stage == LOST) * 4 * OWN_GENERATION)
#else
#define GRANT_OF(n, stage) (V(n) & 7)
#endif
inline end_as(n, stage) { V(n) = ROW(stage, e, GRANT_OF(n, stage)); TOOK(n) = 0 }

#ifdef BUG_GRANT_SENT_UNSAVED
#define MAY_SEND(n) true
#else
#define MAY_SEND(n) SAVED(n)
#endif
#ifdef BUG_END_OVERTAKES_GRANT
#define IS_OPEN(n) (STAGE(V(n)) == GRANTED)
#else
#define IS_OPEN(n) (STAGE(V(n)) == GRANTED && SAVED(n))
#endif

inline act(n) {
    if
    :: d_step { n < NUMBERS && !V(n) && (n == 0 || V(0)) -> V(n) = ROW(GRANTED, e, 4 * OWN_GENERATION + e); TOOK(n) = 0 }
    :: d_step { STAGE(V(n)) == GRANTED && GRANTER(V(n)) == e && MAY_SEND(n) -> SET(sent, DRAW(V(n), n)) }
    :: d_step { IS_OPEN(n) && HAS(began, DRAW(V(n), n)) -> end_as(n, SCORED) }
    :: d_step { IS_OPEN(n) && !HAS(began, DRAW(V(n), n)) -> SET(denied, DRAW(V(n), n)); end_as(n, DENIED) }
    :: d_step { IS_OPEN(n) -> end_as(n, LOST) }
    :: d_step { STAGE(V(n)) == SCORED && SAVED(n) -> SET(acked, DRAW(V(n), n)) }
    fi
}

proctype leader(byte e) {
end_first:
    if :: claim(0) :: claim(1) :: claim(2) fi;
end_second:
    if :: claim(0) :: claim(1) :: claim(2) fi;
    asked[e - 1] = 0;
end:
    do
    :: write(0) :: write(1) :: write(2)
    :: act(0) :: act(1)
#ifdef AGES
    :: d_step { STAGE(V(1)) == SCORED -> SET(aged, e) }
#if defined(COPIES) && LEADERS == 1
    :: d_step { STAGE(V(1)) != SCORED -> is_delayed = 1 }
#endif
#ifdef BUG_AGES_GO_ALONE
    :: d_step { HAS(aged, e) -> SET(remembers, 0) }
#endif
#endif
    od
}

inline copy(from, to) {
#ifndef BUG_LATE_WRITE_BRINGS_AGES
    predates_copy = predates_copy | (is_delayed && to == 1 && HAS_SCORE(from));
#endif
#ifndef BUG_COPY_KEEPS_AGES
    if :: HAS_SCORE(from) -> FORGET_OLD_AGE(to) :: else fi;
#endif
    row[2 * to] = MAX(row[2 * to], row[2 * from]); row[2 * to + 1] = MAX(row[2 * to + 1], row[2 * from + 1])
}

#define R(i, j, n) MAX(row[2 * (i) + (n)], row[2 * (j) + (n)])
#define SHOWS(i, j, d) (R(i, j, (d) & 1) && DRAW(R(i, j, (d) & 1), (d) & 1) == (d))
#define LISTS(i, j, d) (!HAS(began, d) || (SHOWS(i, j, d) && STAGE(R(i, j, (d) & 1)) != DENIED))
#define KEEPS(i, j, d) (!HAS(acked, d) || (SHOWS(i, j, d) && STAGE(R(i, j, (d) & 1)) == SCORED))
#define EACH_DRAW(is, i, j) (is(i, j, 0) && is(i, j, 1) && is(i, j, 2) && is(i, j, 3) && is(i, j, 4) && is(i, j, 5))
#define ALL_LISTED(i, j) EACH_DRAW(LISTS, i, j)
#define ALL_KEPT(i, j) EACH_DRAW(KEEPS, i, j)
#define SAYS_OVER(i) (HAS(over, i) && HAS(over_in, i) == generation)
#define ENDS_WHOLE(i, j) (!(SAYS_OVER(i) || SAYS_OVER(j)) || COMPLETE(R(i, j, 0), R(i, j, 1), generation))
#define AGED_FAIRLY(i, j) (!(HAS(remembers, i) || HAS(remembers, j)) || STAGE(R(i, j, 1)) == SCORED)
#ifdef BUG_ANY_AGE_IS_BELIEVED
#define BELIEVES_OLD(i, j) HAS(has_old_age, i)
#else
#define BELIEVES_OLD(i, j) (HAS(has_old_age, i) && (HAS_SCORE(i) || !HAS_SCORE(j)))
#endif
#define HAS_NEW_AGE(i, j) (HAS(remembers, i) || HAS(remembers, j))
#define AGED_LATELY(i, j) (STAGE(R(i, j, 1)) != SCORED || HAS_NEW_AGE(i, j) || !(BELIEVES_OLD(i, j) || BELIEVES_OLD(j, i)))
/* A reader takes the age from each void row, whenever that row was written. */
#define IS_AGELESS(r) (STAGE(r) != LOST || HAS(read_in, GRANTER(r)) || IS_VOID(r, 1))
#define AGES_ARE_VOID(i, j) (IS_AGELESS(R(i, j, 0)) && IS_AGELESS(R(i, j, 1)))
#define EACH_SEAL(is) (is(0, 1) && is(0, 2) && is(1, 2))

inline start(d) { d_step { HAS(sent, d) && !HAS(denied, d) -> SET(began, d) } }

init {
    atomic {
        run leader(1);
#if LEADERS > 1
        run leader(2);
#endif
#if LEADERS > 2
        run leader(3)
#endif
    }
end:
    do
    :: start(0) :: start(1) :: start(2) :: start(3) :: start(4) :: start(5)
#ifdef COPIES
    :: d_step { copy(0, 1) }
    :: d_step { copy(2, 0) }
#endif
#ifdef WIPE
    /* This begins an epoch of the map, so no leader counts the old disk's answers with later ones. */
    :: d_step { !is_wiped && !(asked[0] | asked[1] | asked[LEADERS - 1]) ->
        is_wiped = 1; row[2] = 0; row[3] = 0; copy(0, 1); copy(2, 1);
        over = over & 5; remembers = remembers & 5;
#ifdef BUG_PROMISE_STAYS_BEHIND
        promised[1] = 0;
#else
        promised[1] = MAX(promised[0], promised[2]);
#endif
        byte at;
        for (at : 0 .. 2 * LEADERS - 1) { took[at] = (IS_QUORUM(took[at]) -> took[at] : 0) }
        at = 0 }
#endif
#ifdef AGES
    :: d_step { remembers = remembers & 6; FORGET_OLD_AGE(0) }
    :: d_step { is_delayed && !predates_copy -> SET(has_old_age, 1) }
#endif
#ifdef REDO
    :: d_step { !generation -> generation = 1; knows = 3 }
    :: d_step { generation -> knows = 7 }
    :: d_step { !EACH_SEAL(AGES_ARE_VOID) -> assert(redone_worker_keeps_no_age) }
#endif
    :: d_step { !EACH_SEAL(ALL_LISTED) -> assert(started_draw_is_listed) }
    :: d_step { !EACH_SEAL(ALL_KEPT) -> assert(acknowledged_score_is_kept) }
    :: d_step { !EACH_SEAL(ENDS_WHOLE) -> assert(ended_job_is_complete) }
    :: d_step { !EACH_SEAL(AGED_FAIRLY) -> assert(ages_follow_scores) }
    :: d_step { !EACH_SEAL(AGED_LATELY) -> assert(believed_age_is_current) }
    od
}
