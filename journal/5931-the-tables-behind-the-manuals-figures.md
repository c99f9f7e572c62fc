# The tables behind the manual's figures

The manual keeps the few figures that a user decides by ([5930](5930-halving-the-reference.md)). These are the whole tables, as they stood in it before 0.16, each with its command. None was run again for this entry.

## Lost draws

Each row sums up some kinds of synthetic job, with 400 jobs of each kind. They have 100 to 2,000 shards of 1 to 20 rollouts, with tasks that differ or are alike.
The large jobs have 10,000 shards of two or four rollouts, and there are 100 of each kind.
Failures or passes take five times as long, or the score is a cost that grows with length. About a tenth of the first draws are lost, unless the row says otherwise.
Bias is in the standard errors of a fault-free run with the same first draws, and width is the median over that run's. Each cell has the worst kind, but for `clip_bound`.
The figures do not depend on the hardware. Every kind was looked at, on other seeds, while the correction was designed.

```sh
python -m benchmarks.lost_draws --seed 2813  # and "10000 x" --trials 100 --seed 2810 for the large jobs
```

| Faults | Kinds | Bias, uncorrected | Bias | `interval` covers | `interval_these_tasks` | Width | `clip_bound` in standard errors: median and worst kind |
|---|---|---|---|---|---|---|---|
| Preemption at any moment, of stand-ins too | 30 | 15.8 | 0.03 | 92% | 94% | 1.12 | 2.0, 17 |
| A wave that censors many draws at one age | 30 | 15.8 | 0.10 | 94% | 94% | 1.23 | 1.8, 18 |
| Slow workers | 30 | 3.0 | 0.05 | 93% | 94% | 1.08 | 1.1, 16 |
| The same, with only their ages divided by their slowness | 4 | 0.7 | 0.24 | 95% | 90% | 1.05 | 1.2, 3 |
| Lengths with a heavy tail: lognormal, with a sigma of 1.5, or 1 for costs | 20 | 21.5 | 0.14 | 92% | 92% | 1.53 | 13.0, 36 |
| Shards of 20 that are lost whole | 4 | 0.8 | 0.02 | 93% | 93% | 1.07 | 1.9, 4 |
| 20 groups | 4 | 13.1 | 0.19 | 96% | 95% | 1.46 | 21.8, 33 |
| Three tenths preempted | 4 | 13.9 | 0.13 | 96% | 97% | 1.80 | 7.6, 35 |
| 2% of the slow outcomes also crash | 4 | 4.5 | 0.51 | 96% | 99% | 2.89 | 2.3, 12 |
| All shards start at once, and twice the whole fleet goes | 4 | 8.1 | 0.08 | 94% | 94% | 1.01 | 2.9, 9 |
| A wave on the hardest tasks, which are sorted, with no groups declared | 4 | 1.8 | 0.12 | 98% | 95% | 1.04 | 2.4, 10 |
| The same, with tasks in any order | 4 | 1.8 | 0.04 | 96% | 96% | 1.02 | 3.1, 8 |
| Large jobs: preemption at any moment, and lengths with a sigma of 1 | 6 | 18.2 | 0.14 | 95% | 93% | 1.86 | 17.7, 205 |
| Large jobs: a wave at one age | 6 | 6.6 | 0.04 | 92% | 92% | 1.02 | 2.7, 11 |
| Large jobs: a wave on the hardest tasks | 6 | 3.5 | 0.17 | 93% | 96% | 1.07 | 1.8, 10 |
| Large jobs: twice the whole fleet goes | 6 | 20.9 | 0.43 | 96% | 96% | 1.36 | 8.3, 19 |

With crashes that depend on the outcome no estimate can be unbiased, and the interval covers. If you divide a slow worker's ages by its slowness, divide its lengths too.
The last row's bias is a known issue, which no estimator can remove. It grows with the job, to 0.8 on 33,000 shards, where intervals covered 96% or more at a width of up to 1.6.

