/*
 * One read of an open job, beside writes, copies and a close. `reducer/saved.py` is the code.
 *
 * A table is a set of bits: a row, its text, and with TWO_ROWS another row. A replica may have no room for text, and the
 * leader then sends the row again without it. Copies pass a seal. The reader merges two answers. If they differ,
 * it asks until two replicas have all of that, or begins again. One disk may be emptied, which begins an epoch.
 */

#define FIRST 1
#define TEXT 2
#define SECOND 4
#define HAS(bits, at) ((bits) >> (at) & 1)
#define SET(bits, at) bits = bits | 1 << (at)
#define IS_QUORUM(bits) (HAS(bits, 0) + HAS(bits, 1) + HAS(bits, 2) >= 2)
#define HOLDS(table, rows) (((table) & (rows)) == (rows))

byte table[3], sealed, changed; /* the last two have a bit for each replica */
byte took; /* the leader's: who has taken the first row */
byte promised, result; /* the proposer's, which any other may have sealed before */
byte asked, merged, shown; /* the reader's */
bool is_confirming, is_done, was_saved, is_wiped;
hidden byte shown_row_is_in_result, read_has_saved_rows;

inline write(i, rows) {
    d_step { !HAS(sealed, i) ->
#ifdef BUG_BARE_ROW_WINS_A_TIE
        if :: rows == FIRST -> table[i] = table[i] & ~TEXT :: else fi;
#endif
        table[i] = table[i] | rows; took = took | (rows & FIRST) << i }
}

inline copy(from, to) {
    d_step { !HOLDS(table[to], table[from]) -> table[to] = table[to] | table[from]; changed = changed | sealed & 1 << to }
}

#ifdef BUG_CHANGED_REPLICA_ANSWERS
#define MAY_ANSWER(i) (!is_done && !HAS(asked, i))
#else
#define MAY_ANSWER(i) (!is_done && !HAS(asked, i) && !HAS(changed, i))
#endif
#ifdef BUG_ONE_REPLICA_CONFIRMS
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED IS_QUORUM(asked)
#endif

inline give(rows) { shown = rows; is_done = true; asked = 0; merged = 0 }

inline answer(i) {
    if
    :: d_step { MAY_ANSWER(i) && !is_confirming && !asked -> SET(asked, i); merged = table[i]; was_saved = IS_QUORUM(took) }
    :: d_step { MAY_ANSWER(i) && !is_confirming && asked ->
#if defined(BUG_READ_SHOWS_THE_MERGE)
        give(merged | table[i])
#elif defined(BUG_READ_SHOWS_WHAT_BOTH_HAVE)
        give(merged & table[i])
#else
        if
        :: merged == table[i] -> give(merged)
        :: else -> merged = merged | table[i]; is_confirming = true; asked = 0
        fi
#endif
    }
    :: d_step { MAY_ANSWER(i) && is_confirming && HOLDS(table[i], merged) ->
        SET(asked, i);
        if :: IS_CONFIRMED -> give(merged) :: else fi }
    fi
}

proctype replica(byte me) {
end:
    do
    :: write(me, (FIRST | TEXT)) :: write(me, FIRST)
#ifdef TWO_ROWS
    :: write(me, SECOND)
#endif
#ifdef BUG_NO_ROOM_IS_A_VOTE
    :: SET(took, me)
#endif
    :: copy((me + 1) % 3, me) :: copy((me + 2) % 3, me)
    :: SET(sealed, me)
    :: d_step { !IS_QUORUM(promised) && !HAS(promised, me) -> SET(sealed, me); SET(promised, me); result = result | table[me] }
    :: answer(me)
    od
}

init {
    atomic { run replica(0); run replica(1); run replica(2) }
end:
    do
    :: d_step { !is_done -> is_confirming = false; asked = 0; merged = 0 }
    /* A seal that was copied does not say what the table then had, so its replica answers no read. */
    :: d_step { !is_wiped ->
        is_wiped = true; table[0] = table[1] | table[2];
        sealed = sealed & 6 | (sealed & 6) != 0; changed = changed & 6 | sealed & 1;
        if :: !IS_QUORUM(took) -> took = 0 :: else fi;
        if :: !IS_QUORUM(promised) -> promised = 0; result = 0 :: else fi;
#ifndef BUG_READ_ACROSS_EPOCHS
        asked = 0
#endif
    }
    :: d_step { IS_QUORUM(promised) && !HOLDS(result, shown) -> assert(shown_row_is_in_result) }
    :: d_step { is_done && was_saved && !(shown & FIRST) -> assert(read_has_saved_rows) }
    od
}
