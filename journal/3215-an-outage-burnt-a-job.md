# An outage used up a job's first draws

**Found** by an independent test of a team's daily use, run by a model (`team-outage-burns-whole-job`).

**How it showed.** An API was down for 8 s, and hundreds of fresh rollouts were started and failed.

**Cause.** A failure counted as a success if its attempt had any earlier score.

**Fix.** A success is noted when its score is heard. The script then lost 70 draws on 64 slots.

**Test.** `tests/scheduler/test_successes.py`.
