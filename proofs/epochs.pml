/*
 * One rollout's rows in a table of draws: two draw numbers, three replicas, and leaders that may overlap.
 *
 * Leader e has epoch e. It claims the job from two replicas that hold the same table, has two adopt that table,
 * and then grants and ends draws. A write carries its whole view, as the code repeats a job's unsaved rows.
 * A seal may come at any time and reads any two replicas, so each property is checked for every pair, in every state.
 * A seal that is lifted leaves only copies behind.
 *
 * COPIES lets replicas pass tables on whatever they have promised, as anti-entropy does. With PAGES each draw is
 * a block that is copied by itself, and with LATE one copy may arrive at any later time. READ adds a reader.
 * WIPE empties a disk, which recovers from the other two. REDO voids every draw so far, and may lift a seal.
 * AGES gives draw 0 an old age before draw 1's score and a new one with it, and lets a replica restart, which
 * forgets both. The write with the old age may reach replica 1 late, after a copy of that score.
 * UPGRADING is the time before every node can adopt. A saved end may then change.
 * `sessions.pml` shows that a denied draw never starts.
 */

#ifndef LEADERS
#define LEADERS 2
#endif
#ifndef NUMBERS
#define NUMBERS 2
#endif
#if defined(UPGRADING) || defined(BUG_ANY_ROW_MERGES) || defined(BUG_EPOCH_BEFORE_STAGE)
#define NOBODY_ADOPTS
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
#define EPOCH(r) ((r) >> 6)
#else
#define ROW(s, e, g) ((s) * 32 + (e) * 8 + (g))
#define STAGE(r) ((r) >> 5)
#define EPOCH(r) ((r) >> 3 & 3)
#endif
#define GRANTER(r) ((r) & 3)
#define GENERATION(r) ((r) >> 2 & 1)
#define DRAW(r, n) (2 * (GRANTER(r) - 1) + (n))
#define IS_VOID(r, g) ((r) && GENERATION(r) < (g))
#define IS_PASSED(r, g) (STAGE(r) == DENIED || STAGE(r) == LOST || IS_VOID(r, g))
#define COUNTS(r, g) (STAGE(r) == SCORED && !IS_VOID(r, g))
#define COMPLETE(a, b, g) (COUNTS(a, g) || (IS_PASSED(a, g) && COUNTS(b, g)))

/* 0 to 2 are the replicas, and 3 is a copy on its way. */
byte row[8], promised[4], adopted[4];
byte adopting[3], replaced[3]; /* the epoch whose table it is taking, and a bit for each block that it has of it */
byte knows, over, over_in, remembers; /* a bit for each replica: the redo, `is_over` and its generation, the age */
byte has_old_age, is_unsure; /* a bit for each replica */
byte view[2 * LEADERS], took[2 * LEADERS], asked[LEADERS]; /* `took` and `asked` have a bit for each replica */
byte read_in, aged; /* a bit for each leader */
byte sent, began, denied, acked; /* a bit for each draw */
byte fixed[2], acted, base[2]; /* the ends that were saved or shown; the last leader to act, and what it read */
byte reader, read_row, read_adopted; /* of a reader's first answer */
bit generation, is_lifted, is_wiped;
bit is_delayed, predates_copy; /* of a write to replica 1, which echoes no answer from after that copy */
hidden byte started_draw_is_listed, acknowledged_score_is_kept, ended_job_is_complete, ages_follow_scores;
hidden byte believed_age_is_current, redone_worker_keeps_no_age, leader_knows_the_generation;
hidden byte saved_end_never_changes, no_older_end_appears;

