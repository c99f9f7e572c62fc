/*
 * When a stopped member of a five-member ledger may start (`node/guard.py`), while the disks of members 0 and 1 go
 * back in time. Raft is cut down as in ledger.pml, to one entry. The members do not change. Run it with check.py.
 *
 * Each variable is a set of members. With MACHINES, members 0 and 1 may each move away once, and return to the
 * folder and the witness that they left.
 */

#ifndef STOPS
#define STOPS 3
#endif

#ifdef MACHINES
#define MAY_STOP (n < 2) /* the others are only cut off */
#else
#define MAY_STOP true
#endif

#define ALL 31
#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) >> (n) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define THOSE(are) (are(0) | are(1) << 1 | are(2) << 2 | are(3) << 3 | are(4) << 4)
#define PUT(set, n, is) set = set & ~BIT(n) | (is) << (n)

byte running = ALL, logged, following = ALL, noted; /* the last two are of witnesses */
byte confirming[2] = ALL; /* those that take the member's start on its first machine for its latest */
byte away, back, left_logged, left_following, left_noted, left_confirming, stops;
bit committed;

hidden byte commits_last, restart_needs_nobody;
#define REQUIRE(name, holds) name = (holds); assert(name)

inline withdraw(set) { following = following & ~(set); noted = noted & following }

inline commit(set) {
    REQUIRE(commits_last, !committed || (logged & (set)) != 0);
    committed = 1; logged = logged | set;
#ifdef BUG_DIRECT_POSTS_PASS
    noted = noted | set & following & ~1 /* member 0 acknowledged it past its own gate */
#else
    noted = noted | set & following
#endif
}

#ifdef BUG_ONE_CONFIRMS
#define ENOUGH 1
#else
#define ENOUGH 2
#endif
#define CONFIRMERS(m) (((m) < 2 && !HAS(away, m) -> confirming[(m) & 1] : ALL) & heard & ~BIT(m))
#ifdef BUG_ANYONE_CONFIRMS
#define IS_CURRENT(m) 1
#else
#define IS_CURRENT(m) (HAS(running, m) || COUNT(CONFIRMERS(m)) >= ENOUGH)
#endif
#ifdef BUG_NO_WITNESS_AMONG_FIVE
#define CARRIES_ON false
#else
#define CARRIES_ON (IS_WITNESSED && COUNT(CONFIRMERS(n) & current) >= ENOUGH)
#endif
#define IS_WITNESSED HAS(following & (logged | ~noted), n)
#define RESUMES (heard == ALL && (!logged || HAS(logged, n) || COUNT(running & ~logged) < 2))
#define QUORUM_HAS_ALL (COUNT(running & (committed -> logged : ALL)) >= 3)
#ifdef BUG_JOIN_UNANNOUNCED
#define JOINS QUORUM_HAS_ALL
#else
#define JOINS (QUORUM_HAS_ALL && COUNT(running & heard) >= 3)
#endif

/* A start that is not on a witness's word is announced. The member learns the running ones' starts anew. */
inline launch() {
    if
    :: n < 2 -> confirming[n] = (HAS(away, n) -> confirming[n] & ~heard : ALL);
#ifndef BUG_OLD_STARTS_KEPT
        PUT(confirming[1 - n], n, HAS(running & ~away, 1 - n))
#endif
    :: else
    fi;
    withdraw(BIT(n)); running = running | BIT(n)
}

hidden byte heard, current;
inline try_to_start(set) {
    heard = set; current = THOSE(IS_CURRENT);
    if
    :: CARRIES_ON -> running = running | BIT(n)
    :: !CARRIES_ON && RESUMES ->
#ifndef BUG_RESUME_SPARES_STARTS
        confirming[0] = 0; confirming[1] = 0; /* it cannot withdraw a witness on a machine that was left */
#endif
        launch(); withdraw(ALL)
    :: else ->
        REQUIRE(restart_needs_nobody, !IS_WITNESSED || COUNT(CONFIRMERS(n) & running) < 2)
    fi
}

#define IS_STOPPED (!HAS(running, n))
#define WITH(set) \
    :: d_step { HAS(set, n) && (set & ~running) == 0 -> commit(set) } \
    :: d_step { HAS(set, n) && IS_STOPPED -> try_to_start(set) } \
    :: d_step { HAS(set, n) && IS_STOPPED -> heard = set; if :: JOINS -> launch() :: else fi; skip }

proctype member(byte n) {
end:
    do
    WITH(7) WITH(11) WITH(13) WITH(14) WITH(19) WITH(21) WITH(22) WITH(25) WITH(26) WITH(28)
    WITH(15) WITH(23) WITH(27) WITH(29) WITH(30) WITH(31)

    /* Its witness begins once a quorum has everything. */
    :: d_step { HAS(running & ~following, n) && QUORUM_HAS_ALL ->
        following = following | BIT(n); PUT(noted, n, HAS(logged, n)) }

    :: d_step { n < 2 && HAS(running & ~away, n) -> confirming[n] = ALL } /* the others poll it */

    /* It stops, reboots, gets an old disk, moves to another machine, or returns. */
    :: d_step { MAY_STOP && !IS_STOPPED && stops < STOPS -> stops++; running = running & ~BIT(n) }
    :: d_step { IS_STOPPED -> withdraw(BIT(n)) }
    :: d_step { n < 2 && IS_STOPPED -> logged = logged & ~BIT(n) }
#ifdef MACHINES
    :: d_step { n < 2 && IS_STOPPED && !HAS(away | back, n) ->
        PUT(left_logged, n, HAS(logged, n)); PUT(left_following, n, HAS(following, n));
        PUT(left_noted, n, HAS(noted, n)); PUT(left_confirming, n, HAS(confirming[1 - n], n));
        withdraw(BIT(n)); PUT(confirming[1 - n], n, 0); PUT(away, n, 1) }
    :: d_step { IS_STOPPED && HAS(away, n) ->
        PUT(logged, n, HAS(left_logged, n)); PUT(following, n, HAS(left_following, n));
        PUT(noted, n, HAS(left_noted, n)); PUT(confirming[1 - n], n, HAS(left_confirming, n));
        PUT(left_logged, n, 0); PUT(left_following, n, 0); PUT(left_noted, n, 0); PUT(left_confirming, n, 0);
        PUT(away, n, 0); PUT(back, n, 1) }
#endif
    od
}

init {
    atomic { run member(0); run member(1); run member(2); run member(3); run member(4) }
}
