# A hang among long shards was never stopped

**Found by** a model's random fleets, after [the fix that caused it](664-typical-shards-stopped-as-hung.md).

**How it showed.** Under `none`, one of eight shards of 250 s hung, and the job was incomplete at its deadline of an hour. Under `hedge` the same
happened with one worker, which cannot back itself up.

**Cause.** The limit of 20 typical shard times lay past the deadline.

**Fix** (`scheduler/hangs.py`). An attempt is also restarted at the last moment at which the job's remaining waves still fit. It must have been
without a score for 3 times as long as any finished shard took. A plain cap of a few
typical times was not built: it would stop the long tail of every sound job. The first form of this rule [stopped sound shards](971-restarts-ended-sound-jobs.md).

**The same mistake elsewhere.** With reports but no timings, the limit was a quarter of the deadline. So a new scheduler, and a `from_job`, stopped
sound shards of 25 minutes, and so did the second before a job's first timing was counted. Reports that were taken over now say nothing, and an
earlier scheduler's bound the typical time by the job's age.

**Still open.** If most of a job's long shards hang, none is restarted. Two histories: of eight shards, two end at 250 s, and six are silent
at 3,100 s of 3,600. They hang, and need a restart now. Or they are sound and end at 3,300 s, and a restart loses all six.

**Test:** `tests/scheduler/test_hangs.py`.
