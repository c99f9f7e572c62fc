# Workers that got only a job's reruns were cut as proved liars

**Found by** an independent test of workers, run by a model: `workers3-reruns-on-new-workers-cut`.

**How it showed.** A tenth of the tasks were hard, and came to two new workers: after a redo, after the fleet was replaced, or in a `from_job`. The interval was 0.793 to 0.812 for a true 0.73, with no doubt.

**Cause.** A job with a task was pooled as `assignment="random"`. Only a first draw is random. A retry is chosen by its content, and so is what the first worker keeps.

**Fix.** Estimator 7 pools a job with a task as `"unknown"`. Its other figures are those of 6, and `verify` recomputes results of 6 as they were. The scheduler's own test, which charges a shard to its first worker, still voids liars.

Telling reruns by their attempt was rejected unbuilt: a new scheduler, and a `from_job`, deal leftover shards as attempt 0.

**Cost.** A job with a task that has a cut worker, who is not convicted yet, now has the doubt `workers_cut` and its wider interval.

**Still open.** The interval covers, but the estimate leaves out one or two such workers, and they are named. They send what two broken workers would that joined late.

**Test:** `tests/client/test_audit.py`.
