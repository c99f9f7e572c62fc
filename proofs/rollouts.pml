/*
 * One shard that gets both single rollouts and a whole report, while it or a worker is redone.
 *
 * Its three cells are the bits of a mask: the whole report, the bad worker's rollout, and a sound worker's. Each has
 * one row, of generation 0. That a step has one decision is taken from partition.pml, and rivals.pml has the choice
 * within a cell.
 *
 * With COSTLY, the rollouts cover the shard less well than the whole report. An outdated one then stays beside them, and
 * the close leaves it out unless the job needs it. That depends on the other shards, so here it is a free choice.
 */

#define SLOTS 3
#ifndef REDOS
#define REDOS 1
#endif

#define WHOLE 1
#define BAD 2
#define SOUND 4
#define EVERY 7
#ifdef BAD_WHOLE
#define THEIRS (WHOLE | BAD)
#else
#define THEIRS BAD
#endif

#define BIT(n) (1 << (n))
#define IS_QUORUM(set) ((set) == 3 || (set) > 4)
#define COUNTED(set) ((set) & WHOLE -> WHOLE : (set))

byte held[SLOTS], floors[SLOTS], step[SLOTS]; /* `floors` has the cells in which generation 0 is void */
byte aside;                                   /* the replicas whose whole report has given way */
byte named;                                   /* the replicas that know of a redo of the whole shard */
byte grown, sealed;                           /* sets of replicas. One that has grown has cells for rollouts */
byte votes[3], saved;
byte steps, voided[REDOS + 1];
byte promised, offered; /* at the latest step */
byte condemned;         /* the bad worker's rows that were saved before its redo, and its whole report of those */
byte outdated_at;       /* the first step that redid the bad worker */
byte named_at;          /* the first step that redid the whole shard */
bool is_over;
hidden byte saved_rollout_counts, void_never_counts, redone_worker_never_counts, redo_spares_others, outdated_comes_last;
hidden byte needed_report_counts, was_kept;

#define IS_OUTDATED(at) ((THEIRS & WHOLE) && outdated_at && outdated_at <= (at))

/* A redone worker's whole report would hide the shard's rollouts, once they are all in. */
#define HAS_RERUN(rows, at) (IS_OUTDATED(at) && ((rows) & SOUND) && ((rows) & BAD))
#ifdef COSTLY
#define IS_KEPT(rows, at) (HAS_RERUN(rows, at) && ((rows) & WHOLE))
#else
#define IS_KEPT(rows, at) false
#endif

inline drop_beaten(rows, at) {
#if defined(BUG_COSTLY_RERUN_WINS_AT_ONCE) || !defined(BUG_OUTDATED_WHOLE_WINS) && !defined(COSTLY)
    rows = (HAS_RERUN(rows, at) -> rows & ~WHOLE : rows);
#endif
    skip
}

inline set_aside(n) {
#ifndef BUG_BEATEN_WHOLE_FORGOTTEN
    aside = aside | (held[n] & WHOLE -> BIT(n) : 0);
#endif
    drop_beaten(held[n], step[n]);
    aside = aside & ~(held[n] & WHOLE -> BIT(n) : 0)
}

/* A redo of the shard may come before the table has its rollouts' cells. */
inline grow(n) {
#ifndef BUG_GROWN_WITHOUT_FLOORS
    floors[n] = (!(grown & BIT(n)) && (named & BIT(n)) -> EVERY : floors[n]);
#endif
    grown = grown | BIT(n)
}

inline take(n, rows) {
    if :: rows & ~WHOLE -> grow(n) :: else fi;
    held[n] = held[n] | (rows & ~floors[n]);
    set_aside(n);
#ifdef BUG_BEATEN_ROLLOUTS_DROPPED
    held[n] = COUNTED(held[n])
#endif
}

inline confirm(n, cell) {
    take(n, BIT(cell));
    votes[cell] = votes[cell] | (floors[n] & BIT(cell) -> 0 : BIT(n));
    if :: IS_QUORUM(votes[cell]) -> votes[cell] = 7; saved = saved | BIT(cell) :: else fi
}

inline learn(n, at) {
    if
    :: at > step[n] ->
        step[n] = at; sealed = sealed & ~BIT(n);
        named = named | (named_at && named_at <= at -> BIT(n) : 0);
        if :: voided[step[n]] && !(named & BIT(n)) -> grow(n) :: else fi;
        floors[n] = floors[n] | (voided[step[n]] & (grown & BIT(n) -> EVERY : WHOLE));
        held[n] = (held[n] | (aside & BIT(n) -> WHOLE : 0)) & ~floors[n]; aside = aside & ~BIT(n);
        set_aside(n)
    :: else
    fi
}

