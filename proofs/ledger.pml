/*
 * When a stopped member of a three-member ledger may start (`node/guard.py`), while one disk goes back in time.
 * README.md says what is checked and what is left out. Each BUG_ switch plants one mistake.
 *
 * Raft is cut down to this: a running member commits an entry if those that it takes for a quorum run, and have no
 * longer log. The committed entries are one history, so a log is a length. Member 2 is the one that may be fenced.
 */

#ifndef BAD     /* the member whose disk may be an old copy */
#define BAD 0
#endif
#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef STOPS
#define STOPS 2
#endif

#define NEVER 15
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define THOSE(are) (are(0) | are(1) << 1 | are(2) << 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MOST(set, field) MAX(HAS(set, 0) * disk[0].field, MAX(HAS(set, 1) * disk[1].field, HAS(set, 2) * disk[2].field))

typedef Disk {
    unsigned log : 4;
    unsigned applied : 4; /* etcd goes by the members as of this entry */
    unsigned roster : 4   /* and its supervisor by those as of this one */
}

typedef Witness {
    unsigned log : 4 = NEVER;
    unsigned start : 3 = 1 /* the last start of BAD that it has heard of, or 0 */
}

Disk disk[3], copy;
Witness witness[3], left_behind; /* on the machine that BAD has moved from */
byte running = 7, secluded, committed, stops, starts = 1;
bit has_copy;

/* The entries that remove member 2, add it again as a learner, and make it a voter. */
byte removed_at = NEVER, added_at = NEVER, promoted_at = NEVER;

hidden byte commits_last, restart_needs_nobody, empty_member_starts, newest, voters, behind, verdict;
#define REQUIRE(name, holds) name = (holds); assert(name)

/* ---- etcd ---- */

#define VOTERS(at) ((at) < removed_at || (at) >= promoted_at -> 7 : 3)
/* Once it is added again, member 2 has an id that the first members do not include. */
#define REACHED(at) ((at) < removed_at && added_at != NEVER -> 3 : VOTERS(at))
#define LEADS(n, set) (HAS(set, n) && ((set) & ~running) == 0 && HAS(REACHED(disk[n].applied), n) \
    && COUNT((set) & REACHED(disk[n].applied)) >= 2 && disk[n].log == MOST(set, log) \
    && !(HAS(set, 2) && added_at == NEVER && MOST(set, applied) >= removed_at) && !SHUTS_OUT(set))

/* A secluded member hears only the other one of members 0 and 1, until it holds a new entry. */
#ifdef BUG_SECLUDED_HEARS_THE_FENCED
#define SHUTS_OUT(set) false
#else
#define SHUTS_OUT(set) (HAS(set, 2) && ((set) & secluded) != 0)
#endif

inline append(m, set) {
    if
    :: HAS(set, m) ->
#ifdef BUG_WITNESS_LAGS
        witness[m].log = disk[m].log;
#else
        witness[m].log = committed;
#endif
        disk[m].log = committed; disk[m].applied = committed - 1; secluded = secluded & ~(1 << m)
    :: else
    fi
}

inline commit(n, set) {
    REQUIRE(commits_last, disk[n].log == committed);
    if
    :: committed < ENTRIES -> committed++; append(0, set); append(1, set); append(2, set); disk[n].applied = committed
    :: else
    fi
}

#define MAY_CHANGE(n, after) (LEADS(n, 3) && committed < ENTRIES && disk[n].applied >= (after))
#ifdef BUG_PROMOTED_UNANNOUNCED
#define ALL_KNOW_OF_LEARNER true
#else
#define ALL_KNOW_OF_LEARNER (disk[0].roster >= added_at && disk[1].roster >= added_at)
#endif

/* ---- The guard ---- */

#define IS_LEARNER(at) ((at) >= added_at && (at) < promoted_at)
#ifdef BUG_ANY_LOG_KNOWS_THE_FENCE
#define PREDATES_FENCE(n, at) false
#elif defined(BUG_LONGEST_LOG_KNOWS_THE_FENCE)
#define PREDATES_FENCE(n, at) ((at) >= removed_at && (at) < added_at && disk[n].log <= removed_at && IS_BEHIND(n))
#else
#define PREDATES_FENCE(n, at) ((at) >= removed_at && (at) < added_at && disk[n].log <= removed_at)
#endif
#define IS_BEHIND(m) (disk[m].log < MOST(voters, log))
#define CONFIRMS(m) ((m) != BAD && witness[m].start == witness[BAD].start)

/* A start that is not on a witness's word is announced to those that were heard. */
inline tell(m, n, heard, is_unproven) {
    if
    :: HAS(heard, m) ->
        witness[m].start = (n == BAD -> starts : witness[m].start);
#ifndef BUG_RESUME_SPARES_WITNESSES
        witness[m].log = (is_unproven -> NEVER : witness[m].log)
#endif
    :: else
    fi
}

inline launch(n, heard, is_unproven) {
    starts = starts + (n == BAD);
    tell(0, n, heard, is_unproven); tell(1, n, heard, is_unproven); tell(2, n, heard, is_unproven);
    witness[n].log = NEVER;
    witness[n].start = (HAS(heard & running, BAD) -> witness[BAD].start : witness[n].start);
    running = running | 1 << n
}

#ifdef BUG_BOOT_ID_VOUCHES
#define IS_WITNESSED(n) (witness[n].log != NEVER)
#else
#define IS_WITNESSED(n) (witness[n].log <= disk[n].log)
#endif
#ifdef BUG_WITNESS_NEEDS_NO_PEER
#define IS_CONFIRMED(n, heard) true
#else
#define IS_CONFIRMED(n, heard) (n != BAD || (THOSE(CONFIRMS) & (heard) & VOTERS(newest)) != 0)
#endif

