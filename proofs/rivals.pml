/*
 * Which of one shard's rival reports counts, while workers are redone and replicas hear of that at any later time.
 *
 * Each worker has one report, of generation 0, and a lower number is a lower attempt or an earlier stamp. A set of
 * reports or workers is a bit mask. That a step has one decision is taken from partition.pml.
 *
 * With ROWS, the rivals are a single rollout's sent rows. None is thinned, and every copy and promise brings them all.
 * The winner goes with a redo whenever some rival is known, so a redone worker's saved row can never come to count.
 */

#ifndef SLOTS
#define SLOTS 3
#endif
#ifndef WORKERS
#define WORKERS 3
#endif
#ifndef REDOS
#define REDOS 2
#endif
#ifndef WATCHED
#define WATCHED 7 /* the reports whose votes are counted */
#endif
#ifndef TOKENS
#define TOKENS 0 /* the workers that report with job tokens, which their redo ends */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

#define BIT(n) (1 << (n))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_QUORUM(set) (2 * SIZE(set) > SLOTS)
#define FIRST(set) ((set) & -(set))
#define BEST(set, at) (((set) & ~redone[at]) -> FIRST((set) & ~redone[at]) : FIRST(set))
#define ENDED(at) (redone[at] & TOKENS)

byte held[SLOTS], winner[SLOTS], step[SLOTS];
byte sealed;            /* the replicas that have promised at their own step */
byte votes[WORKERS];
byte steps;             /* how many redos are decided */
byte redone[REDOS + 1]; /* the workers that are outdated at each step */
byte promised, offered; /* at the latest step: who has promised, and their winners */
byte vouched, bar;      /* at replica 0's step: who has told it its winner, and the worst of those */
byte restarts;
byte condemned; /* the reports that were saved before their worker's redo */
byte sound;     /* the winners that they lost to */
bool is_over, is_unsure;
hidden byte i, best, best_saved_counts, ended_never_counts, redone_never_counts;

inline take(n, reports) {
#ifdef BUG_ENDED_MERGED
    held[n] = held[n] | reports;
#else
    held[n] = held[n] | (reports & ~ENDED(step[n]));
#endif
    winner[n] = BEST((winner[n] | reports) & held[n], step[n]);
#ifdef BUG_OUTRANKED_DROPPED
    held[n] = winner[n]
#endif
}

inline confirm(n, w) {
    take(n, BIT(w));
    votes[w] = (WATCHED & BIT(w) -> votes[w] | BIT(n) : 0);
    votes[w] = (IS_QUORUM(votes[w]) -> BIT(SLOTS) - 1 : votes[w])
}

inline learn(n, at) {
    if
    :: at > step[n] ->
        if :: n == 0 -> vouched = 0; bar = 0 :: else fi;
        step[n] = at; sealed = sealed & ~BIT(n);
#ifndef BUG_ENDED_KEPT
        held[n] = held[n] & ~ENDED(step[n]);
#endif
#ifndef BUG_NOT_RANKED_AGAIN
        winner[n] = BEST(held[n], step[n])
#endif
    :: else
    fi
}

/* With an empty disk, from all the others, or from all but one of four. */
inline recover(n, spared) {
    restarts++; held[n] = 0; winner[n] = 0; step[n] = 0; sealed = sealed & ~BIT(n);
    for (i : 0 .. SLOTS - 1) {
        if
        :: i != n && (SLOTS < 5 || i != spared) ->
            learn(n, step[i]);
#ifdef BUG_OUTRANKED_NOT_COPIED
            take(n, winner[i]);
#else
            take(n, held[i]);
#endif
            sealed = sealed | (step[i] == step[n] && (sealed & BIT(i)) -> BIT(n) : 0)
        :: else
        fi
    }
    promised = 0; offered = 0; is_unsure = false; /* a new epoch */
    if :: !IS_QUORUM(vouched) || n == 0 -> vouched = 0; bar = 0 :: else fi;
    for (i : 0 .. WORKERS - 1) { votes[i] = (IS_QUORUM(votes[i]) -> votes[i] : 0) }
    skip
}

/* Replica 0 drops the outranked reports that are no better than the bar. */
inline thin() {
    for (i : 0 .. WORKERS - 1) {
        held[0] = (BIT(i) != winner[0] && BEST(bar | BIT(i), step[0]) == bar -> held[0] & ~BIT(i) : held[0])
    }
    skip
}

/* Unless all who promised had the winner, it goes with the redo to a quorum: all but `spared`. */
inline carry(spared) {
    best = BEST(offered, steps);
    for (i : 0 .. SLOTS - 1) {
        if :: is_unsure && i != spared && step[i] == steps -> take(i, best); sealed = sealed | BIT(i) :: else fi
    }
    is_unsure = false
}

