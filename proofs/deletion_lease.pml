/* When a deletion that has returned binds every reducer. Run it with check.py.
 *
 * The first three reducers are the job's replicas. A reducer serves the job if it has a lease: an answer from
 * the ledger, or from each of a quorum of the replicas, to a question that it asked under one lease ago. Any
 * message may be late or lost. Time is not counted: the deleter's wait ends every lease that was asked for
 * before the wait began. A reducer that gets no lease at all is outside the model.
 */

#define N 4
#define LEDGER 3  /* as a source of answers */

bool is_deleted, is_waiting, has_returned, knows[N], has_acked[N];
bool asked[N], answered[N], says_deleted[N], leased[N], is_early_question[N], is_early_lease[N];
bool returned_deletion_holds = true;
byte me;

active proctype deleter() {
    byte each;
    is_deleted = true;
end:
    do
    :: atomic { select (each : 0 .. N - 1); knows[each] = true; has_acked[each] = true; each = 0 }
#ifdef BUG_ONE_REPLICA_IS_TOLD
    :: has_acked[0] -> break
#else
    :: has_acked[0] + has_acked[1] + has_acked[2] >= 2 -> break
#endif
    od;
    is_waiting = true;
    atomic {
#ifndef BUG_NO_WAIT_FOR_LEASES
        if
        :: has_acked[0] && has_acked[1] && has_acked[2] && has_acked[3]
        :: else ->
            for (each : 0 .. N - 1) {
                leased[each] = leased[each] && !is_early_lease[each];
                asked[each] = asked[each] && !is_early_question[each]
            }
        fi;
#endif
        has_returned = true
    }
}

active proctype reader() {
    byte source;
    select (me : 2 .. 3);
end:
    do
    :: atomic {
        select (source : 0 .. N - 1);
        if
        :: asked[source] = true; answered[source] = false; is_early_question[source] = !is_waiting
        :: asked[source] && !answered[source] ->
            answered[source] = true; says_deleted[source] = (source == LEDGER -> is_deleted : knows[source])
        :: asked[source] && answered[source] ->
            asked[source] = false; knows[me] = knows[me] || says_deleted[source]; leased[source] = true;
#ifdef BUG_LEASE_FROM_THE_ANSWER
            is_early_lease[source] = !is_waiting
#else
            is_early_lease[source] = is_early_question[source]
#endif
        fi;
        source = 0
    }
    :: atomic {
        has_returned && !knows[me] && (leased[LEDGER] || leased[0] + leased[1] + leased[2] >= 2) ->
        returned_deletion_holds = false; assert(returned_deletion_holds)
    }
    od
}
