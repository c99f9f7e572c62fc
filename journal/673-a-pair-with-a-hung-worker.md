# A quick worker waited a quarter of the deadline for the only other

**Found by** a model's reading of the manual's caveats, and then reproduced: `known-K31-small-fleet-stalls`.

**How it showed.** A job with 1.5 s of work stood at half.

**Cause.** A worker under 0.1 s a shard waits to be vouched for, and the other was hung.

**Fix.** In a pair, a worker whose scores vary waits 60 s, and is then listed as unvouched. One that gives a single score for all still waits as
before. The script's other case stays open: [every first shard hangs](683-open-bugs-of-workers.md).

**Test:** `tests/scheduler/test_no_stalls.py`.
