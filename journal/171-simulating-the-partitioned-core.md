# What the seeded simulation found in the partitioned core

## The problem

The [model](170-model-checking-partitions.md) checks a design of some 600 lines. The code around it, which routes batches,
replays logs, copies archives and moves slots, is over ten times that, and had never run.

## What changed in the simulation

The ledger used to hold the truth about each job. Now nothing does, so the oracle listens to every decision that any replica
learns, and requires all to agree with the first. Twenty times a simulated second it also looks into the replicas that may
vote in the latest epoch: no job, result or saved shard may be missing from a quorum of them. Most planted recovery bugs are
caught by that look, before any client could see them.

The archive is the real one on files in memory, and the scheduler is real too. The oracle is stricter than before in one way:
a move no longer excuses anything, and disks are lost while slots change hands.

## Faults found

All are fixed. A seed replays only on the code that it ran on, so none are listed. Rates are from the first run that met each.

| Fault | Schedules | Fix |
|---|---|---|
| **One report got another's verdict.** When every row of a batch was retried, the rows were listed in the order of their exceptions but sent in their own. A refused report could have been called saved. | 1 in 400 | Retried rows are sorted. |
| **A higher attempt beat a saved one, and no conflict was flagged.** A complete table closed with no seal, so only the first replica's reports counted. Acceptors cannot veto that: Paxos must propose an accepted value again. | 1 in 40 | Every closing job is sealed. |
| **A worker was told that its shard was saved while one disk had it.** A new scheduler took the union of a quorum's tables for saved. | 1 in 300 | It counts only what the whole quorum holds, after the replicas have filled their gaps. |
| **A late report was missing after a restart.** Replicas voted before they had copied late reports, and readers mixed epochs. | 1 in 200 | Recovery copies them, and the read carries its map's version. |
| A sound disk counted as blank, so one lost disk needed an operator. An open job had been written again and its old segments dropped, and a leftover record no longer replayed. | 1 in 200 | A later whole copy of the job clears the misfit. |
| A slot taken from a dead node never settled, since repair waited for that node's late reports. | 1 in 64 | Only reports that are known to be lacking are waited for. |
| A move stalled for good. The newcomer expected fast heartbeats from replicas that sent it only slow ones, and so kept missing them. | 1 in 64 | A partition's future replicas are siblings too. |
| A drain never ended. An unsettled slot whose node had been given up could not be replaced. | 1 in 5,000 | A slot that cannot vote is the first to go, given up or not. |
| Going from five replicas to three never ended. A dead slot blocked a move, and was to be dropped only after it. | 1 in 5,000 | A dead slot that is one too many is dropped first. |
| A job never closed after `close(expect=count)`. Unscored rollouts left it short at its minimum, and it then slept until the expected count. | 1 in 5,000 | Until it is covered, each report wakes it. |
| A full disk during repair crashed the reducer. | 1 in 200 | It is `Unavailable`. |
| `peek` crashed on a job with metrics and no reports. | 1 in 40 | The empty set has the job's width. |
| A call to a reducer's own replica crashed it while it was starting. | The first | It answers "not now", as a peer would. |

Reading the code against the model found three more before anything ran. A sealed replica called a valid generation
invalid. Results got from a donor were not durable before the first vote. A map that the ledger had lost could come back under
a version already in use.

Two failures were the simulation's own. It wanted a new job and a whole listing at the first try after healing, while word of
a full disk was still going round, or a late plan was moving slots. Both now get 10 s.

## The long run

Seeds 0 to 2,999 passed, and 3,000 to 4,999 ran on later code. Those met the three rarest faults above, all of them stalls,
and no wrong answer or loss. With the fixes, the three seeds pass, and so do 200 new ones. Later seeds did find a loss:
[184](184-what-a-vote-still-holds.md).

## What each planted bug needed

The first seed that shows it. A later change to the code or the faults moves these.

| Bug | Seed | Faults |
|---|---:|---|
| `votes_without_catching_up`, `trusts_any_disk`, `takes_one_replicas_word`, `never_says_partial`, `counts_an_age_twice`, `drops_late_reports` | 0 | the usual mix |
| `saves_after_the_seal`, `ignores_the_other_seal`, `decides_on_one_vote`, `leaves_another_replicas_seal`, `takes_void_reports_again`, `repeats_a_redo` | 1 | the usual mix |
| `ignores_an_accepted_value`, `reads_past_an_accepted_value` | 2 | the usual mix |
| `recovers_no_closed_jobs`, `ignores_unscored_rollouts` | 10 | the usual mix |
| `goes_on_with_two_disks_lost`; `does_not_keep_the_chosen_set`; `trusts_an_old_disk` | 0; 9; 15 | aimed at disks |
| `takes_every_log_for_damaged`; `answers_before_the_disk`; `accepts_any_ballot`; `counts_votes_across_epochs` | 1; 20; 25; 46 | aimed at votes |
| `never_gives_up_on_a_dead_worker` | not recorded | every job has a task |

## Wrong guesses

- **That random faults would find the disk bugs.** `trusts_an_old_disk` and `goes_on_with_two_disks_lost` survived 120
  schedules. Replicas fill each other's gaps within milliseconds, and most old copies are known by their missing run id. A
  sixth of the schedules now keep values on a bare quorum, and restore a copy from the same run.
- **That passing schedules made the fix for late reports sound.** It had donors hand over their unarchived late reports. Two
  replicas that recovered from each other got their own back, doubled at each try, and reached gigabytes on real processes.
  The simulation has no check on memory, and missed it.
- **That a schedule would cost what it did before,** 0.3 s. It takes about 1 s, for 34,000 events in 11 simulated seconds:
  heartbeats come every 30 ms, and recovery handles 1,024 partitions.
- **That teams should finish before the operator acts.** With two disks lost they retried for a simulated minute, and one such
  schedule cost as much as twenty others.
