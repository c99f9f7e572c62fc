# A hard limit on the memory of single rollouts

**Problem.** Only a job's first rollout was checked against the memory. Jobs that had begun grew without bound, by their `uri`s and lost draws.

| Option | Verdict |
|---|---|
| Charge the most that a job could take, at admission | A `uri` may have 2,048 characters, or about 40 cells. One job of 1,000,000 rollouts would be twice the default limit |
| Charge a usual `uri` | It is no bound, and it refuses jobs that send none |
| Stop every job at one limit | All stop half way, and none frees anything |
| Stop the youngest first | Chosen |

Between 1.5 and 2 times `max_open_shards_per_reducer`, the share of begun jobs that may grow falls from all to none. They are ranked by when they were accepted, on which replicas agree.
From a quarter of the lower limit, a job is weighed as its frames come, whenever its rows have grown by an eighth. So the count can pass the limit by about an eighth and one frame.

**What it leaves.** Weights come from a sample of rows, so `uri`s that suddenly grow longer are noticed late. Copies between replicas are never refused, since they hold saved rollouts.
If the oldest jobs do not fit, or are held open, rollouts wait until a job is closed, is cancelled or reaches its deadline.
The options were weighed by arithmetic, and the choice was tested in virtual time. The lab was not run with it.
