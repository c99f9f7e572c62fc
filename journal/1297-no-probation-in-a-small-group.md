# A worker that a small group convicted got no probation

**Found by** an independent test of workers, run by a model, before the release: `workers5-probation-never-in-small-groups`.

**How it showed.** A worker was convicted on a suite of 25 shards, and mended. It was still out after five jobs of 1,000 shards that had that suite.

**Cause.** [1285](1285-probation-on-another-suite.md) takes trials from a complete block of that group. A small group's block completes only at the job's end, when no trial is dealt.

**Fix** (`scheduler/task.py`). Trials may also come from the group's block that is still filling, once it has 12 comparable reports. The script's worker returns after one job.

A group that is renamed, dropped or smaller still [was dealt with later](1561-probation-replays-the-convicting-job.md).

**Test:** `tests/scheduler/test_own_scores.py`.
