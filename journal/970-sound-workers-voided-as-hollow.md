# Sound workers were voided as an instant majority

**Found by** an independent test of workers, run by a model: `workers3-sound-workers-voided-as-hollow` and `workers3-instant-workers-wait-for-slow-one`.

**How it showed.** Most shards scored 0 at once, and a sixth took long and scored more. Of 40 sound workers, 26 were voided, and the job ended incomplete.
And one hung worker of seven held a job of half a second for a minute. 0.6.0 did neither.

**Cause.** [The fix for an instant majority](963-an-instant-majority.md) compared instant workers with slow ones as if the groups were fixed beforehand. But a worker
was slow because it had drawn a shard that scores, so the odds were wrong.

**Fix.** That fix is undone. A majority of instant workers again sets the estimate, and is listed in `unvouched_workers`.

**Why not a better test.** Any test needs the slow workers' scores, and the instant ones finish the job before the first comes. So it needs the wait, which is the
second bug. Two histories: two workers give 0 at once, and a third is silent. The two are broken, or the task is quick, nothing passes, and the third hangs.

**Test:** `tests/scheduler/test_races.py`. The open bug is in `tests/known_issues/test_workers.py`.
