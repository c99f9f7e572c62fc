# Single rollouts and the latest checks, reviewed

The reviewer wrote neither. Each cluster had three real nodes on two shared cores.

## What single rollouts promise

| Promise | Found |
|---|---|
| 40,000 sent singly through a kill equal whole shards | Yes |
| A killed Inspect run repeats no saved rollout | Yes, live and on workers |
| 256 Inspect rollouts cost at most 1.5 times plain Inspect's 275 MB and 25.3 s | Live, 280 MB and 25.1 s. On a worker, 315 MB and 24.9 s. One run each |
| 2,000 bare rollouts take under 200 MB | Their process takes under 150 MB |
| The seeded simulation covers them | 60 schedules passed. Three bugs that were planted for this review were found by seeds 1, 9 and 1: in a redo, in late rollouts and in the fold. It has no backups, so only the checker and `tests/backup` cover restores |
| The checker covers them | A run with a kill, an emptied disk, a restore and four lone disks had 22 such jobs. It broke no rule, and noticed every forgery. A run on two cores, which were too few, left 14,586 calls unanswered and did not recover in time |

Jobs with groups, metrics and `uri`s were then crossed with a redo beside a dead node, a ban beside one, an emptied disk, a goal and twelve heirs, a top-up,
the loss of every disk with a restore, and an upgrade from 0.10.0. No rollout was lost, and the figures equalled those of whole shards.

## The memory limit stalled every job

Twelve jobs that each needed about half of `max_open_shards_per_reducer` all stopped half way, for good: the oldest at 500 of 800 rollouts. Entry 2631 lets a
share of the jobs grow that falls from all to none. Of N jobs, the oldest then gets only about ln(N) / N of the last quarter of the memory.

| Option | Verdict |
|---|---|
| Always let the oldest job grow | It ends the stall, but the limit is then no limit |
| Past the lower limit, only the oldest grows | Small jobs would finish one at a time |
| Keep the rest for the oldest jobs, as many as could finish in it at their size so far | Chosen |

With that, twelve such jobs all finished beside an emptied disk, at a limit of 100,000. At a limit of 20,000 one run of three still stalled, and so did the new test
once its timing shifted. Jobs were weighed only by a timer until the memory was a quarter full, and a burst passed both limits between two weighings. New sources now count toward
that quarter as they come. A job that needs more than half of the limit can still wait for good.

## Changes to fault tests and checks, from `21b903d4` to `eccf8058`

None is weaker than before. The rule on a backup's late reports now excuses fewer runs. The changed figures in `test_single_rollouts.py`, `test_rolling.py` and
`test_resumed.py` follow changed behaviour, and are as exact. Two new checks were too weak, and are mended:

- `deletion.pml` looked at `deleted_stays_deleted` only in the step of a restart, where a reducer cannot serve. It now looks at any time, and still holds.
- Jobs that the checker deletes escaped `answers_are_documented`, so a 500 to a deletion passed.

Those jobs still count in a backup's total and not in what it owes, which loosens that one comparison. Restores are still compared job by job.
