# An independent check of estimator version 3

Written from the manual alone, before reading `pooling/`, its tests or its benchmarks.

## Set-ups

900 cells drawn at random from the product below, 100 jobs each, through `clippool.pool`. The reference is Student's
interval on the honest reports of the same jobs.

- Scores: pass rates that differ by task, rare passes, percent, lognormal, t(3), normal, uneven noise, a scale of 1e-7,
  an offset of 1e6, mostly zeros, a token cap that 0.4% of tasks hit, and noise that grows with the score.
- 4 to 2,000 shards of 1, 3 or 20 rollouts. Dealt at random, in ranges, to 8 workers, one each, 60% to one, or anonymous.
- Groups: none, of 10, of 2, 5 strides, 4 blocks, or three of one shard beside the rest.
- A range, `assignment="random"`, `own_scores`, `weighting="shards"`, and the highest 2% missing, each at random.
- 1% of workers (at least one) send a value of 1e9 or 1e4 times the scale, a precision of 1e11 near or far, an n of 1e6, or zeros.

## Findings, before any fix

| | Set-up | Got |
|---|---|---|
| A | Honest, 4 shards, each a group of its own | Covers 18 to 56%, where the reference covers 76 to 97%. The scatter between tasks is lost |
| B | One rollout a shard, so no honest report claims a precision. Workers with one report claim 1e11 | Counted, 2 to 9 SE off, nobody named. With rare passes it covers 13% |
| C | A worker claims an n of 1e6 where the rest have 1 to 20 | Capped, and still counted at above an honest size. 30 shards: covers 74 to 87%, up to 11 SE off. Larger jobs: 1 to 2.5 SE off |
| D | 30 shards on 3 workers, one of which sends 1e9 | Counted, and nobody named. Mostly the interval is as vast; with rare passes it covers 0% |
| E | A worker sends zeros that lie within the honest spread | Covers 77 to 84%. The manual lists it: a plausible lie |
| F | Honest, one rollout a shard, 70% zeros, anonymous | 5 times too wide |
| G | 10 shards in percent, the best one missing, no range | Covers 69%. The manual lists it |

No honest cell named a worker in over 9 of 100 jobs.

The search for a broken bound (random and hill-climbing replacements and removals, also read from the neighbour's side, on jobs
with workers placed near thresholds) tried 98,080 neighbours of 613 jobs. None broke it. The closest reached 0.999997 of it
where the range sets it, and 0.98 elsewhere. Adding a report was tried only as the reverse of replacing one.

`compare` was tried after reading the code and after the fixes: 6 kinds of score, 20 and 200 shards, 4 lies, paired and not,
60 pairs of jobs a cell. It covered 92% or more, except with the token cap, which most such jobs never hit (68% at worst).

Journal 223 has the fixes.
