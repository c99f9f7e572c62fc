# Room in a look for shards that weigh more

**Choice: a look's room for unmet tasks is the weight of its four heaviest places. A width goal with no limit on a shard's weight is refused.**

## The problem

[A check of the estimator](224-a-second-check-of-the-estimator.md) left one wrong answer. With no `rollouts_per_shard`, and 1% of shards 50 times
the rest, a look that met none of them stopped, and covered 53%. The cause is wider than that case. The room was 4/n of the range,
scaled by the largest shard seen, which assumes that the look shows how much a shard can weigh. So we tried each other way that a shard gets weight.

100 jobs a row, of 2,000 honest shards, given to `pool_to_goal` whole. The large shards have 200 rollouts and the rest 4. Their scores differ from the rest's.

| Case | Covered before | After | Mean stop, before and after |
|---|---|---|---|
| Width, 1% large, no cap | 62% | refused; 99% if already open | 1,297; 2,000 |
| The same, cap declared | 99% | 99% | 2,000; 2,000 |
| The same, `weighting="shards"` | 95% | 95% | 100; 100 |
| Verdict, large only in the new job, no cap: the job's own interval | 61% | 100%: it is the range | 165; 100 |
| Verdict, large in both | 100% | 100% | 2,000; 2,000 |
| Verdict, large only in the baseline, cap declared | 61% | 100% | 1,259; 2,000 |
| One group of large shards, cap declared | 100% | 100% | 798; 798 |
| `equal_groups`, one group of 100 where a fifth pass, to ±0.05 | 66% | 94% | 1,364; 1,991 |
| The same, of 40, to ±0.1 | 36% | 100% | 623; 1,717 |
| Four groups of 50 where a tenth pass, to ±0.05 | 65% | 98% | 1,130; 1,898 |
| Verdict, `equal_groups`, one group of 100 | 42% | 98% | 848; 1,933 |

`equal_groups` was the worst, and nobody had asked about it. `compare` with a stopped job had the same 4/n. A `from_job` goes through the same
check and the same looks, so it had no fault of its own.

## The mechanism

A sample misses a share f of a group's tasks with chance e^(-fn). The most weight that can hide at a chance of e^-4 is thus in the four places
of the look that weigh most, each filled by the largest shard allowed. With even shards and groups by size, that is 4/n as before. For a verdict
the sizes are the pairs', which the baseline limits. The allowance for liars now uses the same weights, where it took a group's shards alike.

## With no cap

A first look of a job whose shards are all alike, and of one with 1% of huge shards, can be the same to the bit. No rule can stop one and not the other.

| Option | For | Against |
|---|---|---|
| Default to `weighting="shards"` | The manual's example of 0.5.0 still runs | Adding a goal would silently change what is estimated: 0.11 for 0.37 in the case above |
| Take the estimator's limit for an absurd size, 1,000 times the usual | Nothing is refused | No job would ever stop, and the team would learn that from its bill |
| Refuse, and name both remedies (chosen) | No wrong number | That example needs one more argument |

A verdict needs no cap, so it is still accepted. The refusal is only of new jobs: a repeated submit finds one that 0.5.0 took, which now runs whole.

Stored results must still verify, so results with a goal have `estimator_version` 4, and all others keep 3.

## Not done

- Under `equal_groups` the order still gives each group its share of the shards, so a small group makes a job stop late. Equal numbers from each
  group would stop sooner, but stored results depend on the order.
- A stopped job's `clip_bound` is still the range's. The look is a known part of any later one, which suggests a bound smaller by that share. But
  a later look may cut those very reports as far from the rest, so that is no proof.