inline condemn(workers) {
#ifdef ROWS
    for (i : 0 .. WORKERS - 1) {
        if
        :: IS_QUORUM(votes[i]) && (workers & BIT(i)) -> condemned = condemned | BIT(i); sound = sound | BEST(offered, steps)
        :: else
        fi
    }
#endif
    skip
}

inline close() {
    is_over = true; best_saved_counts = true;
    for (i : 0 .. WORKERS - 1) {
        best_saved_counts = best_saved_counts &&
            (!IS_QUORUM(votes[i]) || BEST(offered | BIT(i), steps) == BEST(offered, steps))
    }
    ended_never_counts = !(offered & ENDED(steps));
#ifdef ROWS
    redone_never_counts = !(BEST(offered, steps) & condemned) || (redone[steps] & sound) == sound;
    assert(redone_never_counts);
#endif
    assert(best_saved_counts); assert(ended_never_counts)
}

#define ON_REPORT(w) d_step { w < WORKERS && !is_over && !(sealed & BIT(_pid)) && !(ENDED(step[_pid]) & BIT(w)) -> \
    confirm(_pid, w % WORKERS) }
#ifdef ROWS
#define SENT(n) held[n]
#else
#define SENT(n) winner[n]
#endif
/* A pull or a promise brings only a shard's winner, and a seal does not stop it. */
#define ON_COPY(m) d_step { m < SLOTS && !is_over -> learn(_pid, step[m % SLOTS]); take(_pid, SENT(m % SLOTS)) }
#define ON_WIPE(m) d_step { m < SLOTS && !is_over && restarts < RESTARTS -> recover(_pid, m) }
/* A redo of the winner's worker makes all of the shard's reports void. */
#define ON_REDO(workers) d_step { workers < BIT(WORKERS) && !is_over && steps < REDOS && IS_QUORUM(promised) && \
    !is_unsure -> \
    is_over = (BEST(offered, steps) & workers) != 0; \
    condemn(workers); redone[steps + 1] = redone[steps] | workers; steps++; promised = 0; offered = 0 }

#define ON_CARRY(m) d_step { !is_over && is_unsure && IS_QUORUM(promised) && \
    step[(m + 1) % 3] == steps && step[(m + 2) % 3] == steps -> carry(m) }
#ifdef BUG_SEALED_THINS
#define MAY_THIN true
#else
#define MAY_THIN !(sealed & 1)
#endif
#ifdef BUG_SEALED_VOUCHES
#define MAY_VOUCH true
#else
#define MAY_VOUCH !(sealed & BIT(_pid))
#endif

active [SLOTS] proctype replica() {
end:
    do
    :: ON_REPORT(0) :: ON_REPORT(1) :: ON_REPORT(2)
    :: ON_COPY(0) :: ON_COPY(1) :: ON_COPY(2) :: ON_COPY(3) :: ON_COPY(4)
    :: ON_WIPE(0) :: ON_WIPE(1) :: ON_WIPE(2) :: ON_WIPE(3) :: ON_WIPE(4)
    :: d_step { !is_over && step[_pid] < steps -> learn(_pid, step[_pid] + 1) }
#ifdef THINS /* for three slots */
    :: d_step { !is_over && step[_pid] == step[0] && winner[_pid] && MAY_VOUCH && !IS_QUORUM(vouched) ->
        vouched = vouched | BIT(_pid);
        bar = (bar && BEST(bar | winner[_pid], step[0]) != bar -> bar : winner[_pid]) }
    :: d_step { !is_over && _pid == 0 && MAY_THIN && IS_QUORUM(vouched) -> thin() }
#endif
    :: d_step { !is_over && step[_pid] == steps ->
#if defined(THINS) && !defined(BUG_WINNER_NOT_CARRIED)
        is_unsure = is_unsure || (promised && offered != winner[_pid]);
#endif
#ifdef ROWS
        offered = offered | held[_pid];
#ifndef BUG_SENT_WINNER_NOT_CARRIED
        is_unsure = offered != FIRST(offered);
#endif
#else
        offered = BEST(offered | winner[_pid], steps);
#endif
        sealed = sealed | BIT(_pid); promised = promised | BIT(_pid) }
    od
}

active proctype proposer() {
end:
    do
    :: ON_CARRY(0) :: ON_CARRY(1) :: ON_CARRY(2)
    :: ON_REDO(1) :: ON_REDO(2) :: ON_REDO(3) :: ON_REDO(4) :: ON_REDO(5) :: ON_REDO(6) :: ON_REDO(7)
    :: d_step { !is_over && IS_QUORUM(promised) -> close() }
    od
}
