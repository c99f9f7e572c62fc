/* A decided result that no replica can read. Run it with check.py.
 *
 * Replicas 0 and 1 voted for the result. Replica 0 archived it, and perhaps replica 1 did. Each archived copy has
 * rotted, with or without its checksum. Replica 2 missed the close. It has no vote, a vote for the result, or an
 * outbid vote for a rival with the same time and size. One disk may be wiped besides.
 *
 * With OLD_COPY, replica 1 is on a copy of its disk from before its vote, and nothing shows that. Replica 0 has
 * lost its record's header, but not the second copy of the checksum.
 */

#define NOTHING 0
#define OPEN 1
#define UNREADABLE 2
#define RIVAL 3
#define RESULT 4 /* votes are in the order of their ballots */

byte held[3], vote[3]; /* a vote beside an unreadable record is one that was set aside */
/* Sets of replicas: those that could not give the result, the donors so far, and the disks that count as whole. */
byte asked[3], copied[3], whole[3];
bool has_checksum[3], was_wiped, can_be_mended;
hidden byte result_never_changes, lost_result_stops_nobody, votes_mend_the_result;
#define REQUIRE(name, holds) name = (holds); assert(name)

#define OTHERS(n) (7 & ~(1 << n))
#define HAS(set, n) ((set) >> (n) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MOST(are) (are(0) + are(1) + are(2) >= 2)
#define HAS_RECOVERED(n) (copied[n] == OTHERS(n) && HAS(whole[n], 0) + HAS(whole[n], 1) + HAS(whole[n], 2) >= 2)
#define IS_WHOLE(n) (HAS(whole[n], n) || HAS_RECOVERED(n))
#define REMEMBERS(n) (held[n] != UNREADABLE && IS_WHOLE(n))
#define CALLS_IT_LOST(n) (held[n] == UNREADABLE && asked[n] == OTHERS(n))
#define MAY_VOTE(n) (HAS_RECOVERED(n) && held[n] <= OPEN)
#define IS_MENDABLE (((vote[1] == RESULT || vote[2] == RESULT) && (has_checksum[0] || has_checksum[1])) || \
    (MOST(REMEMBERS) && (MAX(vote[1], vote[2]) == RESULT || held[0] == RESULT || held[1] == RESULT || held[2] == RESULT)))

#ifdef BUG_TIME_PROVES_A_VOTE
#define PROVES(n, value) (value)
#else
#define PROVES(n, value) (has_checksum[n] && (value) == RESULT)
#endif
#define MAY_BE(n, value) (!has_checksum[n] && (value))
#ifdef BUG_UNPROVEN_VOTE_IS_AWAITED
#define IS_AWAITED(n, value) MAY_BE(n, value)
#elif defined(BUG_LOST_BESIDE_AN_OPEN_QUORUM)
#define IS_AWAITED(n, value) false
#else
#define IS_AWAITED(n, value) (MAY_BE(n, value) && MOST(REMEMBERS))
#endif
#ifdef BUG_DAMAGED_DONOR_IS_AWAITED
#define MAY_GO_WITHOUT false
#else
#define MAY_GO_WITHOUT MAY_BE(other, vote[me])
#endif

inline note_lost(n) {
#ifdef BUG_UNPROVEN_VOTE_IS_DROPPED
    vote[n] = NOTHING;
#endif
#ifdef BUG_VOTER_STAYS_OPEN
    held[n] = (vote[n] -> OPEN : UNREADABLE)
#else
    held[n] = UNREADABLE
#endif
}

proctype link(byte me; byte other) {
end:
    do
    /* Repair: it asks for the result, and sends what is left of its own record. */
    :: d_step { held[me] < RIVAL && held[other] >= RIVAL -> held[me] = held[other] }
    :: d_step { held[me] == UNREADABLE && held[other] < RIVAL && PROVES(me, vote[other]) ->
        held[other] = vote[other]; REQUIRE(result_never_changes, held[other] == RESULT) }
    :: d_step { held[me] == UNREADABLE && held[other] < RIVAL && !PROVES(me, vote[other]) && !HAS(asked[me], other) &&
            !(held[other] == OPEN && IS_AWAITED(me, vote[other])) -> asked[me] = asked[me] | 1 << other }
    :: d_step { held[me] <= OPEN && CALLS_IT_LOST(other) && !HAS(asked[me], me) -> note_lost(me);
        asked[me] = (held[me] == OPEN) << me } /* so that a planted bug ends */

    /* Recovery: it copies from a donor. One whose result it must go without counts as a damaged disk. */
    :: d_step { (!HAS(copied[me], other) || (!HAS(whole[me], other) && IS_WHOLE(other))) &&
            (held[other] != UNREADABLE || held[me] > OPEN || asked[me]) ->
        if
        :: held[me] < RIVAL && held[other] >= RIVAL -> held[me] = held[other]
        :: held[me] <= OPEN && held[other] == OPEN -> held[me] = OPEN; vote[me] = MAX(vote[me], vote[other])
        :: else
        fi;
        copied[me] = copied[me] | 1 << other; whole[me] = whole[me] | IS_WHOLE(other) << other }
    :: d_step { !HAS(copied[me], other) && held[other] == UNREADABLE && held[me] == OPEN && MAY_GO_WITHOUT ->
#ifdef BUG_DAMAGED_DONOR_IS_WHOLE
        whole[me] = whole[me] | 1 << other;
#endif
        copied[me] = copied[me] | 1 << other }

    /* Two that have the job open decide it again. */
    :: d_step { MAY_VOTE(me) && MAY_VOTE(other) ->
        held[me] = MAX(RIVAL, MAX(vote[me], vote[other])); REQUIRE(result_never_changes, held[me] == RESULT) }

    :: d_step { !was_wiped ->
        was_wiped = true; held[me] = NOTHING; vote[me] = NOTHING; has_checksum[me] = false;
        asked[me] = 0; copied[me] = 0; whole[me] = 0; can_be_mended = IS_MENDABLE }
    :: d_step { !was_wiped -> was_wiped = true } /* or no disk is */
    od
}

init {
    atomic {
        held[0] = UNREADABLE; held[1] = UNREADABLE; held[2] = OPEN; whole[0] = 1; whole[1] = 2; whole[2] = 4;
#ifdef OLD_COPY
#ifndef BUG_ONE_CHECKSUM
        has_checksum[0] = true;
#endif
        held[1] = OPEN;
#ifndef BUG_WIPED_BESIDE_AN_OLD_COPY
        was_wiped = true; /* so that none is */
#endif
#else
        if :: skip :: has_checksum[0] = true fi;
        if :: skip :: has_checksum[1] = true :: held[1] = OPEN; vote[1] = RESULT fi;
#endif
        if :: skip :: vote[2] = RESULT :: vote[2] = RIVAL fi;
        can_be_mended = IS_MENDABLE;
        run link(0, 1); run link(0, 2); run link(1, 0); run link(1, 2); run link(2, 0); run link(2, 1)
    }
    timeout;
    d_step {
        REQUIRE(lost_result_stops_nobody, HAS_RECOVERED(0) && HAS_RECOVERED(1) && HAS_RECOVERED(2));
        REQUIRE(votes_mend_the_result, !can_be_mended || (held[0] == RESULT && held[1] == RESULT && held[2] == RESULT))
    }
}
