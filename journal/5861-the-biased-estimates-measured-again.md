# The biased estimates, measured again

Each row ran the story of its test in `tests/known_issues`, on more seeds. Bias is in standard errors, and is positive if the score is too high. No estimator was changed.

| Story | Runs | Listed as | Bias | Intervals cover |
|---|---|---|---|---|
| A team's scheduler names no loser, and a worker ends its draws early | 100 | | -4.09 ± 0.04 | **0%** |
| The same worker, after a wave that took all the others | 100 | | -1.94 ± 0.21 | 100% |
| A tenth of 600 workers fail half of their passes | 20 | 7 | -5.3 | 100% |
| 6 of 64 new workers are broken | 12 labs of 8 jobs | 0.6 | -0.63 ± 0.02 | **90%**, for these tasks |
| One of three is broken, in 10 tasks | 200 | 1.2 | -1.25 ± 0.06 | **92%** |
| One of five | 200 | | -0.91 ± 0.03 | 98% |
| One of three, in 30 tasks | 100 | | -0.35 ± 0.10 | **92%** |
| One of five | 100 | | -0.12 ± 0.06 | 96% |
| Two waves take a large job's whole fleet | 20 | 0.8 | 1.1 | 95% |
| Machines go one by one, and draws are brief | 20 | 2.8 | 3.11 ± 0.09 | 100% |
| Draws kill their workers as they end | 60 | 0.4 | -0.49 ± 0.06 | 100% |
| Resumed early, with hung and long draws | 60 | 1.7 | -1.75 ± 0.05 | 100% |
| Resumed on quicker machines | 200 | 1.7 | 1.67 ± 0.08 | 98% |
| Resumed with no ages | 100 | | 1.94 ± 0.08 | 100% |
| A goal leaves out its slowest 2% | 60 | 0.2 to 0.4 | 0.38 ± 0.01 | Not measured |

The rows in bold are [pairs of histories](../docs/internals/lost-draws.md#what-cannot-be-told-apart). The first sends the same reports as a sound fleet.
In the others a broken worker has run two to twenty draws, which a sound one can also fail. Only a wider interval for every new fleet's small job would cover them, or more draws before it closes.

## Resumed jobs

[5710](5710-a-record-of-steering-and-spending-under-faults.md) saw them lean to quick outcomes by 0.18. With their ages, four kinds of job gave -0.06, 0.01, -0.10 and -0.16, each ± 0.05 on 150 seeds.
So the correction does not lean that way. With no ages it cannot act, and the lean is 1.9. Replicas keep ages only in memory, and those records restarted nodes often. That would explain it, but was not traced.

## A sound worker that is convicted

Let half of all draws pass. A sound worker loses a fifth of its passes, so it shows 40 passes, 50 failures and 10 with no score. The others lose a fifth of their failures, and show 50, 40 and 10.
A worker that passes 44% of the time beside others' 56% shows just the same, if all lose a tenth by chance. Any test convicts both or neither. A conviction only makes others run its rollouts again, and neither would count false scores, so the test stays.

## After `accept-loss`

The second cure of [5180](5180-workers-that-outlive-old-disks.md) is built: the reruns are unknown, and the interval holds (`tests/backup/test_accepted_loss.py`). The estimate still leans. These figures are on paper, for its job of 1 s passes and 30 s failures.

| The old disks have | The draws that ran on count | All open draws run again |
|---|---|---|
| No score yet | 0.25 | 0.50 |
| Half of the passes | 0.38 | 0.63 |
| All of the passes | 0.50 | 0.75 |

So stopping the survivors only moves the bias. The ages that would correct it went with the disks. The one fair cure runs again all that was granted since the oldest open draw, and throws away saved scores. It was not built.

## Seeds beyond CI's

| Case | Whose fault | Now |
|---|---|---|
| `tasks` 59 | The oracle's. It allowed for one hang of 70 s, and a list's call of 260 s had several | It adds what is left of such a call beyond one hang |
| `placed` 28, at `fdeb8d3c` | The scheduler's, where [5700](5700-are-the-checks-still-as-strict.md) blamed the oracle. After a takeover or a redo, a rollout took its score from a list that was still running, which only long calls are | It gets a call of its own (`tests/scheduler/test_late_members.py`). A list that may lack seats is as before |
| `placed` 23, the one failure in seeds 6 to 75 | The schedule's. Three jobs that await their owners fill `max_open_jobs`, and it cancels none while a fourth submit is refused | Left |

## The earlier wrong answers, and their tests

| Wrong answer | Test, under `tests/` |
|---|---|
| A backup drops a job's reports after most disks go back, or cannot give back a job whose id is taken | `backup/test_gone_back.py` |
| A lost disk that is put back after `accept-loss` serves its own result | `node/test_found_disk.py`, whose last test runs the history of 3708. With no `accept-loss` it is still a known issue |
| The dashboard names false winners, loses a column's direction, or hides an incomplete rival | `monitoring/test_dashboard_sweeps.py` |
| It leaves a team signed in | `monitoring/test_dashboard_sign_out.py` |
| It blames the node that answers | `monitoring/test_dashboard_faults.py` |
| One run's rows hide another's gaps | `formats/test_gaps_of_runs.py` |
| Checkpoints are pooled as one | `formats/test_checkpoints.py` |
| Stored logs pair other questions | `analysis/test_stored_logs.py` |
| An lm-eval job knows its documents only by number, cannot name the one that failed, or loses a shard to a NaN | `harnesses/test_lm_eval_documents.py` |
| A resumed job mistakes a redone worker's reports or losses | `reducer/test_ended_rows.py`, `reducer/test_resumed_losses.py` |
| A dead member's alarm stops writes, or many labels jam the ledger | The two that [5112](5112-two-stalls-of-the-ledger.md) names |
