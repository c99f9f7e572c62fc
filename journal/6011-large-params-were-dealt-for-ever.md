# Large params were dealt for ever

Independent tests of the core at its limits and of the leader, run by a model, found it (`edge-large-params-wedge-large-worker`, `leader-large-params-stall-each-leader`).
The grants of 3,000 jobs with 60 kB of `params` went in one answer. The gate dropped that connection, and the next session was dealt the same.

**Cause.** A turn's grants were bounded by their number, and nothing bounded their briefs' bytes.

**Fix.** `scheduler/briefs.py` holds back a grant with a large brief while its worker has 8 MiB of others that it has not started, or while the leader is past 64 MiB a second.
A start is the only sign that a worker has read an answer. A cap on each answer alone would still send one every 20 ms, which is faster than a worker reads. Briefs of up to 512 bytes never wait.

**Cost.** A job with 60 kB of `params` reaches about 1,100 new workers a second.

**Test.** `tests/scheduler/test_briefs.py`.
