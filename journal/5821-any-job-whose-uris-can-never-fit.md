# Any job whose `uri`s can never fit is told

**The problem.** Only the oldest job got `NO_ROOM` ([5564](5564-uris-that-can-never-fit.md)). A younger one stopped at three quarters of the hard limit and waited for every older job, even a tiny held one. Meanwhile its memory made the cluster refuse submits.

Being told costs a job its further `uri`s, so a wrong guess loses what waiting would have kept.

| Option | Verdict |
|---|---|
| Judge every job as the oldest: what it holds, and half of what is to come | A job that others shut out after two long traces would be judged by those two. And one that needs 1 to 1.25 times the limit would still wait |
| Let it grow into the memory that is kept for older jobs | Those could then be stuck, and lose their own `uri`s |
| **Trust the guess by how much it rests on** | Chosen. It counts for nothing until the job's text takes an eighth of the hard limit, and in full from a half |

Beside a held job, jobs that need 1.15, 1.5 and 5 times the limit waited for good, and now finish. One that needs 0.85 keeps every `uri`.

**What it leaves.** A job that might fit alone still waits for the older ones. So does one with a goal or with only `max_rollouts_per_shard`, which may end at any time.
A job that is told keeps the memory that it has until it closes, so submits can be refused until then.