#define WAIT 0
#define CARRY_ON 1
#define RESUME 2
#define CATCH_UP 3

#define MAY_CATCH_UP(n, heard) (n < 2 && PREDATES_FENCE(n, newest) && (heard) == 3 && disk[n == 0].log > removed_at)

inline decide(n, heard) {
    newest = MOST(heard, roster);
#ifdef BUG_LEARNER_NOT_AWAITED
    voters = VOTERS(newest);
#elif defined(BUG_FENCED_STILL_AWAITED)
    voters = 7;
#else
    voters = (IS_LEARNER(newest) -> 7 : VOTERS(newest));
#endif
    voters = (n < 2 && PREDATES_FENCE(n, newest) -> 7 : voters);
    behind = THOSE(IS_BEHIND);
    if
    :: HAS(VOTERS(newest), n) && IS_WITNESSED(n) && IS_CONFIRMED(n, heard) -> verdict = CARRY_ON
    :: else ->
        verdict = (HAS(voters, n) && (voters & ~(heard)) == 0 && (!HAS(behind, n) || (behind & running & voters) == 0)
            -> RESUME : (MAY_CATCH_UP(n, heard) -> CATCH_UP : WAIT))
    fi
}

/* An etcd with no log starts only if it lists its peer's members. It tries the roster's, and then the fenced one too. */
#ifdef BUG_EMPTY_LISTS_ONLY_THE_ROSTER
#define IS_TRIED(members, peer) ((members) == VOTERS(newest))
#else
#define IS_TRIED(members, peer) ((members) == VOTERS(newest) || ((members) == 7 && disk[peer].log <= removed_at))
#endif

inline try_to_start(n, heard) {
    decide(n, heard);
    disk[n].roster = newest;
    if
    :: verdict == CARRY_ON -> running = running | 1 << n
    :: verdict == RESUME -> launch(n, heard, true)
    :: verdict == CATCH_UP -> launch(n, heard, true); secluded = secluded | 1 << n
    :: else
    fi
}

#define IS_STOPPED(n) (!HAS(running, n))
#define OTHERS(n) (7 & ~(1 << n))
#define WITH(set) \
    :: d_step { LEADS(n, set) -> commit(n, set) } \
    :: d_step { IS_STOPPED(n) && HAS(set, n) -> try_to_start(n, set) }

inline restore() { disk[n].log = copy.log; disk[n].applied = copy.applied; disk[n].roster = copy.roster }
inline forget() { witness[n].log = NEVER; witness[n].start = 0 }

proctype member(byte n) {
end:
    do
    WITH(3) WITH(5) WITH(6) WITH(7)
    :: d_step { IS_STOPPED(n) -> try_to_start(n, (1 << n)) }
    :: d_step { !IS_STOPPED(n) && disk[n].roster < disk[n].applied -> disk[n].roster = disk[n].applied }
    :: d_step { !IS_STOPPED(n) && disk[n].applied < disk[n].log -> disk[n].applied = disk[n].log }

    /* It joins: the other two have just committed without it. */
    :: d_step { running == OTHERS(n) && VOTERS(committed) == 7 && disk[(n + 1) % 3].log == committed &&
            disk[(n + 2) % 3].log == committed -> launch(n, 7, false) }

    /* Member 2 is fenced, whether it has stopped or is only cut off. It comes back empty, as a learner. */
    :: d_step { removed_at == NEVER && MAY_CHANGE(n, 0) -> commit(n, 3); removed_at = committed }
    :: d_step { added_at == NEVER && IS_STOPPED(2) && MAY_CHANGE(n, removed_at) ->
        commit(n, 3); added_at = committed; launch(2, 7, false);
        disk[2].log = committed; disk[2].applied = committed; disk[2].roster = committed }
    :: d_step { promoted_at == NEVER && MAY_CHANGE(n, added_at) && ALL_KNOW_OF_LEARNER ->
        commit(n, 3); promoted_at = committed }

    /* It stops, reboots, moves to another machine, or gets back an old disk, or the machine that it left. */
    :: d_step { !IS_STOPPED(n) && stops < STOPS -> stops++; running = running & ~(1 << n); secluded = secluded & running }
    :: d_step { IS_STOPPED(n) -> forget() }
    :: d_step { n == BAD && !has_copy ->
        has_copy = 1; copy.log = disk[n].log; copy.applied = disk[n].applied; copy.roster = disk[n].roster }
    :: d_step { n == BAD && IS_STOPPED(n) && has_copy -> restore() }
#ifdef MACHINES
    :: d_step { n == BAD && IS_STOPPED(n) && left_behind.log == NEVER ->
        left_behind.log = witness[n].log; left_behind.start = witness[n].start; forget() }
    :: d_step { n == BAD && IS_STOPPED(n) && left_behind.log != NEVER ->
        witness[n].log = left_behind.log; witness[n].start = left_behind.start; left_behind.log = NEVER }
#endif

    /* With either log past the fence, one that reboots starts without member 2. */
    :: d_step { n < 2 && IS_STOPPED(n) && added_at == NEVER && MOST(3, log) > removed_at && MOST(3, roster) >= removed_at ->
        decide(n, 3); REQUIRE(restart_needs_nobody, verdict != WAIT) }

    /* Were the other of members 0 and 1 to lose its disk now, it could start beside this one. */
    :: d_step { n < 2 && !IS_STOPPED(n) && added_at == NEVER && disk[n].roster >= disk[n].applied ->
        newest = MOST(7, roster); REQUIRE(empty_member_starts, IS_TRIED(VOTERS(disk[n].applied), n)) }
    od
}

init {
    atomic { witness[0].log = 0; witness[1].log = 0; witness[2].log = 0; run member(0); run member(1); run member(2) }
}
