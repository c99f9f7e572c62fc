# The sweep again, now that workers are compared

[5860](5860-comparing-the-workers-of-a-sweep.md) made new workers share checkpoints, which costs loads. So the sweep of [5720](5720-a-sweep-from-the-manual-and-checkpoints-that-fail.md) was written again from the shorter manual, and run on real workers.

## The sweep

Three nodes and six workers of six slots shared three cores. Three workers had `gpu`. There were 30 checkpoints of 10 jobs of 30 rollouts, each job with a budget of 100 draws.
A pass took 0.2 s, a failure 0.4 s and a load 3 s. Pass rates rose from 35% to 64%. One and a half jobs of each checkpoint needed `gpu`, and two called a mock API of 60 requests a second, under a limit of 55.

The ideal pays for the loads that the needs force, and for the counted rollouts. It pays nothing for faults, nor for the urgent job's loads. With a broken worker it has five workers. Each figure is one run.

| Run | Seconds | Ideal | Ratio | Loads |
|---|---|---|---|---|
| No needs, and no fault | 105.3 | 90.0 | 1.17 | 48 |
| No fault | 117.6 | 99.7 | 1.18 | 63 |
| An urgent job that preempts | 125.7 | 100.2 | **1.254** | 75 |
| That job, two SIGTERMs to a worker, a SIGKILL to another, and each node killed in turn | 122.8, 122.4 | 100.3 | 1.22, 1.22 | 74, 74 |
| A `gpu` worker fails every draw | 153.2 | 122.8 | 1.248 | 80 |
| Another worker fails half of its passes | 163.1 | 117.4 | **1.39** | 101 |

Every counted score was in the task's log, on the right checkpoint and machine, and the API refused nothing. Each counted draw was the first, or was marked `redrawn`, or replaced the broken worker's.
`spent` was exact, or short within `unmetered_draws`, but for one job in each run with a broken worker. Those lacked 24 draws, as many as a probation replays after the close.

All six workers shared the first three checkpoints, which cost 15 loads. The urgent job of 60 rollouts took all six workers, and so cost 12 loads. It ended in 4.4 to 4.6 s.

## A worker that is half broken

The worker that failed every draw was convicted in its first checkpoints, and none of its scores counted. The one that failed half was convicted only after about 110 s, and 114 of its scores counted in 22 jobs, which `clippool workers` named.
Those were the first checkpoints' jobs. The likely cause is that they wait for at most 30 loads and draws, here 99 s. One job was replayed until its budget was spent, and ended `incomplete`.

In virtual time, with sound workers passing 35%, it is worse:

| Fleet | Seeds that finished | Never convicted | Its scores that counted |
|---|---|---|---|
| Six workers, 9,000 rollouts, loads of 10 s | 2 | 2 | 1,456 and 1,459 |
| Four workers, 4,000 rollouts, loads of 5 s | 3 | 2 | 999, 749 and 0 |

One more seed of the first held a job for longer than the rig's 200 s. 5860's figures were at a pass rate of 70%, where a compared draw gives about three times the evidence, on paper.
By reading, 80 compared draws then prove the worker before its evidence looks odd. The number should follow the pass rate, but that costs loads which the sweep's 1.25 cannot spare. It is a known issue.

## lm-eval

Four workers of one slot ran 30 checkpoints of 320 documents, with a stand-in model that loads in 3 s and works for 8 s. The ideal is 82.5 s. Every estimate was exact.
On three quiet cores it took 1.17 times the ideal, with 42 loads. On five cores shared with other clusters it took **1.27**, with 43. With no affinity, 0.15 had made 143 loads in a sweep of that size.

## Restore and upgrade

- **A restore** from a folder, after every process was killed, went as the guide prints it. Four open jobs were resumed, the closed result was unchanged, and the token, share, limit and ban came back. S3 was not tried.
- **The upgrade from 0.15** had three open jobs. With workers stopped by SIGTERM, each of a job's 600 rollouts ran once. With workers killed, its 24 cut-off draws were listed as `retried`. The old backup restored into both releases.
- A job that spans the upgrade says that its task's code differs, since the fingerprint has changed. The guide now says so.

## The other scripts

The scripts of earlier bugs that were left above then ran once on `c324ec9c`, on a quiet machine, with the three that had lacked cores or `weed`. So 313 of the 317 have passed on this release's source, and none shows a bug.
One that needs the machine to itself was not run. Two need the removed `/v1/work`. `contract-held-draws-cleared-as-saved` again could not set up. By reading, it expects a shard's rollouts to start in order, and they no longer do.
