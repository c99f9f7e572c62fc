# One table of evidence

## The problem

[5041](5041-tests-of-workers-in-a-cell.md) tested pairs of draws, on one metric, for as long as a worker's run and its leader lasted. It had no probation, no waiting for a verdict and no `unvouched_workers`.
0.15 had those, in ranks, screening, cross-checks and shares. [5241](5241-old-tests-of-workers.md) says what became of each of its tests.

## What was built

- **One statistic.** A block of scores is ranked, and each of 0.15's 14 bets pays its share of the block's mean. Pairs could win only 0.6 a shard, so a shard function that scores zeros would have needed 30 shards. About 10 now suffice.
  Stored verdicts keep the meaning of their `bet`, and 0.15's stored evidence is read.
- **Three readings** of a draw with no score: the least, the most and the median. Each has its own CUSUM, and the kindest counts. That replaces 0.15's rules for uneven losses.
- **One kind of replay,** for checks and probation. A batch is a job with no table and a new seed, whose draws are all trials.
- **A check runs only for a job that waits.** Draws that count are free evidence. Replays fell from 2.3 to 6.4% of the draws to 0.5 to 0.9%.
- **A hold only withholds `over`.** So a job that waits has saved all of its scores.

## Time to catch a broken worker

On 0.15's fleet and seeds (`cell_evidence power 8 200`). Each cell has now, and then 0.15. A suspect of 0.15 spent its slots on replays, so it began fewer draws for jobs in the same time.

| It loses | Convicted, of 8 | Seconds | Its draws for jobs | False scores in results | Replays |
|---|---|---|---|---|---|
| All its passes | 8, 8 | 57, 74 | 279, 202 | 0, 0 | 0.5%, 2.3% |
| Half | 8, 8 | 114, 121 | 552, 274 | 2, 1 | 0.5%, 3.9% |
| Three tenths | 8, 8 | 179 | 854, 482 | 20, 29 | 0.9%, 6.4% |
| Half, in shards of 20 | 8, 8 | 107 | 512, 408 | 0, 0 | 0.5%, 2.6% |
| Half, of all-or-nothing tasks | 8, 8 | 88 | 404, 270 | 0, 0 | 0.6%, 5.9% |
| Half, as a generator with 4 shards of 100 | **7**, 8 | 142 | **400**, 200 | 17, 0 | 11%, 11% |

The last row is worse: its check begins only when the job ends. A fleet of 16, 128 and 8 slots is weak too, with 7 of 8 after 828 s, since thinning leaves few shards with two workers. 0.15 was not run on that one.
Most of the time is the wait for ripeness. A shorter wait would hide the passes of hard tasks, where those are slow and rare.

On eight kinds of sound fleet, 326,000 draws brought no conviction and no replay, and at most 8.1 of the 18 that convict (`cell_evidence sound 2 200`).

## What failed

| Tried | What happened |
|---|---|
| Dropping the draws of a worker that died before they were ripe | With 4 of 12 broken and the rest preempted, the broken ones became the majority, and **a sound worker was convicted**. Its draws are now kept, and its lost ones have three readings |
| Taking every draw that outlasts 97% for unscored | A worker whose zeros take longest had only unscored draws. One with many old draws now gets four times as long |
| Dropping a job's records when it is read again | Each conviction threw away the evidence on the other broken workers, and they came 20 s apart |
| Probation on ranks within each set | With honoured seeds a mended worker ties with its controls, and never passed. It is now ranked across the batch |
| Probation on the bet that convicted | That is often too bold, and broken workers lost it. Half of it is played |
| An alarm from any 3 workers | In the lab, 4 of 1,710 held every job for up to 36 s. It now takes 1% of the fleet, and a job that they could move |
| A hasty worker's allowance by time | It grew with the log of the others' first draws. It now follows their scores, and its head start is a debt |
| Charging a report to a worker whose lost draw has no age | Final results named convicts whose draws were all void |

## Slow workers and waves

On 0.15's fleets and seeds (`cell_draws`), now and then 0.15. Rows with a star were measured before the last changes to the test of slowness.

