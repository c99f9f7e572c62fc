# The seeded oracle took a dealt worker for a stranger

**Found** by the test suite: seed 226 failed once a sign of life had grown by a field (entry 4346), which moved every message's timing.

**Cause.** A report names first the worker whose draw was lost, and the oracle requires that the shard was dealt to it. But it knew only of workers that had finished the shard.
In that seed the assignment never arrived. The scheduler could not know that, and rightly listed it at the least age.

**Fix.** The oracle hears of each deal. A worker that was never dealt the shard is still a stranger. No seed, limit or timing changed.

**Test.** `tests/seeded/test_seeded.py`.
