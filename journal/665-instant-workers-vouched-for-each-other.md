# Two instant workers of three won a job unnamed

**Found by** a model's reading of the manual's caveats, and then reproduced: `known-K19-instant-workers`.

**How it showed.** They won all 100 shards, for an estimate of 0 against a true 0.5.

**Cause.** Each was half of the other's peers.

**Fix.** A worker under 0.1 s a shard is listed in `unvouched_workers` if it passes its share while a fifth of the fleet is far slower. It waits up to
1 s for their first scores. It is not held to its share, since timings cannot tell this from a quick task with a slow machine. So the estimate can
still be wrong, and the result says whom to check.

**Test:** `tests/scheduler/test_no_stalls.py`.

[An attempt to leave such a majority out](970-sound-workers-voided-as-hollow.md) failed.