| Fleet | Bias | Width | Last job over its ideal | Extra rollouts |
|---|---|---|---|---|
| 12 small jobs, 1 of 12 slow | +0.01, +0.01 | 1.00, 1.00 | 0.99, 1.07 | 2.2%, 1.4% |
| With heavy tails | +0.02, +0.01 | 1.00, 1.00 | 1.04 (2.0 at worst), 1.41 (2.4) | 3.0%, 0.3% |
| With generators | 0.00, +0.02 | 1.00, 1.00 | 1.19, 1.26 | 1.8%, 5.1% |
| A new fleet, 300 x 1 * | +0.04, +0.07 | 1.05, 1.05 | 1.05, 1.16 | 10.8%, 10.9% |
| 20 x 20 * | +0.15 ± 0.10, -0.10 ± 0.09 | 1.00, 1.00 | 1.06, 1.08 | 10.3%, 12.0% |
| Waves, single rollouts | +0.12 ± 0.07, +0.09 ± 0.06 | 1.05, 1.07 | **1.11**, 1.02 | 1.5%, 1.3% |
| Waves, heavy tails | +0.02, +0.01 | 1.31, 1.35 | **0.89**, 0.74 | 1.5%, 1.4% |
| Waves, three groups * | +0.10, -0.04 | 1.09, 1.13 | 1.14, 1.10 | 1.4%, 1.5% |
| Waves, Zipf sizes * | -0.02, +0.12 | 1.12, 1.16 | 1.07, 1.05 | 0.9%, 1.6% |

- 5041's 2.05 was of another fleet than 0.15's 1.41. On the same one, a small fleet now needs 9 of evidence for 12. The extra rollouts there are stopped draws, which 0.15 waited for, and trials.
- A small fleet beats 50 times in a draw's length, so fewer scores die with their workers. A worker that had notice is given up after 2.5 s. Before that lease, the row of single rollouts took 1.19.
- "6.9% for a small job" has a floor of 6.4%, the slow workers' first draws. 0.15 took 6.4%, and the scheduler takes 6.8%.
- A worker that runs most draws sets the hazard. It is now left out once the rest end far more than their share. With 128 slots beside two of 4, it is found in the first job, which takes 15 to 17 s.
- With ten workers 5 times slow, they were found one by one, and each looked harmless to stop. Three runs of six were off by 0.5 to 0.9. The odd and the stopped ones now count together, and one run of six is.

## The known biases, again

In standard errors, on the real scheduler (`tests/known_issues/scheduled.py`).

| Story | Runs | Bias | Covers | 0.15 |
|---|---|---|---|---|
| One broken worker of three, 10 tasks | 60 | -1.6 | 92% | 78% or 87%, by its manual |
| 30 tasks | 60 | -0.5 | 88% | |
| One of five, 30 tasks | 60 | -0.8 | 87% | |
| 6 broken of a new 64, eight small jobs | 8 | -0.59 | 92% | -0.54, and 91% |
| A tenth of 600 lose half their passes | 3 | -6.8 | All | -7.9 |
| A wave takes all but the broken worker | 8 | -0.27 ± 0.10 | All | Often not cut |
| Draws of 0.3 s, a tenth lost in lone deaths | 8 | +2.8 | All | 1.4, on a synthetic job |
| Draws kill as they end | 24 | -0.4 | All | 1, likewise |
| Resumed with hangs | 24 | -1.7 | All | 1.2, likewise |
| Resumed on quicker machines | 40 | +1.7 | 92% | 1.5, likewise |

The second row was -2.7 and 70%. Shards of up to three are now ranked across their group, and a worker with no record is suspected sooner. The first change alone gained nothing.
Brief draws could be corrected now that a small fleet's ages are good to 50 ms. But a row does not say how good its age is, and a large fleet's are good only to a second. The interval holds, so the estimator is unchanged.
Two waves, goals and a team's own scheduler do not depend on this scheduler, and were not measured again.

## Scripts of old bugs

`known-K19-instant-workers` and `workers-ban-overlaps-none` showed their bugs again, and each now has a test. `contract-held-draws-cleared-as-saved` needs a shard's rollouts to come in order. `test_unheard` has its faults.
`draws-power-loss-is-no-wave` fails by design, since ages are kept only in memory. A wave that takes every node too is now excused if its job had no score yet, which is that script's case. In any other job its draws are `unaccounted`.
