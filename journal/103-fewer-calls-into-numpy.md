# Fewer calls into numpy

## The problem

Under load, pooling a job had become the service's largest cost. On 60 jobs captured from `simulate tenfold` (2,000
shards, 1,000 workers of which 5 lie, 1% missing), `conclude` took 3.2 ms, against 0.6 ms for version 1 in C. The aim
was 1.2 ms with no answer changed. **It reached 2.2 ms.**

## Method

The old and new packages ran in one process, in random order on the same job, timed by thread CPU time. The machine had
a load of 50 to 90 on 32 cores, so times varied twofold while the median ratio held to about 0.01. The heap was kept warm
as the server keeps it. Without that, page faults more than double the time of 100,000 shards.

After each step, the results of 4,147 jobs were compared as JSON, and at the end those of 11,947 from another seed:
`tests/pooling/hostile.py`'s three kinds, every calibration set-up and family, and captured jobs. All have the same bytes.

| `pool_planned`, tenth percentile | Before | After | Median ratio |
|---|---|---|---|
| The captured jobs | 3.1 ms | 2.2 ms | 0.70 |
| 2,000 honest pass rates, 600 workers | 1.9 ms | 1.5 ms | 0.80 |
| The same with no names | 1.2 ms | 0.9 ms | 0.76 |
| The same with names and ten groups | 2.8 ms | 2.5 ms | 0.90 |
| 2,000 shards of uneven noise | 2.6 ms | 2.2 ms | 0.84 |
| 30 shards, 10 workers | 1.2 ms | 0.9 ms | 0.76 |
| 100,000 shards, 1,000 workers | 20 ms | 20 ms | 0.96 |

## Each change alone

As a share of the old time. The first four were measured by putting the old code back, the others as they were added.

| Change | Captured | Honest |
|---|---|---|
| `chance.py` and `doubt.py`: readings share what weights do not change, and finish each group in plain floats | 10% | 5% |
| `suites.py`: a pattern is built only if three possible witnesses' reports share a part | 7% | 0 |
| `size_caps` stops if the least and the most n give one cap, as a declared `rollouts_per_shard` usually makes them | 5% | 0 |
| `widen` does both ends at once, and skips unscored rollouts if there are none | 2% | 0 |
| One group's counts and ranks are ints, and `Segments.at` then indexes directly | 5% | 6% |
| `some` and `every` count where `any` and `all` reduce | 1% | 2% |
| The rest, by difference: no seventh vote or unit without ties, no quorum without liars, nothing to regain if nobody leans | about 1% | about 7% |

Building a `ShardSet` with fewer calls is in none of these rows, and did not move `conclude`'s ratio beyond the noise.
The package grew by about 150 lines.

## What failed

- `argmax` in place of `max`, fading only the reports past the fence, caching `are_in_proportion`, and keeping a
  template for `cell_max`: each under 1%, and dropped.
- A smaller `np.setbufsize`, so that broadcast operands are not copied: nothing. It seemed to give 3 to 10% at first, along
  with `some`, because the variants that shared their code also kept it in the processor's caches.
- Stacking three arrays of reports to square and sum them at once: slower for 100,000 shards, from page faults.
- A shorter `fade`, and `fsum` over groups: with one other reordered sum they changed the last bits of 8% of results. That
  would have needed a new `ESTIMATOR_VERSION` for no measurable gain, so the old order of operations came back.

## Why not 1.2 ms

A job of 30 shards takes 0.9 ms and one of 2,000 takes 1.5 ms, so most of the cost is per call and not per report. Many of
the calls carry the bound's two extra rows, or are arithmetic on spans of three numbers. Liars and missing shards add
0.7 ms, in readings and searches whose answers are needed. No function has over 4% of the profile.

Native `fade`, `loosened`, `Segments.at` and sums by worker would decide nothing, but they are only about an eighth of the
profile. The light client pools with no compiler, so each would also need a twin in Python. They were not built.

Two ways remain, both untried. A reducer with many jobs to close could pool them as segments of one array, and pay for
each call once. Or rules could go, which changes answers.
