/*
 * What leaders decide from the rows and notes that they have read: with BUDGET, VERSIONS or LISTS.
 *
 * A table is a set of facts. Leader e claims two replicas, which copy each other and adopt that table, and then acts.
 * No quorum has the third's other rows from then on, so they go at once here.
 * Each write repeats all that is unsaved, and may reach one replica and no other. With COPIES, replicas pass facts on.
 * A seal reads any two of them, so each property is checked for every pair.
 *
 * Leaders follow each other, since whatever a fenced one can still do could have come before its successor's claim.
 * epochs.pml has the fences, and leaders that overlap.
 */

#define LEADERS 3

#define HAS(bits, at) ((bits) >> (at) & 1)
#define GRANTED(draw) (1 << 3 * (draw))
#define SCORED(draw) (2 << 3 * (draw))
#define UNSCORED(draw) (4 << 3 * (draw)) /* lost or denied */
#define IS_OPEN(facts, draw) (((facts) >> 3 * (draw) & 7) == 1)
#define IS_SAVED(facts) ((view & ~unsaved & (facts)) == (facts))
#define MAY_END(draw) (IS_OPEN(view, draw) && IS_SAVED(GRANTED(draw)))
#define ADD(facts) unsaved = unsaved | (facts) & ~view; view = view | (facts); took = 0
#define EACH_SEAL(is) (is((table[0] | table[1])) && is((table[0] | table[2])) && is((table[1] | table[2])))

short table[3];
byte begun; /* a bit for each draw */
short view, unsaved; /* the rest is the leader's */
byte e, took, tie;
bool is_loaded, is_granter;

#if defined(BUDGET)
/* Draw 0 is running, and spends the whole budget. Draw 1 may be granted until that is known. */
#define RUNS_AT_FIRST
#define READING 64
#define STOP 128 /* the note that has a replica close the job */
#define NOTES (READING | STOP) /* they may go ahead of rows */
hidden byte counted_score_is_paid, budget_stops_no_draw;

#define LOAD skip
#ifdef BUG_SCORE_BEFORE_READING
#define HEARD SCORED(0)
#else
#define HEARD (SCORED(0) | READING)
#endif
#ifdef BUG_STOP_OVERTAKES_ROWS
#define MAY_STOP (!IS_OPEN(view, 0) && !IS_OPEN(view, 1))
#elif defined(BUG_STOP_WHILE_DRAWS_RUN)
#define MAY_STOP (!unsaved)
#else
#define MAY_STOP (!IS_OPEN(view, 0) && !IS_OPEN(view, 1) && !unsaved)
#endif

inline act() {
    if
    :: d_step { MAY_END(0) -> ADD(HEARD) }
    :: d_step { MAY_END(0) -> ADD(UNSCORED(0)) }
    :: d_step { !(view & READING) -> ADD(READING) }
    :: d_step { !(view & (READING | GRANTED(1))) -> ADD(GRANTED(1)); is_granter = true }
    :: d_step { is_granter && MAY_END(1) -> begun = begun | 2 }
    :: d_step { MAY_END(1) -> ADD(UNSCORED(1)) }
    :: d_step { (view & NOTES) == READING && MAY_STOP -> ADD(STOP) }
    fi
}

#define IS_PAID(facts) (!(facts & SCORED(0)) || facts & READING)
#define CUTS_NOTHING(facts) (!(facts & STOP) || !IS_OPEN(facts, 0) && !(HAS(begun, 1) && IS_OPEN(facts, 1)))
inline check() {
    if
    :: d_step { !EACH_SEAL(IS_PAID) -> assert(counted_score_is_paid) }
    :: d_step { !EACH_SEAL(CUTS_NOTHING) -> assert(budget_stops_no_draw) }
    fi
}

#elif defined(VERSIONS)
/*
 * Leader e may grant draw e - 1, to either version of the code that its job is tied to. A worker may deny its
 * draw, or tell of its score or its failure. A leader may also give it up.
 */
byte version[3]; /* by draw: 1 or 2 */
byte has_scored, never_scores; /* a bit for each draw */
hidden byte one_version_counts;

#define SCORES_OF(facts, draw) (facts & SCORED(draw) -> version[draw] : 0)
#define SCORES(facts) (SCORES_OF(facts, 0) | SCORES_OF(facts, 1) | SCORES_OF(facts, 2))
#define OPEN_OF(draw) (IS_OPEN(view, draw) -> version[draw] : 0)
#ifdef BUG_ONLY_SCORES_TIE
#define LOAD tie = SCORES(view)
#else
#define LOAD tie = (SCORES(view) -> SCORES(view) : (OPEN_OF(1) -> OPEN_OF(1) : OPEN_OF(0)))
#endif

