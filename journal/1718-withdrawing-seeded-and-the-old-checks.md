# Withdrawing `seeded`, and a review of the old checks

**Problem.** A `seeded` job's reports list no lost draws. If two draws later differed, the races and reruns so far stayed hidden, and the result passed for unbiased.

| Option, weighed by reasoning | Against it |
|---|---|
| Hold such reports until the job's end | Their scores would not be durable |
| Run their shards again | It costs rollouts, and the losses would still have to be listed |
| Always list losses, and let the replicas ignore them | It changes results' format and their audit |
| **Redo those shards, and save the same scores again with their losses** | A scheduler knows only of its own reports |

## The checks that the new rule had loosened

0.9.0's tests of hangs and races were run on the new scheduler, and the other changes were read.

| Check | Finding |
|---|---|
| A worker that turns slow costs 2 s more. Several races now need `seeded` | Follows from the rule: a running first draw is awaited |
| Hangs take longer, and some jobs no longer recover before their deadline | Follows from a limit that errs on the long side |
| A fleet of one worker never ran a stand-in for a hung draw | Does not follow. Mended, for a worker with a free slot |
| After a move, a quick copy counted before the first attempt had been heard of | Does not follow. Mended, and the test is back |
| The quicker of two workers was no longer named | Does not follow. Mended, and the check is back |
| A quick liar in a small `replicate` job is not in `unvouched_workers`, and wins 19 of 30 shards, as under `hedge` | Follows, since copies of unrepeatable draws confirm nothing. The test is back, on `suspect_workers` and the interval |
| A namesake gets 24 shards or more, and not exactly 25 | Its point holds: the worker is not kept out |
| A mended worker needs `clear` if its job cannot be run | Follows from having one rule for probation. Another job would not show the fault |
