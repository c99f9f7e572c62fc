/* Deleting a closed job. Run it with check.py.
 *
 * The deletion is one write to the ledger. Each reducer follows the ledger, and from then on takes the job's
 * result for its tombstone, wherever the result comes from. It then erases its own copies. The fourth reducer
 * has given up the partition, or is about to get it. Any copy may arrive at any later time.
 */

#define N 4
#define NOTHING 0
#define RESULT 1
#define TOMBSTONE 2

byte indexed[N], faults;
bool has_bytes[N], has_read[N], knows[N], owes[N], must_know[N], is_deleted;
bool deleted_stays_deleted = true, every_copy_is_erased = true, id_stays_taken = true;

inline check(property, holds) {
    if
    :: !(holds) -> property = false; assert(property)
    :: else
    fi
}

proctype reducer(byte me) {
end:
    do
    :: atomic {  /* it reads the ledger, or a peer that has */
        !has_read[me] || knows[me] != is_deleted ->
        has_read[me] = true; knows[me] = is_deleted; must_know[me] = is_deleted; owes[me] = is_deleted
    }
    :: atomic {  /* it erases */
        owes[me] -> owes[me] = false;
#ifdef BUG_ONLY_INDEXED_IS_ERASED
        has_bytes[me] = has_bytes[me] && indexed[me] == NOTHING;
#else
        has_bytes[me] = false;
#endif
#ifdef BUG_NO_TOMBSTONE
        indexed[me] = NOTHING;
#else
        indexed[me] = (indexed[me] -> TOMBSTONE : NOTHING);
#endif
        check(id_stays_taken, indexed[0] || indexed[1] || indexed[2])
    }
    :: atomic {  /* a repair, a restore or a delayed message brings the result */
        faults < 3 && indexed[me] == NOTHING -> faults++;
        indexed[me] = (knows[me] -> TOMBSTONE : RESULT);
        has_bytes[me] = true;  /* in the log, at least */
#ifndef BUG_ERASES_ONCE
        owes[me] = knows[me]
#endif
    }
    :: atomic { me == 3 && indexed[me] && faults < 3 -> faults++; indexed[me] = NOTHING }  /* a move */
    :: atomic {  /* a restart, with its own disk, an old one or an empty one */
        faults < 3 && indexed[(me + 1) % 3] && indexed[(me + 2) % 3] -> faults++;
        has_read[me] = false; knows[me] = false; owes[me] = false; must_know[me] = is_deleted;
        if
        :: skip
        :: indexed[me] = RESULT; has_bytes[me] = true
        :: indexed[me] = NOTHING; has_bytes[me] = false
        fi
    }
#ifdef BUG_SERVES_BEFORE_READING
#define SERVES true
#else
#define SERVES has_read[me]
#endif
    :: atomic {  /* it answers a read with the result, at any time, when it should know better */
        SERVES && indexed[me] == RESULT && !knows[me] && must_know[me] -> check(deleted_stays_deleted, false)
    }
    od
}

init {
    byte each;
    atomic {
        for (each : 0 .. N - 1) { indexed[each] = RESULT; has_bytes[each] = true; run reducer(each) }
    }
    is_deleted = true;
    timeout;
    check(every_copy_is_erased, !(has_bytes[0] || has_bytes[1] || has_bytes[2] || has_bytes[3]))
}
