/*
 * One rollout, and three workers that may each be granted one draw of it. Sets of workers are bit masks.
 *
 * The host saves a grant before its worker hears of it. It may give a worker up at any time, with or without
 * noting the draw's age, and the worker may start all the same. A worker that has not started may deny its
 * grant. The host may be replaced once. Any worker may be put out by a redo, which voids its saved score.
 *
 * The lost draws are derived in one place, `LOST`. A saved score carries them, each with its worker.
 */

#define BIT(worker) (1 << (worker))

byte started, refused; /* the workers: those that began a draw, and those that never will */
byte saved_grants, saved_denials, saved_ages; /* the checkpoint */
byte grants, denials, ages, live; /* the host's memory */
byte scorer, listed, listed_ages; /* the saved score: its worker, and its lost draws */
byte out; /* by a redo */
bit moves, must_relist;
hidden byte rerun_is_listed, redone_worker_keeps_no_age;
#define REQUIRE(name, holds) name = (holds); assert(name)

#ifdef BUG_LOSS_NEEDS_A_CAUSE
#define LOST (ages & ~denials & ~live & ~out)
#else
#define LOST (grants & ~denials & ~live & ~out)
#endif
#ifdef BUG_ONLY_FIRST_LOSER_IS_SAVED
#define NAMED (listed & -listed)
#else
#define NAMED listed
#endif
#ifdef BUG_ORDER_BEFORE_GRANT
#define MAY_START grants
#else
#define MAY_START saved_grants
#endif

proctype worker(byte me) {
end:
    do
    :: d_step { MAY_START & ~started & ~refused & me -> started = started | me }
    :: d_step { grants & ~started & me -> refused = refused | me }

    /* Its host. Workers are dealt to in order, and not while an earlier one is awaited. */
    :: d_step { !scorer && !live && (grants | out) >= me - 1 && grants < me && !(out & me) ->
        grants = grants | me; live = me }
    :: d_step { live == me -> live = 0; ages = ages | me }
    :: d_step { live == me -> live = 0 }
#ifdef BUG_GIVING_UP_DENIES
    :: d_step { grants & ~live & me -> denials = denials | me }
#endif
    :: d_step { refused & grants & me -> denials = denials | me; live = live & ~me }
    :: d_step { live == me && (started & me) && !scorer ->
        scorer = me; listed = LOST; listed_ages = LOST & ages; live = 0 }

    :: d_step { !(out & me) ->
        out = out | me; live = live & ~me; must_relist = 1;
        if :: scorer == me -> scorer = 0; listed = 0; listed_ages = 0 :: else fi }
    od
}

init {
    atomic { run worker(BIT(0)); run worker(BIT(1)); run worker(BIT(2)) }
end:
    do
    :: d_step { saved_grants = grants; saved_denials = denials; saved_ages = ages }
    :: d_step { !moves ->
        moves = 1; grants = saved_grants; denials = saved_denials; live = 0; must_relist = 1;
        ages = saved_ages | listed_ages }
    :: d_step { must_relist -> must_relist = 0; listed_ages = listed_ages & ~(NAMED & out) }
    :: d_step { scorer ->
        REQUIRE(rerun_is_listed, !(started & ~scorer & ~out & ~listed));
        REQUIRE(redone_worker_keeps_no_age, must_relist || !(listed_ages & out)) }
    od
}