#define HAS(bits, at) ((bits) >> (at) & 1)
#define SET(bits, at) bits = bits | 1 << (at)
#define CLEAR(bits, at) bits = bits & ~(1 << (at))
#define V(n) view[2 * (e - 1) + (n)]
#define TOOK(n) took[2 * (e - 1) + (n)]
#define IS_QUORUM(bits) (HAS(bits, 0) + HAS(bits, 1) + HAS(bits, 2) >= 2)
#define SAVED(n) IS_QUORUM(TOOK(n))
#define HAS_SCORE(i) (STAGE(row[2 * (i) + 1]) == SCORED)
#define OWN_GENERATION HAS(read_in, e)
#define HOLDS_VIEW(i) (V(0) == row[2 * (i)] && V(1) == row[2 * (i) + 1])

#ifdef BUG_LIFT_IS_A_GENERATION
#define GENERATION_AT(i) (HAS(knows, i) | is_lifted)
#else
#define GENERATION_AT(i) HAS(knows, i)
#endif
#ifdef BUG_ONE_ANSWER_IS_ENOUGH
#define AGREES(i) true
#else
#define AGREES(i) HOLDS_VIEW(i)
#endif

/* A claim whose answers differ has fenced all the same. Its replicas copy, and it comes again as the next leader. */
inline claim(i) {
    d_step { !HAS(asked[e - 1], i) && promised[i] < e ->
        promised[i] = e;
        if
        :: !asked[e - 1] ->
            V(0) = row[2 * i]; V(1) = row[2 * i + 1]; read_in = read_in | GENERATION_AT(i) << e;
            SET(asked[e - 1], i)
        :: asked[e - 1] && AGREES(i) && GENERATION_AT(i) == OWN_GENERATION -> SET(asked[e - 1], i)
        :: else -> asked[e - 1] = 0; V(0) = 0; V(1) = 0; CLEAR(read_in, e)
        fi }
}

/* That the job is over was its last leader's word. */
inline forget_word(i) {
#ifndef BUG_OVER_OUTLASTS_ITS_LEADER
    CLEAR(over, i); CLEAR(over_in, i);
#endif
    skip
}

inline raise(i, epoch) {
    adopted[i] = epoch; adopting[i] = 0; replaced[i] = 0; forget_word(i);
#ifdef READ
    is_unsure = is_unsure & ~(1 << i) | (promised[i] > epoch) << i
#endif
}

#ifdef BUG_ADOPTS_ANY_TABLE
#define MAY_ADOPT(i) true
#else
#define MAY_ADOPT(i) HOLDS_VIEW(i)
#endif
inline adopt(i) {
    d_step { promised[i] <= e && !HAS(asked[e - 1], i) && MAY_ADOPT(i) -> promised[i] = e; raise(i, e); SET(asked[e - 1], i) }
}

#if defined(BUG_NO_FENCE)
#define IS_PROMISED(i) (adopted[i] == e)
#elif defined(NOBODY_ADOPTS) || defined(BUG_WRITE_NEEDS_NO_ADOPTION)
#define IS_PROMISED(i) (promised[i] <= e)
#else
#define IS_PROMISED(i) (promised[i] == e && adopted[i] == e)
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

inline fix(n, is_sure, end) {
#ifndef UPGRADING
    if :: is_sure && STAGE(end) > GRANTED && !fixed[n] -> fixed[n] = end :: else fi;
#endif
    skip
}

