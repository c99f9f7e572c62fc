# A silent shard was either killed or left to hang

**Found by** an independent test of workers, run by a model. [971](971-restarts-ended-sound-jobs.md) and [960](960-a-hang-among-long-shards.md) left both halves open.

**How it showed.** A sound shard that was silent for most of its deadline was restarted, and then missing. A job most of whose long shards hung ended incomplete beside idle workers.

**Cause.** Each rule had to guess, because giving an attempt up also stopped it. And a backup needed another worker, and a score from most of the fleet.

**The attempt,** which was [undone](1292-three-fixes-to-the-scheduler-undone.md). Under every policy but `none`, both run.

- An attempt that is given up is set aside (`scheduler/job.py`). Its shard is retried as before, and it runs on. A score makes it live again. It is stopped only for its slot: when a shard of its job
  has waited 2 s, or when other jobs wait and spares hold a tenth of the slots (`scheduler/spares.py`).
- Where the limit on a hang would come late, a silent shard gets a second try on a free slot, on the same worker if no other takes it (`scheduler/seconds.py`). One runs at a time, and one more for each that wins.

No rule stops a first try that 0.7.0 let run.

**Tried.** Letting attempts keep a tenth of the slots against their own job: a trial's rerun then had no slot, and 8 tests failed.

**Figures,** of this fix alone. 1,500 random jobs with deadlines of 100 to 400 s ran in virtual time, under `none`, `hedge` and `replicate:2`. Many could not finish under any rule.

| Jobs | Finished by both | Only by the attempt | Only by 0.7.0 | By neither |
|---|---|---|---|---|
| 590 sound, with some very long shards | 425 | 23 | 0 | 142 |
| 599 with hangs | 359 | 27 | 0 | 213 |
| 311 with a shard that always hangs | 264 | 0 | 0 | 47 |

**Cost.** The sound jobs were dealt 2% more attempts. An attempt that really hangs keeps a free slot until its rerun ends, or until the job does.

**Still open,** as in 0.7.0. Two histories: of eight shards, seven end at 250 s, and one is silent at 3,300 s of 3,600. It hangs, and only a restart
now saves it. Or it ends at 3,500 s, and a restart loses it. Every message until then is the same. Pausing it for the rerun would not help, since it needs that time too. The choice is as in 0.7.0: a few
silent shards are restarted, and a majority is not.

**Test:** the open cases are in `tests/known_issues/test_workers.py`.
