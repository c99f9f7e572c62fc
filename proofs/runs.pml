/*
 * One generator's call, and the leader that grants it its shard's rollouts a few at a time.
 *
 * An answer has every order whose changes are saved. The leader may break the run off at any time, and then
 * says nothing of it. epochs.pml and sessions.pml cover each draw by itself, since a run adds no kind of row.
 */

#define ROLLOUTS 3
#define WINDOW 2
#define REQUIRE(name, holds) name = (holds); assert(name)

byte granted, ended, saved_grants, saved_ends; /* the leader's: so many rollouts have come that far */
bool is_broken;
byte reach, forgotten, begun, scored; /* the worker's */
bool is_closed;
hidden byte nothing_begins_unsaved, call_outlasts_its_wait, slot_is_freed;

#ifdef BUG_RECEIPT_BEFORE_GRANT
#define TOP_UP skip
#else
#define TOP_UP if :: !is_broken && granted == ended && granted < ROLLOUTS -> granted++ :: else fi
#endif
#ifdef BUG_GENERATOR_DOES_NOT_WAIT
#define MAY_BEGIN (reach && begun < ROLLOUTS)
#else
#define MAY_BEGIN (begun < reach)
#endif
#ifdef BUG_CALL_OUTLIVES_ITS_SEATS
#define IS_LEFT false
#else
#define IS_LEFT (reach && forgotten == reach)
#endif

init {
    do
    :: d_step { !is_broken && granted < ROLLOUTS && granted < ended + WINDOW -> granted++ }
    :: d_step { ended < scored -> ended++; TOP_UP }
    :: d_step { !is_broken -> is_broken = true }
    :: d_step { saved_grants < granted || saved_ends < ended -> saved_grants = granted; saved_ends = ended }
    :: d_step {
        reach < saved_grants || forgotten < saved_ends -> reach = saved_grants; forgotten = saved_ends;
        if
        :: IS_LEFT -> is_closed = true; REQUIRE(call_outlasts_its_wait, is_broken || scored == ROLLOUTS)
        :: else
        fi
    }
    :: d_step { !is_closed && begun == scored && MAY_BEGIN -> begun++; REQUIRE(nothing_begins_unsaved, begun <= saved_grants) }
    :: d_step { scored < begun -> scored++ }
    :: timeout -> break
    od;
    REQUIRE(slot_is_freed, !reach || is_closed || scored == ROLLOUTS)
}
