/* Closing a job once its senders confirm that they hold none of its reports. Run it with check.py.
 *
 * That the result has every saved report is taken from partition.pml. The first sender can be asked. The second
 * can too, unless it is an OLD_SDK or uses PLAIN_HTTP. A sender is known from when a reducer first hears of it,
 * until it has been away for so long that the reducers' doubts have ended.
 */

#define N 2 /* senders, and reducers */
#define NONE N
#define BIT(n) (1 << (n))
#if defined(OLD_SDK) || defined(PLAIN_HTTP)
#define IS_ASKABLE(sender) (sender == 0)
#else
#define IS_ASKABLE(sender) true
#endif
#ifdef BUG_CLEAR_ONCE_SENT
#define IS_CLEAR (!holds[me] || has_sent[me])
#else
#define IS_CLEAR (!holds[me])
#endif
#ifdef BUG_SHARES_AN_EARLIER_CHECK
#define MAY_ASK true
#else
#define MAY_ASK (!owing[me])
#endif

byte link[N] = NONE;
bool holds[N], has_sent[N], is_known[N], must_count[N];
byte askable[N], mute[N], owing[N], answered[N]; /* by reducer, sets of senders. `answered` is on its way */
bool doubts[N], is_for_job[N], was_asked[N], has_confirmed[N];
byte faults;
bool has_ended, confirmed_close_has_held_reports = true;

inline check(property, is_true) {
    if
    :: !(is_true) -> property = false; assert(property)
    :: else
    fi
}

active [N] proctype sender() {
    byte me = _pid, to;
end:
    do
    :: atomic { !holds[me] && !has_ended -> holds[me] = true }
    :: atomic {  /* it connects, perhaps before its last reducer has seen it leave */
        link[me] == NONE -> select(to : 0 .. N - 1);
        if
        :: !((askable[to] | mute[to]) & BIT(me)) ->
            link[me] = to; doubts[to] = doubts[to] || !is_known[me] || !IS_ASKABLE(me); is_known[me] = true;
            if
            :: IS_ASKABLE(me) -> askable[to] = askable[to] | BIT(me)
            :: else ->
#if defined(OLD_SDK) && !defined(BUG_OLD_SDK_IS_FORGOTTEN)
                mute[to] = mute[to] | BIT(me)
#elif defined(BUG_PLAIN_HTTP_IS_NO_DOUBT)
                doubts[to] = false
#else
                skip
#endif
            fi
        :: else
        fi;
        to = 0
    }
    :: atomic { link[me] != NONE && holds[me] && !has_sent[me] -> has_sent[me] = true }
    :: atomic { has_sent[me] -> has_sent[me] = false; holds[me] = false; must_count[me] = false }  /* saved */
    :: atomic { has_sent[me] -> has_sent[me] = false }  /* turned away for now */
    :: atomic { link[me] != NONE && faults < 2 -> faults++; link[me] = NONE; has_sent[me] = false }
    :: atomic {
        link[me] != NONE && (owing[link[me]] & BIT(me)) && IS_CLEAR ->
        answered[link[me]] = answered[link[me]] | BIT(me)
    }
    od
}

active [N] proctype reducer() {
    byte me = _pid - N;
end:
    do
    :: atomic { !owing[me] && askable[me] && !was_asked[me] -> owing[me] = askable[me] }  /* for another job */
    :: atomic {
        has_ended && !was_asked[me] && MAY_ASK ->
        was_asked[me] = true; is_for_job[me] = true; owing[me] = (owing[me] -> owing[me] : askable[me])
    }
    :: atomic { answered[me] -> owing[me] = owing[me] & ~answered[me]; answered[me] = 0 }
    :: atomic {
        is_for_job[me] && !owing[me] -> is_for_job[me] = false; has_confirmed[me] = !doubts[me] && !mute[me]
    }
#ifdef BUG_LEAVING_IS_NO_DOUBT
#define AFTER_LEAVING doubts[me]
#else
#define AFTER_LEAVING true
#endif
#define SEES_LEAVE(one) ((askable[me] | mute[me]) & BIT(one)) && link[one] != me -> doubts[me] = AFTER_LEAVING; \
        askable[me] = askable[me] & ~BIT(one); mute[me] = mute[me] & ~BIT(one); \
        owing[me] = owing[me] & ~BIT(one); answered[me] = answered[me] & ~BIT(one)
    :: atomic { SEES_LEAVE(0) }
    :: atomic { SEES_LEAVE(1) }
    :: atomic {  /* a restart */
        faults < 2 -> faults++;
        askable[me] = 0; mute[me] = 0; owing[me] = 0; answered[me] = 0; is_for_job[me] = false;
        has_sent[0] = has_sent[0] && link[0] != me; link[0] = (link[0] == me -> NONE : link[0]);
        has_sent[1] = has_sent[1] && link[1] != me; link[1] = (link[1] == me -> NONE : link[1]);
#ifdef BUG_RESTART_IS_NO_DOUBT
        doubts[me] = false
#else
        doubts[me] = true
#endif
    }
    od
}

#ifdef PLAIN_HTTP
#define STAYS_KNOWN(one) (link[one] != NONE && one == 0)
#else
#define STAYS_KNOWN(one) (link[one] != NONE)
#endif

active proctype team() {
    do
    :: atomic {  /* a long calm */
        doubts[0] = false; doubts[1] = false; is_known[0] = STAYS_KNOWN(0); is_known[1] = STAYS_KNOWN(1)
    }
    :: atomic {
        has_ended = true; must_count[0] = holds[0] && is_known[0]; must_count[1] = holds[1] && is_known[1]
    };
        break
    od;
end:
#ifdef BUG_ONE_REDUCER_IS_ENOUGH
    has_confirmed[0];
#else
    has_confirmed[0] && has_confirmed[1];
#endif
    check(confirmed_close_has_held_reports, !must_count[0] && !must_count[1])
}