inline write(i) {
    d_step { IS_PROMISED(i) && FITS(i) ->
        promised[i] = MAX(promised[i], e);
#ifdef AGES
        /* A score brings the new age. */
        is_delayed = is_delayed && i != 1; /* a link keeps its order */
        if
        :: STAGE(V(1)) == SCORED -> CLEAR(has_old_age, i)
        :: STAGE(V(1)) != SCORED && !HAS_SCORE(i) -> SET(has_old_age, i)
        :: else
        fi;
#endif
        row[2 * i] = MAX(row[2 * i], V(0)); row[2 * i + 1] = MAX(row[2 * i + 1], V(1));
        SET(TOOK(0), i); SET(TOOK(1), i);
        if :: SAVED(0) -> TOOK(0) = 7 :: else fi;
        if :: SAVED(1) -> TOOK(1) = 7 :: else fi;
        remembers = remembers | HAS(aged, e) << i;
        if
        :: AWAITS_NOTHING -> SET(over, i); over_in = over_in & ~(1 << i) | HAS(knows, i) << i
        :: else
        fi;
        fix(0, SAVED(0), V(0)); fix(1, SAVED(1), V(1)) }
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

#if defined(NOBODY_ADOPTS)
#define IS_ADOPTED true
#elif defined(BUG_ONE_ADOPTER_IS_ENOUGH)
#define IS_ADOPTED asked[e - 1]
#else
#define IS_ADOPTED IS_QUORUM(asked[e - 1])
#endif

proctype leader(byte e) {
end_first:
    if :: claim(0) :: claim(1) :: claim(2) fi;
end_second:
    if :: claim(0) :: claim(1) :: claim(2) fi;
end_differing:
    d_step { asked[e - 1] -> asked[e - 1] = 0 }
end_adopting:
    do
#ifndef NOBODY_ADOPTS
    :: adopt(0) :: adopt(1) :: adopt(2)
#endif
    :: d_step { IS_ADOPTED ->
        if :: OWN_GENERATION > generation -> assert(leader_knows_the_generation) :: else fi;
        asked[e - 1] = 0; TOOK(0) = 7; TOOK(1) = 7; fix(0, true, V(0)); fix(1, true, V(1));
#ifndef UPGRADING
        if :: e > acted -> acted = e; base[0] = V(0); base[1] = V(1) :: else fi
#endif
        };
        break
    od;
end:
    do
    :: write(0) :: write(1) :: write(2)
    :: act(0) :: act(1)
#ifdef AGES
    :: d_step { STAGE(V(1)) == SCORED -> SET(aged, e) }
#if defined(COPIES) && LEADERS == 1
    :: d_step { STAGE(V(1)) != SCORED && adopted[1] -> is_delayed = 1 }
#endif
#ifdef BUG_AGES_GO_ALONE
    :: d_step { HAS(aged, e) -> SET(remembers, 0) }
#endif
#endif
    od
}

inline change(i, n, to_row) {
    row[2 * i + n] = to_row;
#ifdef READ
    is_unsure = is_unsure | (promised[i] > adopted[i] && adopted[i]) << i
#endif
}

inline merge(from, to, n) {
    if
    :: row[2 * from + n] > row[2 * to + n] ->
#ifndef BUG_COPY_KEEPS_AGES
        if :: n == 1 && HAS_SCORE(from) -> CLEAR(has_old_age, to) :: else fi;
#endif
        change(to, n, row[2 * from + n])
    :: else
    fi
}

/* An earlier table is ignored, one of the same epoch is merged, and a later one replaces its own, block by block. */
inline take(from, to, n) {
    if
    :: adopted[from] > adopted[to] && adopted[from] >= adopting[to] && !(adopted[from] == adopting[to] && HAS(replaced[to], n)) ->
        replaced[to] = (adopted[from] == adopting[to] -> replaced[to] : 0) | 1 << n; adopting[to] = adopted[from];
        if
        :: row[2 * to + n] != row[2 * from + n] ->
            change(to, n, row[2 * from + n]); forget_word(to);
#ifndef BUG_ADOPTER_KEEPS_AGES
            CLEAR(remembers, to); CLEAR(has_old_age, to)
#endif
        :: else
        fi
#if defined(BUG_EARLIER_TABLE_MERGES)
    :: adopted[from] < adopted[to] -> merge(from, to, n)
#endif
    :: adopted[from] == adopted[to] && !HAS(replaced[to], n) -> merge(from, to, n)
    :: adopted[from] == adopting[to] && HAS(replaced[to], n) -> merge(from, to, n)
    :: else
    fi
}

#ifdef BUG_ADOPTS_AT_THE_FIRST_PAGE
#define HAS_ALL(i) replaced[i]
#else
#define HAS_ALL(i) (replaced[i] == 3)
#endif
inline copy_blocks(from, to, blocks) {
#ifndef BUG_LATE_WRITE_BRINGS_AGES
    predates_copy = predates_copy | (is_delayed && to == 1 && HAS_SCORE(from));
#endif
#ifndef BUG_PROMISE_STAYS_BEHIND
    promised[to] = MAX(promised[to], promised[from]);
#endif
    if :: HAS(blocks, 0) -> take(from, to, 0) :: else fi;
    if :: HAS(blocks, 1) -> take(from, to, 1) :: else fi;
    if :: HAS_ALL(to) -> promised[to] = MAX(promised[to], adopting[to]); raise(to, adopting[to]) :: else fi
}

inline copy(from, to) {
    if
#ifdef PAGES
    :: d_step { copy_blocks(from, to, 1) }
    :: d_step { copy_blocks(from, to, 2) }
#else
    :: d_step { copy_blocks(from, to, 3) }
#endif
    fi
}

/* A seal takes the later table, or merges two of one epoch. */
#define IS_READ(i, j) (adopted[i] >= adopted[j])
#define R(i, j, n) MAX(IS_READ(i, j) * row[2 * (i) + (n)], IS_READ(j, i) * row[2 * (j) + (n)])
#define EITHER(bits, i, j) ((HAS(bits, i) && IS_READ(i, j)) || (HAS(bits, j) && IS_READ(j, i)))
#define SHOWS(i, j, d) (R(i, j, (d) & 1) && DRAW(R(i, j, (d) & 1), (d) & 1) == (d))
#define LISTS(i, j, d) (!HAS(began, d) || (SHOWS(i, j, d) && STAGE(R(i, j, (d) & 1)) != DENIED))
#define KEEPS(i, j, d) (!HAS(acked, d) || (SHOWS(i, j, d) && STAGE(R(i, j, (d) & 1)) == SCORED))
#define EACH_DRAW(is, i, j) (is(i, j, 0) && is(i, j, 1) && is(i, j, 2) && is(i, j, 3) && is(i, j, 4) && is(i, j, 5))
#define ALL_LISTED(i, j) EACH_DRAW(LISTS, i, j)
#define ALL_KEPT(i, j) EACH_DRAW(KEEPS, i, j)
#define STANDS(i, j, n) (!fixed[n] || R(i, j, n) == fixed[n])
#define ALL_STAND(i, j) (STANDS(i, j, 0) && STANDS(i, j, 1))
#define WAS_READ(i, j, n) (STAGE(R(i, j, n)) <= GRANTED || EPOCH(R(i, j, n)) >= acted || R(i, j, n) == base[n])
#define NONE_OLDER(i, j) (WAS_READ(i, j, 0) && WAS_READ(i, j, 1))
#define SAYS_OVER(i, j) (HAS(over, i) && HAS(over_in, i) == generation && IS_READ(i, j))
#define ENDS_WHOLE(i, j) (!(SAYS_OVER(i, j) || SAYS_OVER(j, i)) || COMPLETE(R(i, j, 0), R(i, j, 1), generation))
#define AGED_FAIRLY(i, j) (!EITHER(remembers, i, j) || STAGE(R(i, j, 1)) == SCORED)
#ifdef BUG_ANY_AGE_IS_BELIEVED
#define BELIEVES_OLD(i, j) HAS(has_old_age, i)
#else
#define BELIEVES_OLD(i, j) (HAS(has_old_age, i) && IS_READ(i, j) && (HAS_SCORE(i) || !HAS_SCORE(j)))
#endif
#define AGED_LATELY(i, j) (STAGE(R(i, j, 1)) != SCORED || EITHER(remembers, i, j) || !(BELIEVES_OLD(i, j) || BELIEVES_OLD(j, i)))
/* A reader takes the age from each void row, whenever that row was written. */
#define IS_AGELESS(r) (STAGE(r) != LOST || HAS(read_in, GRANTER(r)) || IS_VOID(r, 1))
#define AGES_ARE_VOID(i, j) (IS_AGELESS(R(i, j, 0)) && IS_AGELESS(R(i, j, 1)))
#define EACH_SEAL(is) (is(0, 1) && is(0, 2) && is(1, 2))

#ifdef BUG_UNSURE_REPLICA_ANSWERS
#define IS_SURE(i) true
#else
#define IS_SURE(i) !HAS(is_unsure, i)
#endif
#ifdef BUG_READ_MIXES_EPOCHS
#define CONFIRMS(i) (row[2 * (i)] == read_row)
#else
#define CONFIRMS(i) (row[2 * (i)] == read_row && adopted[i] == read_adopted)
#endif
inline answer(i) {
    if
    :: d_step { IS_SURE(i) && !reader && !fixed[0] && STAGE(row[2 * i]) > GRANTED ->
        SET(reader, i); read_row = row[2 * i]; read_adopted = adopted[i] }
    :: d_step { IS_SURE(i) && reader && !HAS(reader, i) && CONFIRMS(i) ->
        if :: fixed[0] && fixed[0] != read_row -> assert(saved_end_never_changes) :: else fi;
        fixed[0] = read_row; reader = 0; read_row = 0; read_adopted = 0 }
    fi
}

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
    :: copy(0, 1) :: copy(2, 0)
#endif
#ifdef PAGES
    :: copy(1, 0)
    /* It gives up a donor that has gone silent, or it restarts. */
    :: d_step { adopting[0] = 0; replaced[0] = 0 }
#endif
#ifdef LATE
    :: d_step { !promised[3] -> row[6] = row[0]; row[7] = row[1]; promised[3] = promised[0]; adopted[3] = adopted[0] }
    :: copy(3, 1)
#endif
#ifdef READ
    :: answer(0) :: answer(1) :: answer(2)
#endif
#ifdef WIPE
    /* This begins an epoch of the map, so no leader counts the old disk's answers with later ones. */
    :: d_step { !is_wiped && !(asked[0] | asked[1] | asked[LEADERS - 1] | reader) ->
        is_wiped = 1; row[2] = 0; row[3] = 0; promised[1] = 0; raise(1, 0); CLEAR(over, 1); CLEAR(remembers, 1);
        copy_blocks(0, 1, 3); copy_blocks(2, 1, 3);
        byte at;
        for (at : 0 .. 2 * LEADERS - 1) { took[at] = (IS_QUORUM(took[at]) -> took[at] : 0) }
        at = 0 }
#endif
#ifdef AGES
    :: d_step { CLEAR(remembers, 0); CLEAR(has_old_age, 0) }
    :: d_step { is_delayed && !predates_copy -> SET(has_old_age, 1) }
#endif
#ifdef REDO
    :: d_step { !generation -> generation = 1; knows = 3 }
    :: d_step { generation -> knows = 7 }
    :: d_step { !generation && !acted -> is_lifted = 1 }
    :: d_step { !EACH_SEAL(AGES_ARE_VOID) -> assert(redone_worker_keeps_no_age) }
#endif
    :: d_step { !EACH_SEAL(ALL_LISTED) -> assert(started_draw_is_listed) }
    :: d_step { !EACH_SEAL(ALL_KEPT) -> assert(acknowledged_score_is_kept) }
    :: d_step { !EACH_SEAL(ALL_STAND) -> assert(saved_end_never_changes) }
    :: d_step { !EACH_SEAL(NONE_OLDER) -> assert(no_older_end_appears) }
    :: d_step { !EACH_SEAL(ENDS_WHOLE) -> assert(ended_job_is_complete) }
    :: d_step { !EACH_SEAL(AGED_FAIRLY) -> assert(ages_follow_scores) }
    :: d_step { !EACH_SEAL(AGED_LATELY) -> assert(believed_age_is_current) }
    od
}
