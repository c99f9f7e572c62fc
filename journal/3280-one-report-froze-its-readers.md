# One report froze its readers

Found by an independent test of the guards, run by a model: `guards-one-report-freezes-readers`.

**How it showed.** Listing one rollout took 15 s and 1.7 GB.

**Cause.** Each of 20,000 lost draws of all rollouts was copied to each of 1,000 rollouts.

**Fix.** A report gives about 20,000 such copies, or eight for each rollout. One `retried` draw stands for the rest, so no loss is hidden.

**Test.** `tests/reducer/test_bulky_input.py`.
