/*
 * One attempt of four rollouts, the host that clears its starts, and a later host that reads what was saved.
 *
 * A score that the host has heard may be saved at any later time, or held for good. A checkpoint and an order
 * may each take any time to arrive. The host may be replaced once, while the worker keeps its reach.
 */

#define ROLLOUTS 4
#define REACH_FROM(unsaved, window) ((unsaved) + 2 * (window) - 1)

byte started, ended, reach = 1; /* the worker */
byte heard, cleared = 1, window = 1, held_to; /* the host's memory */
bool is_saved[ROLLOUTS];
byte saved_window = 1, saved_held_to; /* the checkpoint */
bit moves;
hidden byte at, granted_draw_is_listed;

/* Sets `at` to the most that a reader of the saved state takes the attempt to be cleared for. */
inline read_reach() {
    at = ROLLOUTS;
    do
    :: at > saved_held_to && !is_saved[at - 1] -> at--
    :: else -> break
    od;
    at = REACH_FROM(at, saved_window)
}

active proctype worker() {
end:
    do
    :: d_step { started == ended && started < reach && started < ROLLOUTS -> started++ }
    :: ended = started
    :: d_step { cleared > reach -> reach = cleared }
    od
}

active proctype host() {
end:
    do
    :: heard = ended
    :: d_step { heard > 0 -> is_saved[heard - 1] = true }
    :: d_step { heard > 1 -> is_saved[heard - 2] = true }
    :: d_step { heard > held_to -> held_to = heard }
    :: window = 2
    :: d_step { saved_window = window; saved_held_to = held_to }
    :: d_step {
        at = (saved_held_to < heard -> saved_held_to : heard);
        do
        :: at < heard && is_saved[at] -> at++
        :: else -> break
        od;
#ifdef BUG_HELD_IS_SAVED
        at = heard;
#endif
        at = REACH_FROM(at, saved_window);
        at = (at < heard + saved_window -> at : heard + saved_window);
        cleared = (at > cleared -> at : cleared) }
    :: d_step { !moves ->
        moves = 1; heard = 0; window = saved_window; held_to = saved_held_to;
#ifdef BUG_MOVE_FORGETS_GRANT
        window = 1;
#endif
        read_reach(); cleared = at }
    :: d_step {
        read_reach();
        granted_draw_is_listed = started <= cleared && started <= at; assert(granted_draw_is_listed) }
    od
}