## Small samples

The cases of passes have a range of 0 to 1, and most have 20 rollouts a task. Those with a quiz, workers or costs give one group's interval.
All were looked at, on another seed, while the estimator was tuned.

```sh
python -m benchmarks.small_samples --trials 400 --seed 1772
```

| Case | Covers | Median width |
|---|---|---|
| 20 groups of one shard of 100 rollouts | 100.0% | 0.349 |
| 20 groups of one shard of 500 rollouts | 100.0% | 0.345 |
| An equal group of 2 skewed tasks | 100.0% | 0.527 |
| An equal group of 3 skewed tasks | 99.8% | 0.431 |
| Ten equal groups of 20 tasks | 96.2% | 0.074 |
| 30 equal groups of 2 hard tasks | 100.0% | 0.113 |
| 1.5% of 100 tasks always pass, and others by luck | 99.0% | 0.0544 |
| A tied group of 30 beside a quiz | 100.0% | 0.172 |
| 20 single rollouts that pass 85% | 97.2% | 0.351 |
| 200 tasks that differ | 97.8% | 0.105 |
| 10 shards of 100 rollouts that are alike | 100.0% | 0.306 |
| One of 4 workers passes 30% for 60% in a group of 60 | 97.2% | 0.324 |
| One of 5 workers passes 50% for 80% in a group of 100 | 96.5% | 0.266 |
| 4 sound workers in a group of 60 | 97.8% | 0.232 |
| 30 sound workers in a group of 200 | 98.0% | 0.11 |
| `compare`: 5 costs of sigma 1.5 that rise 10% | 94.6% | 2.83 |
| `compare`: 5 costs of sigma 1 that fall 20% as others double | 99.9% | 1.89 |
| `compare`: 5 costs of sigma 1.5 that halve | 100.0% | 12 |
| `compare`: 5 costs of sigma 1 that do not change | 98.2% | 0.71 |
| `compare`: 20 costs of sigma 1 that fall 20% | 97.8% | 0.59 |

The room for an unseen task costs most where tasks are alike and passes are rare. With 2,000 tasks that each pass 0.1% of the time, the interval is three times as wide as it would be without.

## Shared shards

Each row has 400 jobs of 2,000 shards of 20 passes, on 600 workers (`python -m benchmarks.shared_shards --seed 2051`). Bias is in standard errors, and width is over that of a job with no fault.

| Workers | Bias | Covers | Broken workers named | Jobs that name a sound one | Width |
|---|---|---|---|---|---|
| Sound, and rollouts are dealt at random | 0.00 | 94.0% | 0% | 0.2% | 1 |
| Sound, and a fifth take only the tails of slow shards | 0.00 | 94.5% | 0% | 0.0% | 1 |
| Sound, with a name for each rollout | 0.00 | 94.0% | 0% | 0.0% | 1 |
| A tenth score 0, on whole shards | -10.86 | 99.2% | 0% | 0.0% | 6.99 |
| The same, on rollouts dealt at random | 0.00 | 98.5% | 100% | 0.0% | 3.23 |
| The same, with `assignment="random"` | 0.00 | 96.8% | 100% | 0.0% | 1.01 |
| A tenth lose half of their passes, on whole shards | -5.44 | 97.8% | 0% | 0.0% | 3.88 |
| The same, on rollouts dealt at random | -2.00 | 99.5% | 50% | 0.0% | 2.38 |
| The same, where only the tails of slow shards move | -5.32 | 97.8% | 0% | 0.0% | 4.07 |

## Doubted workers

Each cell has the coverage of 95% intervals for a true difference of 0, and their mean width. The fleets are simulated, with a record of 50 jobs and
400 seeds (`python -m benchmarks.record pairs 400 2000`). A worker that "keeps 80%" loses a fifth of its passes.

