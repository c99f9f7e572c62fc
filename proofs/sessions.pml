/*
 * One saved grant, its worker, and two leaders that the worker may go back and forth between.
 *
 * Leader 1 grants the draw in the worker's session with it. Either leader may later read that row, and holds
 * whichever of the worker's Hellos has reached it, however old. An answer may arrive at any later time, or never.
 */

#define SESSIONS 3

byte session, leader_of[SESSIONS + 1]; /* the worker's */
bool is_listed_in[SESSIONS + 1], has_begun;
byte hello[3]; /* by leader: the session of the last Hello that it has heard */
byte granted_in, sent_in;
bool is_denied;
hidden byte denied_draw_never_starts;

#ifdef BUG_ANY_HELLO_DENIES
#define DENIES(leader) (hello[leader] && hello[leader] != granted_in)
#else
#define DENIES(leader) (hello[leader] > granted_in)
#endif
#ifdef BUG_OLD_SESSION_OBEYED
#define IS_OBEYED sent_in
#else
#define IS_OBEYED (sent_in && sent_in == session)
#endif
#ifdef BUG_GRANT_OUTLIVES_SESSION
#define MAY_SEND granted_in
#else
#define MAY_SEND (granted_in && granted_in == hello[1])
#endif

inline retell(leader) {
    d_step { session < SESSIONS -> session++; leader_of[session] = leader; is_listed_in[session] = has_begun }
}
inline hear(number) { d_step { number <= session && hello[leader_of[number]] < number -> hello[leader_of[number]] = number } }
inline deny(leader) { d_step { granted_in && DENIES(leader) && !is_listed_in[hello[leader]] -> is_denied = true } }

init {
end:
    do
    :: retell(1) :: retell(2)
    :: hear(1) :: hear(2) :: hear(3)
    :: d_step { hello[1] && !granted_in -> granted_in = hello[1] }
    :: d_step { MAY_SEND -> sent_in = hello[1] }
    :: d_step { IS_OBEYED -> has_begun = true }
    :: deny(1) :: deny(2)
    :: d_step { is_denied && has_begun -> assert(denied_draw_never_starts) }
    od
}
