# An unlucky exhibit kept a mended worker out for good

**Found by** an independent test of workers, run by a model: `workers8-unlucky-replay-never-frees`. It came with [1561](1561-probation-replays-the-convicting-job.md), and no release has it.

**How it showed.** A mended worker gave exactly the others' scores, and failed every round of its probation.

**Cause.** Each round replayed the exhibit in the same order. If that began with low scores, the bet won at the same shard each time.

**Fix** (`scheduler/probation.py`). Each replay has a random order of its own.

**Test:** `tests/scheduler/test_probation.py`.