inline grant(to) {
    d_step { !is_granter && to <= e && (!tie || tie & to) ->
        version[e - 1] = to; tie = (tie -> tie : to); ADD(GRANTED(e - 1)); is_granter = true }
}

inline finish(draw) {
    if
    :: d_step { MAY_END(draw) && HAS(begun & ~never_scores, draw) -> has_scored = has_scored | 1 << draw; ADD(SCORED(draw)) }
    :: d_step { MAY_END(draw) && !HAS(has_scored, draw) -> never_scores = never_scores | 1 << draw; ADD(UNSCORED(draw)) }
    :: d_step { MAY_END(draw) -> ADD(UNSCORED(draw)) }
    fi
}

inline act() {
    if
    :: grant(1) :: grant(2)
    :: d_step { is_granter && MAY_END(e - 1) -> begun = begun | 1 << (e - 1) }
    :: finish(0) :: finish(1) :: finish(2)
    :: d_step { tie && !SCORES(view) && !(OPEN_OF(0) | OPEN_OF(1) | OPEN_OF(2)) -> tie = 0 }
    fi
}

#define IS_OF_ONE(facts) (SCORES(facts) != 3)
inline check() { d_step { !EACH_SEAL(IS_OF_ONE) -> assert(one_version_counts) } }

#elif defined(LISTS)
/*
 * A list is running draw 0, and a rollout for which its worker has no seat. When the call is lost, that rollout is
 * granted as draw 1, with the call's age, and is lost a turn later. Its worker never hears of it, so a new leader
 * denies it unless it has an age. Ages last and are copied like rows, unless the replicas FORGET them.
 * With CANCEL, the job may be sealed while the list runs.
 */
#define RUNS_AT_FIRST
#define AGE 64
#define DENIED 128 /* draw 1 was, which its loss outranks */
#define LOAD skip
hidden byte unseated_rollout_is_listed;

#ifdef BUG_UNSEATED_GRANTED_LATER
#define LOSS UNSCORED(0)
#elif defined(BUG_UNSEATED_HAS_NO_AGE)
#define LOSS (UNSCORED(0) | GRANTED(1))
#else
#define LOSS (UNSCORED(0) | GRANTED(1) | AGE)
#endif

inline act() {
    if
    :: d_step { MAY_END(0) -> ADD(LOSS); is_granter = true }
    :: d_step { MAY_END(1) && !(view & DENIED) -> ADD((is_granter || view & AGE -> UNSCORED(1) : DENIED)) }
    fi
}

#ifdef CANCEL
#define MUST_LIST(facts) true
#else
#define MUST_LIST(facts) (facts & UNSCORED(0))
#endif
#define IS_LISTED(facts) (!MUST_LIST(facts) || facts & UNSCORED(1) || facts & GRANTED(1) && !(facts & DENIED))
inline check() {
    if
#ifdef FORGET
    :: d_step { table[0] = table[0] & ~AGE }
#endif
    :: d_step { !EACH_SEAL(IS_LISTED) -> assert(unseated_rollout_is_listed) }
    fi
}
#endif

#ifndef NOTES
#define NOTES 0
#define READING 0
#define STOP 0
#endif
#ifdef BUG_READINGS_NOT_COPIED
#define COPIED (view & ~READING)
#else
#define COPIED view
#endif

inline claim(i, j) {
    d_step { e < LEADERS && (e || j == 1) ->
        e++; took = 0; tie = 0; is_granter = false;
        view = (table[i] | table[j]) & ~STOP; unsaved = 0;
        table[0] = table[0] & READING | COPIED; table[1] = table[1] & READING | COPIED; table[2] = table[2] & READING | COPIED;
        LOAD; is_loaded = true }
}

inline write(i) {
    if
    :: d_step { unsaved ->
        table[i] = table[i] | unsaved;
        if :: took & ~(1 << i) -> unsaved = 0; took = 0 :: else -> took = 1 << i fi }
    :: d_step { unsaved & NOTES -> table[i] = table[i] | unsaved & NOTES }
    fi
}

init {
#ifdef RUNS_AT_FIRST
    d_step { table[0] = GRANTED(0); table[1] = GRANTED(0); table[2] = GRANTED(0) }
#endif
    do
    :: claim(0, 1) :: claim(0, 2) :: claim(1, 2)
    :: write(0) :: write(1) :: write(2)
    :: atomic { is_loaded -> if :: act() :: skip fi }
#ifdef COPIES
    :: table[1] = table[1] | table[0]
    :: table[0] = table[0] | table[2]
#endif
    :: check()
    od
}
