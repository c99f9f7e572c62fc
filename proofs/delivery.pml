/*
 * One attempt that a checkpoint lists as dealt, and a host that has never heard of it.
 *
 * The assignment answers one request for work, so it arrives at most once, and only while that request is open.
 * A question or a denial may arrive at any later time, any number of times, or never.
 */

bool is_awaited = true; /* the request that the assignment answers is open */
bool has_attempt, has_dropped, has_denied; /* the worker's memory */
bit restarts;
bool was_drawn, is_asked;
byte denials; /* a bit for each run that has sent one */
bool is_given_up, is_listed;
hidden byte started_draw_is_listed;

active proctype worker() {
end:
    do
    :: d_step { is_awaited ->
        is_awaited = false;
#ifdef BUG_DENIED_STARTS
        has_denied = false;
#endif
        has_attempt = !has_denied; was_drawn = has_attempt }
    :: d_step { is_awaited = false; has_denied = false } /* its next request */
    :: d_step { has_attempt -> /* it stops the draw, with nothing saved */
        has_attempt = false;
#ifndef BUG_DROPPED_IS_DENIED
        has_dropped = true
#endif
    }
    :: d_step { !restarts -> restarts = 1; is_awaited = false; has_attempt = false; has_dropped = false; has_denied = false }
    :: d_step { is_asked && !has_attempt && !has_dropped -> has_denied = true; denials = denials | (1 << restarts) }
    od
}

#ifdef BUG_ANY_RUN_DENIES
#define IS_DENIED denials
#else
#define IS_DENIED (denials & 1)
#endif

active proctype host() {
end:
    do
    :: is_asked = true
    :: d_step { IS_DENIED -> is_given_up = true; is_listed = false }
    :: d_step { is_asked && !is_given_up ->
        is_given_up = true;
#ifndef BUG_SILENCE_DENIES
        is_listed = true
#endif
    }
    :: d_step { is_given_up -> started_draw_is_listed = is_listed || !was_drawn; assert(started_draw_is_listed) }
    od
}
