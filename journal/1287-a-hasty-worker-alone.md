# A hasty worker won a whole job unnamed while the others restarted

**Found by** an independent test of workers, run by a model: `workers3-hasty-worker-alone-unlisted`.

**How it showed.** The result was 0 for a true 0.7, and named nobody, though `clippool workers` had called that worker `hasty`.

**Cause.** Alone, its share was the whole job. And its first shard, compared only with itself, cleared its standing.

**Fix** (`scheduler/share.py`). While only hasty workers are live, an instant one keeps its standing, and is listed in `unvouched_workers`. It is not made to wait, since the others may be gone for good.

**Still open.** Its scores count, as [those of an instant majority](970-sound-workers-voided-as-hollow.md) do. An instant worker that this scheduler never saw beside others is not named: the only worker of a quick task sends the same.

**Test:** `tests/scheduler/test_shares.py`. The open case is in `tests/known_issues/test_workers.py`.