| Fleet | Of | No record | `avoid` is ignored | `avoid` is followed |
|---|---|---|---|---|
| A tenth of 600 keep 80% | `compare` | 40%, 0.021 | 98%, 0.031 | 97%, 0.018 |
| | A goal | 74%, 0.033 | 99%, 0.042 | 99.5%, 0.027 |
| A fifth keep 75% | `compare` | 55%, 0.048 | 98%, 0.060 | 98%, 0.019 |
| | A goal | 75%, 0.068 | 99.8%, 0.072 | 99.5%, 0.028 |
| Two fifths keep 75% | `compare` | 0%, 0.080 | 98.5%, 0.121 | 98%, 0.017 |
| | A goal | 0%, 0.125 | 99.5%, 0.129 | 99%, 0.029 |
| A tenth of 100 are off in each job, with single rollouts | `compare` | 69%, 0.17 | 98%, 0.20 | 98%, 0.12 |
| | A goal | 75%, 0.22 | 97%, 0.24 | 98.5%, 0.15 |
| A tenth of the baseline's 300 keep 80% | `compare` | 54%, 0.033 | 98.5%, 0.042 | 98%, 0.040 |
| | A goal | 74%, 0.041 | 99%, 0.050 | 99%, 0.048 |
| 600 sound workers | `compare` | 95%, 0.016 | 95%, 0.016 | 96%, 0.016 |
| | A goal | 99.5%, 0.025 | 99.5%, 0.025 | 100%, 0.025 |

With a tenth of the workers half a deviation off, the intervals of 200 jobs in a row covered 95% from an empty record, and 44% with none. The first ten covered 52% (`waves 12 2000`).
Sound fleets had a doubted worker up to 4% of the time, and were under 0.1% wider. If each worker always had the same tasks, those figures were 8% and 2% (`sound 100 2000`).
Nine in ten workers that keep 80% were doubted after 31 jobs, and once mended were free after 59 more. If `avoid` was followed, that took 43 and 132 (`mending 9 2000`).

## Stopping

Jobs have 2,000 shards, on 600 workers. Savings are net of work in flight, and verdicts have a margin of 0.02.
`python benchmarks/stopping.py` simulates 1,000 jobs a case. `python -m benchmarks.stopping_cluster` runs the same cases on three local
nodes and real workers, whose rollouts are sleeps. It had four busy cores. Beside its misses is their 95% interval. The cluster's figures
are of release 0.5.1, whose verdicts had no room for shifted workers.

| Case | Simulated: missed | Saved | Cluster: missed | Saved |
|---|---|---|---|---|
| Tasks differ, to ±0.03 | 4.0% | 74% | 1 of 100 (0.2–5.4%) | 74% |
| A gain of 0.05 | 0% | 76% | 0 of 100 (0–3.7%) | 91% |
| No change | 0.4% | 0.3% | 3 of 100 (1.0–8.5%) | 29% |
| 1% of tasks pass, to ±0.01 | 0% | 53% | 0 of 100 (0–3.7%) | 52% |
| Eight groups, to ±0.03 | 1.8% | 88% | 6 of 300 (0.9–4.3%) | 88% |
| A small group that weighs half, to ±0.08 | 0% | 31% | not run | |
| Very slow failures, to ±0.03 | 3.5% | 75% | 5 of 200 (1.1–5.7%) | 63% |
| 1% of workers lie, to ±0.03 | 4.1% | 74% | 15 of 300 (3.1–8.1%) | 74% |
| They lie at once, to ±0.03 | 5.8% | 74% | 10 of 200 (2.7–9.0%) | 74% |
| They lie at once, with no change | 0% | 0% | 5 of 100 (2.2–11.2%) | 23% |
| Random pairs of real models, resampled to 2,000 tasks: LiveCodeBench | 0% | 60% | 0 of 100 (0–3.7%) | 84% |
| The same: SWE-bench | 0% | 51% | 1 of 300 (0.1–1.9%) | 74% |
| The same: CRUXEval | 0% | 45% | 0 of 100 (0–3.7%) | 73% |
| Pairs within 0.02 on SWE-bench (100 simulated jobs) | 0% | 0% | not run | |

