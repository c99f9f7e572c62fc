# Convicting a worker

**Choice: Shiryaev-Roberts sums of fair bets on ranks, in blocks taken in the order of dealing.**

## The problem

A tenth of a fleet that scores 0.7 of what it should moves every result by several standard errors, and one job's three shards a worker
show nothing. The test must be quick, and wrong under once in 1,000 worker-days of 16,000 shards.

## What we chose, and why

| Question | Choice | The alternative |
|---|---|---|
| What is compared? | Normal scores of ranks | With raw values, one absurd report shrinks everyone else's, and a dead sandbox's token count hides in a skewed tail. |
| What is a block? | A run of shards in the order of dealing, scored when all are in | In the order of finishing, a slow worker lands among the long shards, which fail more. |
| Who is charged? | The worker that was dealt the shard first | A slow worker loses its long shards to backups, and would look too good. So suspects run no backups. |
| One worker has most of the slots | The block is thinned to what the third largest has | It would set the standard, and the honest would be convicted. |
| Jobs share a seed | A deal draws at random from the next few shards | Workers in step would get the same tasks in every job. |
| The statistic | Shiryaev-Roberts | A CUSUM needs a union bound over the bets, which is about ten times too careful, or else a limit tuned with no guarantee. |

These alternatives were reasoned through, not run. The tests hold the choices to honest fleets with slow workers, and to a broken worker of 16 slots among four of one.

## The limit

The mean wait for a false conviction is at least the limit, in shards. We expected overshoot to make it about twice that.

| Limit | False convictions | Median shards: zeros, 2 sd, 1 sd, 0.7x, 0.5 sd |
|---|---|---|
| 1,000 days' shards (one wave each) | 7 in 6,000 worker-days | 12, 22, 51, 31, 154 |
| **3,000 days'** (three waves each) | 1 in 9,000 | 13, 24, 58, 33, 185 |

The bound is nearly tight, so the first limit sat on the target. The second leaves little room on the other side: 24 against 25, and 185 against 200.

## When a fleet is in doubt

Jobs are held while more workers look doubtful than chance explains. Sixty workers at half a deviation are plain to see after 50 shards,
long before one of them can be convicted.

We first counted workers by the conviction statistic, with an honest tail worked out on paper: over x for 7 / x of the time. Every test and every
broken wave passed. But honest waves with slow workers finished at 0.63 and 0.65 of the wave, where 0.54 was due. Slow workers had nothing to do with it:
the sums were still climbing after 200 shards a worker, and the tests were too short to show where.

| Share of the time that an honest fleet with a long record is in doubt | Pass rate 0.5 | One task a shard | One rollout a shard | Rate 0.0005 |
|---|---|---|---|---|
| Shiryaev-Roberts, with smaller stakes where scores tie | 54% | 95% | 86% | 100% |
| **A CUSUM beside it** (at a tail of 6 / x; we use 8) | 4% | 4% | 1% | 0.3% |

Where scores say nothing, the sum grows by 1 a shard for everyone. A CUSUM has no such drift, and a tail bound that holds for any scores.

## Probation

A convicted worker reruns a shard of a scored block, and its value takes that report's place. The bet that convicted it is played again, so a worker
that is still broken passes one round in 10,000 at most. Running every convicted worker all the time would cost a tenth of a fleet's rollouts, so
trials have a budget of 0.5% of the deals. Redoing and probation together cost 3.4% at half a deviation, and 0.3% for zeros.
