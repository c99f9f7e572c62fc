# One unscored rollout made coverage read the whole table

**Found by** a model, which ran the manual's limits. [1262](1262-an-epoch-and-a-seal-in-one-step.md) had left it as a pause of 0.1 to 0.2 s.

**How it showed.** A job had 1,000,000 reports with 16 metrics, of which one was short. Both live replicas stood still for about 1.1 s of processor time, two or three times each, and a small job got 503.

**Cause.** Once any report was short, each check of `min_coverage` copied every value, and worked out each metric's coverage.

**Fix** (`protocol/shortfall.py`). A large table keeps what each short report lacks, and the sum, in whole units of 2^-31 shards. That decides, unless it is within 1e-9 of `min_coverage`.
Only such a tie still reads the table, so the answer is always the exact formula's. With 999,980 short reports, no small job failed, and the longest gap between two was 0.4 s.

**Cost.** A large table takes a byte more for each shard. Once it has a short report, it takes 4 more for each metric.

**Tests:** `tests/protocol/test_shortfall.py` and `tests/reducer/test_sealing_a_large_job.py`.