With no change, each miss was a false verdict. The real pairs take `--public FOLDER`.

## Comparisons

Among 20 equal models on 400 tasks, some table shows a false win in 4.4% of 1,600 simulated sweeps, and in 3.9% of 20,000 with five groups. With missing shards or broken workers as well, it is 0.6% and 2.4%
(`python -m benchmarks.questions 1600 400 5000 false_wins`).

These are the seconds to rank 50 jobs of 2,000 tasks, over nine sweeps of `python -m benchmarks.ranking` on an AMD EPYC machine. The cluster ran on the same cores.

| Cores | SDK | Command | HTTP | Command, on CSV files |
|---|---|---|---|---|
| 8 | 1.3 to 1.8 | 1.6 to 2.2 | 1.3 to 1.7 | 1.5 to 2.1 |
| 2 | 2.7 to 3.8 | 2.6 to 4.0 | 2.5 to 4.2 | 3.6 to 4.8 |

Those models differ, and have five groups. Some sweeps also have missing shards or broken workers. Equal models, or no groups, need fewer comparisons. Only Linux uses more than one core.

A job that has a goal, or other tasks or groups than the rest, is compared in full with every other. So is each job if some group has under 10 tasks. A pair of this size takes 3 to 8 ms.

Each figure's interval, and that of its difference, held the truth in 93% to 100% of 400 simulated runs of 400 tasks. The set-ups were plain, with groups, with missing shards, with broken workers,
with lost draws, and with shared shards (`python -m benchmarks.questions 400 400 5000 figures`).

### On awkward data

`python -m benchmarks.awkward` asks every question of 100 tasks, over 400 seeds for each kind of data. The figures are the result's mean, `compare`, pass@3, pass^3, a ratio and three quantiles,
with their differences, overall and in each group. A false pass is of a model that is worse by just the margin. A false win is among 8 equal models. The better model has 0.4 more in log-odds.

| Data | Least coverage | False passes | False wins | The better model wins |
|---|---|---|---|---|
| Rare passes | 95.8% | 1.5% | 0.0% | 10% |
| Rare failures | 96.0% | 0.8% | 0.0% | 8% |
| All or nothing | 95.0% | 2.8% | 0.2% | 78% |
| Small groups | 93.8% | 3.2% | 2.0% | 76% |
| Small, hard groups | 94.5% | 0.5% | 0.2% | 30% |
| 20 rollouts and 3 | 94.5% | 3.5% | 2.8% | 56% |
| 3 to 20 by task | 94.0% | 0.0% | 1.8% | 73% |
| Preemption | 96.0% | 0.8% | 4.8% | 86% |

Between two runs of one model, `regressed` listed a task in at most 1 of the 400 seeds of each kind, and in 2 of all 3,200.

## Public results

LiveCodeBench and SWE-bench were used to tune the estimator, and the other two were not. In every cell with no miss, each run
matches both figures to two decimals of a standard error. Each miss is an estimate 0.27 to 0.88 standard errors low, with a `stderr`
0.57 to 0.86 times the textbook's, and an interval that holds the mean. In LiveCodeBench's, chance gave one worker three of the few
solved tasks. In SWE-bench's, one or two tasks that used up to 15 or 46 times the median were down-weighted. `own_scores` cuts nothing.

In the median run, `interval` is 1.02 times as wide as the textbook's ±1.96 standard errors for pass rates, 1.07 times on LiveCodeBench's hard tasks, and 1.04 to 1.10 times for
API calls and costs. That was not measured on AlpacaEval.

## Placement

A sweep of 30 checkpoints of 10 jobs on six workers is timed beside an ideal schedule, which has no delays, loads each checkpoint once, and shares the work out evenly.

