# A node's return in a surge

**Problem.** [2190](2190-a-surge-that-loses-a-node.md) missed the goal for a surge of five times capacity that loses a node, and suspected the catch-up. **The goal is still missed.**

**Method.** `experiments/overload/timeline.py` prints what jobs and reducers did every few seconds. *Small* trials had three reducers on two cores of a busy machine, 300 workers on two more,
and 2% of results audited. Their capacity was taken as 60 jobs a second, and not measured. Survivors there use a dead node's time, which its start takes back. *Full* trials are those of 2190.

## What the timeline showed

In two small trials the kill cost nothing, and in the longer one neither did the fence. The return did three things.

1. **Its first seconds.** All 5 and 6 unanswered submits came within about a second, as the process began to serve and started its epoch. The load counts a submit as unanswered if one try takes 0.9 s and the next is refused.
2. **Its first votes,** 14 to 16 s later. Closes took up to 1.9 and 2.4 s. A replica takes no reports until it votes, so every open job had a gap, which was fetched only once that job was overdue.
3. **Late reports, copied several times.** The recovery copied them once. Then it copied them from both siblings at once, and the siblings' routine comparison copied them back, since every digest differed.
   A donor's archive threads went from 4% of a core to 13%, and were at 11% when the trial ended. Pacing knew none of that, since it went by constants.

## What was built

| Part | What it does |
|---|---|
| `top_up` | On its first vote, a replica pulls the gaps of its open jobs, oldest first. Closed jobs are also copied before open ones, which the switch does not undo |
| `once` | Late reports come from one busy donor at a time. A replica that knows itself to be behind stays out of routine comparisons |
| `grants` | The receiver grants each page's bytes and keys, for 10 ms of the donor's measured time. Rests follow measured time too. A recovery gets at least a tenth of a donor |
| `idle` | A reducer that cannot vote does not measure its speed, since its time goes to copies |

Small trials with one seed and a surge of 60 s, one run each. The machine's speed moved between them: the first two rows differ mostly by that. Every submit was answered.

| Code | Finished | p99, s | Slowest job, s | Normal after, s |
|---|---|---|---|---|
| All parts | 103% | 0.73 | 1.04 | 2.4 |
| All, and sending clients away (below) | 90% | 0.62 | 0.99 | 2.1 |
| All but `top_up` | 74% | 0.95 | 1.29 | 2.9 |
| None | 78% | 1.30 | 1.68 | 6.9 |

The share that finished follows that speed, so it shows no gain. The other three parts were not measured one by one.
In a profile of a longer trial with all parts, a donor's archive threads were back at 7% once the node voted.

## The goal

Three full trials, with every result checked. None was wrong.

| Finished | p99, s | Unanswered | Refusing until, s after | Normal after, s |
|---|---|---|---|---|
| 71% | 3.29 | 66 | 20 | 20 |
| 77% | 1.22 | 1 | 24 | 29 |
| 72% | 1.05 | 0 | 11 | 29 |

- The first cause is not fixed. In the first trial, all 66 came in the six seconds in which the node started. Its loop lagged by 0.26 s, and the survivors' closes queued for up to 0.7 s. The parts of that were not separated.
- That node voted only about 36 s after its start, which was when the surge ended. Its pace then fell to half of its siblings' earlier one, and the slowest replica sets the pace. So honest pacing has a price: a longer recovery.
- The 29 s are one job that took over 1 s. By its place in the schedule, it had 100,000 shards.

Three earlier full trials, before the floor of a tenth, lost a third of their processor time to the host. They finished 37 to 40%, with 137 to 881 unanswered, and one node had not voted after 55 s.
Three more with parts turned off lost a fifth of it, and left 488 to 3,456 unanswered. They compare nothing, but show that admission does not survive cores that suddenly slow down.

## Dropped, or not built

- **Sending clients away** from a node that cannot vote yet, by a 503 to their pings, showed no gain. One small trial with it left 200 submits unanswered. There the fence and the return came together, so the cause is not known.
- **Queues with shares** beyond those of 2190, and **grants for reports,** were not built.

## A restart beside many jobs

A recovered replica resumed all of its jobs in one step. It now takes 500 at a time. A test counts them in virtual time. It was not timed on a cluster.