/* A shard whose whole report is void loses all of its cells. One that loses a rollout takes no older whole report. */
inline redo(cells) {
    voided[steps + 1] = voided[steps] | (cells & WHOLE -> EVERY : cells);
    named_at = (!named_at && (cells & WHOLE) -> steps + 1 : named_at);
#ifndef BUG_OLD_WHOLE_REPORT_TAKEN
    voided[steps + 1] = voided[steps + 1] | (cells && !(offered & WHOLE) -> WHOLE : 0);
#endif
    steps++; promised = 0; offered = 0
}

/* A report that was only kept beside a rerun goes alone, with its worker's own rollout. */
inline redo_kept() {
    voided[steps + 1] = voided[steps] | THEIRS;
    steps++; promised = 0; offered = 0
}

inline redo_worker() {
    was_kept = IS_KEPT(offered, steps);
    outdated_at = (outdated_at -> outdated_at : steps + 1);
    condemned = condemned | (saved & BAD -> THEIRS : saved & THEIRS);
#if defined(BUG_BEATEN_ROLLOUTS_SPARED)
    redo((COUNTED(offered) & THEIRS));
#elif defined(BUG_WORKER_VOIDS_SHARD)
    redo((offered & THEIRS -> WHOLE : 0));
#elif defined(BUG_KEPT_REPORT_VOIDS_RERUN)
    redo((offered & THEIRS));
#else
    if :: was_kept -> redo_kept() :: else -> redo((offered & THEIRS)) fi;
#endif
    redo_spares_others = (was_kept -> !(voided[steps] & SOUND) : THEIRS & WHOLE) || !((voided[steps] ^ voided[steps - 1]) & (SOUND | saved & WHOLE));
    assert(redo_spares_others)
}

inline close(is_needed) {
    is_over = true;
#ifndef BUG_SPARE_REPORT_COUNTS
    offered = (IS_KEPT(offered, steps) && !is_needed -> offered & ~WHOLE : offered);
#endif
    needed_report_counts = !is_needed || !(saved & ~voided[steps] & ~offered & WHOLE);
    saved_rollout_counts = (offered & WHOLE) || !(saved & ~voided[steps] & ~offered & ~(IS_OUTDATED(steps) && offered == (BAD | SOUND) -> WHOLE : 0));
    outdated_comes_last = is_needed || !(IS_OUTDATED(steps) && (offered & WHOLE) && (saved & ~voided[steps] | WHOLE) == EVERY);
    void_never_counts = !(offered & voided[steps]);
    redone_worker_never_counts = !(COUNTED(offered) & condemned);
    assert(saved_rollout_counts); assert(void_never_counts); assert(redone_worker_never_counts);
    assert(outdated_comes_last); assert(needed_report_counts)
}

#define ON_ROW(cell) d_step { !is_over && !(sealed & BIT(_pid)) -> confirm(_pid, cell) }
#define ON_COPY(m) d_step { !is_over -> learn(_pid, step[m]); take(_pid, held[m]) }

active [SLOTS] proctype replica() {
end:
    do
    :: ON_ROW(0) :: ON_ROW(1) :: ON_ROW(2)
    :: ON_COPY(0) :: ON_COPY(1) :: ON_COPY(2)
    :: d_step { !is_over && step[_pid] < steps -> learn(_pid, step[_pid] + 1) }
    :: d_step { !is_over && step[_pid] == steps ->
        sealed = sealed | BIT(_pid); promised = promised | BIT(_pid); offered = offered | held[_pid];
        drop_beaten(offered, steps) }
    od
}

active proctype proposer() {
end:
    do
    :: d_step { !is_over && steps < REDOS && IS_QUORUM(promised) -> redo(WHOLE) }
    :: d_step { !is_over && steps < REDOS && IS_QUORUM(promised) -> redo_worker() }
#ifdef SOUND_REDONE
    :: d_step { !is_over && steps < REDOS && IS_QUORUM(promised) && (offered & SOUND) -> redo(SOUND) }
#endif
    :: d_step { !is_over && IS_QUORUM(promised) -> close(false) }
#ifdef COSTLY
    :: d_step { !is_over && IS_QUORUM(promised) -> close(true) }
#endif
    od
}