| Sweep | Times the ideal | Loads |
|---|---|---|
| Real workers: loads of 3 s, and 10 s of work for each checkpoint | 1.04 | 30 |
| Loads of 1, 10 or 60 s, and 25 s of work | 1.01 to 1.03 | 30 to 32 |
| Submitted benchmark by benchmark, or with three new leaders, or with no `@clippool.loads` | 1.02 to 1.03 | 30 |
| Checkpoints that differ ten times in speed | 1.04 | 36 |
| One slot, and whole shards | 1.07 | 32 |
| 64 slots, and rollouts of 20 s with a long tail | 0.97 | 34 |

The first row is one run of `benchmarks/checkpoint_sweep.py`, on three cores. The others are the means of three seeds of `benchmarks.scheduler_sweep`, in virtual time.
A worker's slots stand idle while its last rollouts of a checkpoint end, and so do the ideal's. With 64 slots and a long tail, that alone takes half as long again as full slots would. A job may give up its overdue draws, and so beat the ideal.
Each affinity is dealt by itself. With 200 of them on 1,000 workers, a rollout costs the leader about four times its usual CPU.

Preemption stops the youngest draws, and lists each with its age. In `benchmarks.scheduler_preemption`, urgent jobs stop over a third of a job's 600 rollouts, whose failures or passes take five times as long. These are means of 150 seeds, in standard errors.

| Slow outcome | Bias of the plain mean | Of the estimate | Its intervals cover | The urgent jobs' bias | Theirs cover |
|---|---|---|---|---|---|
| Failures | 3.65 | 0.00 ± 0.07 | 98% | 0.00 | 98% |
| Passes | -3.64 | -0.08 ± 0.04 | 98% | 0.00 | 97% |

## Simulated load

`clippool simulate agents` is a small lab, with the same faults, audit and figures. One team submits 200 jobs of 30 shards of 4 rollouts at once, to 64 workers of 16 slots.
Rollouts take 3 s on average. Two workers are 20 times slow, a wave takes one of eight zones, and no node is lost. It runs each `--world` with each `--function`, for two or three minutes each.

| `--world` | Rollouts |
|---|---|
| `slow-passes` | 60% pass, and a pass takes five times as long |
| `slow-failures` | 60% pass, and a failure takes five times as long |
| `cost` | The score is the rollout's log-normal length, with no `value_range` |

Latency has no limit here, and shard functions (`generator` and `list`) are held only to the limit on coverage. With `--failures-crash`, crashes depend on the
outcome and no estimate can be unbiased, so bias and width have no limit. `--broken 0.05` adds workers that quietly make half of their scores 0.

These are single runs of `--seed 11`, on five cores of a virtual AMD EPYC. Bias is in standard errors, and width and time are over the ideal.

| Function | Largest bias | Least coverage | Largest width | Time of the mean job | Extra rollouts |
|---|---|---|---|---|---|
| `rollout`, in each world | 0.10 | 94.5% | 1.07 | 1.13 to 1.15 | 0.5% |
| `generator`, with slow passes | 0.04 | 99% | 1.04 | 2.1 | 24% |
| `list`, with slow passes | 0.03 | 97.5% | 1.38 | 2.2 | 25% |

Both run `tenfold` with a map phase of 10 s at any rate. `capacity` steps the rate up or down by half, and then
narrows the gap to `--within`. A rate holds if, for `--hold-s` (300; shorter holds flatter it), p99 is under 1 s, the run is valid,
and the largest reducer's memory in the last quarter is within 10% and 20 MB of that in the second.
Memory is known only on its own cluster.

`surge` runs at 0.8 of `--capacity`, then at `--times` that capacity for `--surge-s` (120), then at 0.8 again. Its
target is met if the jobs that finish come to 90% of capacity, p99 of those not refused is 1 s at most, every submit is
answered, and no job that starts 5 s after the surge is refused or takes 1 s. `--kill` kills a node for the surge's middle third, and the target is then 70%, 1.5 s and 10 s.
Progress lines leave out refused jobs.

