/*
 * How the ledger's members change (`node/seating.py`). Run it with check.py.
 *
 * Each variable is a set of nodes. Two actors take steps: the leader's supervisor, and a command that may end at any
 * time. Either may pause between a decision and etcd's part of it, for which etcd has no compare-and-swap. Nodes
 * die, and return. A marked node joins by itself. Zones are left out.
 */

#ifndef SIZE
#define SIZE 5
#endif
#define DEATHS (SIZE / 2)
#define FEWEST (2 * DEATHS) /* so that no entry is on bad disks alone */
#define ALL ((1 << (SIZE + 2)) - 1)
#define FIRST ((1 << SIZE) - 1)

#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) >> (n) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define LOWEST(set) ((set) & -(set))
#define HAS_QUORUM(set) (2 * COUNT((set) & alive) > COUNT(set))

byte alive = ALL, voters = FIRST, learner, deaths;
byte marked = FIRST, wanted = FIRST, unseating; /* stored in the ledger */
byte removing[2]; /* what each actor has decided. It names a member's id, which ends with its removal */
bit has_command = 1, is_commanded, has_returned;

hidden byte enough_disks, successor_votes_first, seats_are_filled;
#define REQUIRE(name, holds) name = (holds); assert(name)

#define MEMBERS (voters | learner)
#define SPARES (alive & ~wanted)
#ifdef BUG_GOAL_STAYS_IN_COMMAND
#define GOAL (has_command -> wanted : marked)
#else
#define GOAL wanted
#endif
#define NEWCOMERS (GOAL & ~marked)
#define IS_IDLE ((MEMBERS & ~marked) == 0 && (marked & ~voters) == 0)
#ifdef BUG_LEAVER_GOES_FIRST
#define MAY_UNMARK true
#else
#define MAY_UNMARK (IS_IDLE && COUNT(marked) > COUNT(GOAL))
#endif
#ifdef BUG_BOTH_DEAD_LEAVE
#define STAY_ENOUGH(rest) true
#else
#define STAY_ENOUGH(rest) (COUNT(rest) >= FEWEST)
#endif
#ifdef BUG_REMOVALS_OVERLAP
#define IS_NEXT(n) true
#else
#define IS_NEXT(n) (unseating == 0 || HAS(unseating, n))
#endif
#ifdef BUG_LEARNER_LEAVES_UNRECORDED
#define RECORDED (BIT(n) & voters)
#else
#define RECORDED BIT(n)
#endif
#define REST (voters & ~BIT(n))
#define MAY_LEAVE (HAS(MEMBERS & ~(marked & alive) | unseating, n) && (HAS(learner, n) || (IS_NEXT(n) \
    && STAY_ENOUGH(REST) && HAS_QUORUM(REST) && (!HAS(marked & ~unseating, n) || COUNT(REST & alive) >= FEWEST))))
#ifdef BUG_NONE_JOINS_BESIDE_THE_DEAD
#define MAY_JOIN ((voters & ~alive) == 0)
#else
#define MAY_JOIN true
#endif

#define ACTOR(a, runs) \
    :: d_step { runs && HAS_QUORUM(voters) && removing[a] == 0 && MAY_LEAVE -> \
        removing[a] = BIT(n); unseating = unseating | RECORDED } \
    :: d_step { HAS_QUORUM(voters) && removing[a] == BIT(n) -> \
        voters = REST; learner = learner & ~BIT(n); unseating = unseating & ~BIT(n); \
        removing[0] = removing[0] & ~BIT(n); removing[1] = removing[1] & ~BIT(n); \
        REQUIRE(enough_disks, COUNT(voters) >= FEWEST) }

proctype node(byte n) {
end:
    do
    ACTOR(0, true) ACTOR(1, has_command)

    /* A spare gets a dead node's seat. A dead node's mark goes to a newcomer at once, and a live one's last. */
    :: d_step { HAS_QUORUM(voters) && HAS(wanted & ~alive, n) && SPARES -> wanted = wanted & ~BIT(n) | LOWEST(SPARES) }
    :: d_step { HAS_QUORUM(voters) && HAS(marked & ~GOAL & ~alive, n) ->
        marked = marked & ~BIT(n) | (COUNT(marked) > COUNT(GOAL) -> 0 : LOWEST(NEWCOMERS)) }
    :: d_step { HAS_QUORUM(voters) && HAS(NEWCOMERS, n) && IS_IDLE && COUNT(marked) <= COUNT(GOAL) ->
        marked = marked | BIT(n) }
    :: d_step { HAS_QUORUM(voters) && HAS(marked & ~GOAL & alive, n) && MAY_UNMARK ->
        marked = marked & ~BIT(n); REQUIRE(successor_votes_first, COUNT(marked & voters) >= SIZE) }

    :: d_step { HAS_QUORUM(voters) && HAS(marked & alive & ~voters, n) && !learner && MAY_JOIN -> learner = BIT(n) }
    :: d_step { HAS_QUORUM(voters) && HAS(learner & alive, n) -> voters = voters | learner; learner = 0 }

    :: d_step { HAS(alive, n) && deaths < DEATHS -> alive = alive & ~BIT(n); deaths++ }
    :: d_step { !HAS(alive, n) && !has_returned -> alive = alive | BIT(n); has_returned = 1 }
    :: d_step { !has_returned -> has_returned = 1 } /* or none does */
    :: d_step { deaths < DEATHS -> deaths = DEATHS }

    /* The command moves one seat, and may be interrupted. */
    :: d_step { has_command && !is_commanded && n == 0 && HAS(wanted, n) && SPARES ->
        wanted = wanted & ~BIT(n) | LOWEST(SPARES); is_commanded = 1 }
    :: d_step { has_command -> has_command = 0 }
    od
}

init {
    atomic {
        run node(0); run node(1); run node(2); run node(3); run node(4);
#if SIZE > 3
        run node(5); run node(6)
#endif
    }
    timeout;
    d_step { REQUIRE(seats_are_filled, voters == marked && COUNT(voters) == SIZE && (voters & ~alive) == 0) }
}
