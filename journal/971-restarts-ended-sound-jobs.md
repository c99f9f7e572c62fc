# Restarts of attempts that might be hung ended sound jobs

**Found by** an independent test of workers, run by a model. 0.6.0 finished each of these jobs. The causes were in the fixes for
[long shards](960-a-hang-among-long-shards.md) and [first shards](961-every-first-shard-hangs.md).

| Script | How it showed | Cause | Fix (`scheduler/hangs.py`) |
|---|---|---|---|
| `workers3-last-call-kills-sound-shard` | A shard was restarted at 99 of 100 rollouts. | 20 rollouts' time counted as a hang, from two shard times before the deadline. | The silence must last 3 times as long as the longest finished shard, and as the attempt's own time with scores. The restart comes half a shard time later, and only where no other worker can run a backup. `failures` tells of it. |
| `workers3-cold-start-restarted`, `workers3-hopeless-restart-of-sound-shard` | The loading of a model was interrupted twice, and shards were restarted at 69 s of their 70. | The first shard's time was taken for every shard's, so the job seemed to have nothing to lose. | That rule is undone. Trials lose a twentieth of the deadline at most, and a deadline under 200 s has none. |
| `workers3-late-short-shard-restarts-all` | One short shard got five long ones restarted. | Any quick attempt counted as proof of a hang. | Only the restarted shard's own rerun does, and only for attempts that have run for under a tenth of the deadline. |

**Cost.** Of [578 jobs with hangs and tight deadlines](967-the-scheduler-measured-for-0-7.md), 112 finish that 0.6.0 did not. With the first rules it was 207.

**Still open.**

- A job does not recover if its first shards hang and so do both trials. Two histories: every attempt hangs for ten minutes, or a model takes that long to load.
- Under `none` or on one worker, a sound shard that is silent that long, and would end in the job's last 1.5 shard times, is restarted and lost. Until it ends, it sends what a hung one does.
  A sound job that needs the last twentieth of its deadline can likewise lose a trial's shard. Of 700 sound jobs with very uneven shards, cold starts and deadlines of 240 or 400 s,
  3 that 0.6.0 finished did not, and 3 did the reverse. The rules stay, since the hangs cost far more jobs.

**Test:** `tests/scheduler/test_hangs.py`. The open bugs are in `tests/known_issues/test_workers.py`.
