/* Lengthening a job's deadline while its first one passes. Run it with check.py.
 *
 * The longer deadline is a note, which a replica takes only while it is not sealed, and which its promise
 * carries. The register itself is taken from partition.pml: a proposer with a quorum's promises decides.
 */

#define N 3
#define QUORUM(mask) ((mask) == 3 || (mask) >= 5)

bool has_note[N], sealed[N], is_closed;
byte took, restarts;
#define lengthening_holds (!(QUORUM(took) && is_closed))

inline check(property, holds) {
    if
    :: !(holds) -> property = false; assert(property)
    :: else
    fi
}
bool lengthened_deadline_holds = true;

active [N] proctype replica() {
    byte me = _pid;
end:
    do
    :: atomic {
#ifndef BUG_SEALED_TAKES_DEADLINE
        !sealed[me] &&
#endif
        !has_note[me] -> has_note[me] = true; took = took | 1 << me;
        check(lengthened_deadline_holds, lengthening_holds)
    }
    :: atomic {  /* an empty disk, which copies from the others. Its epoch ends, so no earlier answer counts */
        restarts < 1 -> restarts++;
        took = (QUORUM(took) -> took : 0);
#ifdef BUG_DEADLINE_NOT_COPIED
        has_note[me] = false;
#else
        has_note[me] = has_note[(me + 1) % N] || has_note[(me + 2) % N];
#endif
        sealed[me] = sealed[(me + 1) % N] || sealed[(me + 2) % N]
    }
    od
}

active [N] proctype proposer() {
    byte me = _pid - N, other, epoch;
    bool is_longer;
end:
    atomic { !has_note[me] -> sealed[me] = true; epoch = restarts }
    atomic {
        if
        :: other = (me + 1) % N
        :: other = (me + 2) % N
        fi;
        sealed[other] = true;
#ifndef BUG_PROMISE_WITHOUT_DEADLINE
        is_longer = has_note[other]
#endif
    }
    atomic {
        is_closed = is_closed || (!is_longer && epoch == restarts);
        check(lengthened_deadline_holds, lengthening_holds)
    }
}