Three reducers on three virtual cores of an AMD EPYC held 72 jobs a second, and did not hold 80. With `--reducers 1 --capacity 72 --times 5 --kill`, they **met the target in two runs of three**. Every result was exact.

| Finished | p99 in s | Unanswered, of 46,656 submits | Normal after, in s |
|---|---|---|---|
| 104% | 0.81 | 0 | 3.4 |
| 106% | 1.12 | 0 | **13.4** |
| 100% | 0.80 | 0 | 4.1 |

`python -m benchmarks.slow_node` times jobs while one node gets 5% of a core. `python -m benchmarks.crowd` times them while 40,000 one-shot HTTPS clients report at once.
On a busy machine, p99 was 0.06, 0.12 and 0.46 s beside the slow node, and 0.35, 0.41 and 0.40 s beside the crowd. Three reducers saved all of the crowd's reports in 136 to 152 s.

In `crowded`, two million-shard jobs stay half reported, one with 16 metrics. Two stay empty, and others run to their results one
after another. On its own cluster, one more is restored again and again. Two clients peek, six read reports, progress and the listing,
25 ask for the reports and never read them, and 200 streams stop one byte short of an 8 MiB frame. The figures are those of the small jobs.

`clippool simulate zone-loss --by kill` starts nine nodes in three zones, with TLS and 2 ms added to each round trip between zones. At the peak, the zone of the ledger's leader is killed.
With `--by cut` it is cut off, and with `--by wipe` it loses its disks too. It returns after 40 s, while the load goes on. Beside the gates above, no submit or result may take over 3 s,
no partition may be unavailable or moving at the end of the outage, and every node must become healthy by itself. The run needs root, iproute2 and nftables, and about 20 cores.

On 32 cores, with `--processes 12`, every gate passed. The slowest of 1,200 jobs took 0.56 s with a kill, 0.56 s with a cut, and 0.52 and 0.45 s with wiped disks.

## The worker

These are from `worker_cost`, `inspect_cost` and `lm_eval_cost` in `benchmarks/`, on three cores of a busy AMD EPYC machine. The journal has more.

| Rollouts | CPU for each, over all of the worker's processes | With no worker |
|---|---|---|
| Brief and `async`, at about 20,000 a second | 50 µs | 8 µs |
| `async` timers of some seconds, at 30 to 130 a second | 400 to 500 µs | 210 to 290 µs |
| Brief, in threads | 180 to 760 µs, or 670 to 1,260 with a command | |
| Inspect's, of ten model calls | 88 ms | 75 ms |
| lm-eval's documents, in shards of 50 and of one | 0.24 and 1.2 ms | 0.09 ms |

With 256 rollouts at once, each of ten calls to a mock model, a worker took 1.13 times the memory of plain Inspect, and 0.9 to 1.1 times its
CPU, in three runs of `benchmarks/inspect_cost.py`. With 2,048 rollouts of one call each, it took 1.35 times the CPU in one run.

## Inferring the end of a map phase

The job waits for at least 1.8 s of silence. It waits longer if its latest shards came far apart, or if it has paused
before, as between two waves of shards. It adds 10 s, once, if a missing shard has a recorded failure, or if the whole fleet
fell silent with over 3% of the shards missing. It also leaves time for resends after a fault in the cluster. A few slow
workers cannot keep a large job open. After a `redo` or a `from_job`, the wait begins with the first new shard.

| Map phase | Wait after the last healthy shard, p99 | Healthy shards counted |
|---|---|---|
| 10 s | 2.0 s | 100% |
| 10 s, in equal waves, with 5% of workers slow | 14 s | 100% |
| 1 hour | 310 s | 99.96% |
| 1 hour, with 200 shards of heavy-tailed times | 1,507 s | 99.19% |

These are from `python experiments/closing_rules.py --seed 7 --jobs 300`, on synthetic arrivals of 2,000 shards from 600 workers, 1% of
them slow. So a long job that nobody closes loses minutes, and a small one can lose its last shard or two, which are listed in `missing`.
