# A second check of estimator version 3

It looked where journal 222 did not, and at four leads. The findings are as first seen.

## Findings

| | Set-up | Got |
|---|---|---|
| A | One of 19 or 600 workers sends 5% of 2,850 reports, and claims 10,000 times the rest's precision | It sets the cap by itself, and nothing is flagged. `weighting="precision"` covers 0%, at a 25th of the right width. 0.4.0 flagged them all |
| B | The job's only worker claims 1e9 on 5% of its reports | The same. It is its own witness, so they are not absurd |
| C | A worker's 10 costs of 300 are 1/1000 of the usual, lognormal(1) | Never named, 0.6 SE off, covers 90% |
| D | A tenth of the workers lie far out on only some shards, in small groups | They get votes and raise the fence. 6 of 90 such cells cover 28 to 90% |
| E | Honest, a group of under 8 shards that all tie, such as 0 passes in 100 | Its interval has no width, and covers 66 to 71%. Two such groups give the job 0.5 ± 0 |
| F | A job with `stop`, where 1% of shards have 200 rollouts and the rest 4 | A look that met none stops: covers 45 to 53% (91% for a verdict with the cap declared) |
| G | The same with 3% | One changed report moved the estimate by 3.5 times `clip_bound` |
| H | Paired `compare` of costs, 400 shards | Covers 88 to 90% if lognormal, and 80% if 1% of tasks run away. It lacked a job's allowance for one dominant shard |
| I | Paired `compare`, 5% of workers with three shards each send zeros | Covers 70%, and 55% for cost |
| J | One worker of 12 sends 1,000 for a second metric that is near 2, without `judge` | Counted. Unpaired `compare` covers 62 to 70% at 40 shards |
| K | `interval_these_tasks`, 450 cells of 150 jobs: 10 kinds of score, 10 to 500 shards of 2 to 20 rollouts | 261 of 270 honest cells cover 90%. The other 9 have rare spikes, mostly unseen (81 to 89%). With a worker, or 1% of them, sending zeros, 81 of 180 cover less, down to 11% |
| L | `report_scores` with dicts | `unscored` follows the first key. Even in the right order, a first rollout that lacked that key changed it |

What held:

- Adding a report: 32,940 additions to 549 hostile jobs, half of them by climbing, broke no bound, though the claim does not cover them.
- Stopping: 60 cells of 120 jobs (five kinds of task; a width, no change, and a loss just past the margin; groups; liars). All cover
  92% or more, with at most 7% wrong verdicts. Carrying on twice, to stricter margins, gave a false verdict in 2.0% of 500 jobs.
- `compare` of two metrics, 52 cells of 60 pairs: absurd values, claims and sizes (fixes B to D of journal 223), sole sources, missing
  shards and scores. Small jobs with zeros or unseen runaways were also low: 85% and 38%.
- An attacked cell that seemed to fall to 92% was chance: it covers 95.5% of 2,000 jobs.
- With two far-apart groups, 25 of 30 broken workers are named on average. The interval covers 98%, so only naming suffers.

## Changes

| | Change | After |
|---|---|---|
| A | With five workers, three must reach the cap's level. It is never below the median claim | All flagged; covers 90 to 97% of 30 jobs |
| B | Claims of absurd size never set the cap, even if shared | All flagged; covers 87% of 30 |
| C | The rank test starts at √k/3 reports, from 7 to 14. Fewer hardly move the mean | Named in every job |
| D | Far reports that share workers three times as often as by chance are a doubt | All 90 cells cover 93% or more |
| E | Deleted the least size of a tied group | Covers 100%. The job's width is unchanged |
| F | A look's room for unmet tasks counts them at the declared cap, or at the largest shard in the look or baseline | Covers 100%, by running whole. With no cap and no baseline, still 53% |
| H | Pairs get the same allowance | 93% and 90% |
| L | The fullest dict gives the first key | |

A change moves the third worker's largest claim by one rank, so the cap keeps its strict and lenient sides. A search aimed at it
(27,600 neighbours of 690 jobs) broke neither the bound, nor those sides, nor any weight's limits.

On the 348 honest cells, one moved by over a tenth (an error of 0.56 to 0.65 SE). Of the 240 attacked cells, 238 cover 90%, from 235.

| Calls to pool 2,000 shards, clean and with liars | Before | After |
|---|---|---|
| Pass rates | 782, 899 | 782, 903 |
| Normal | 779, 1,073 | 771, 1,068 |
| Costs | 930, 1,051 | 913, 1,014 |
| Single rollouts | 802, 916 | 814, 920 |
| Rare passes | 818, 957 | 851, 994 |

**What failed.** For D, counting every report past 7 typical distances missed rare passes, where each honest pass is that far. Only
the farthest tenth count. Letting any far group account for its reports left 87%, until a sole source's group could not.

## Not mended

- **G.** A stopped job's bound assumes that a later look is near this one. Only the range could be proved, and says nothing.
  **Changed later:** a bound that can be passed breaks promise 4, so a job that stopped early now publishes the range's.
- **I, J, K,** and B where the lone worker also shifts those scores. They are plausible lies, or follow from rule 4. Room for 1% of
  workers lying, as a look has, would take most of what `interval_these_tasks` gains. I did not measure how much.
- **L.** No count of `unscored` is right for every choice of first metric, and a reporter never reads the spec. With another key
  first, coverage can be too low. It can be too high if some rollouts are `None` and others lack only the first metric.
- **The 18 honest cells of journal 223** that are past 1.1 times 0.4.0's width or error. All cover 95%. Where one worker fails 90% of 200
  shards the error is still 7.2 SE. My guess is that its own reports in the reference blunt the rank test, so it is only partly faded.
