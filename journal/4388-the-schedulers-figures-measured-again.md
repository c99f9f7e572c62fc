# The scheduler's figures, measured again

A model ran the commands of `docs/internals/scheduling.md` on estimator 14, in virtual time. The page has the figures. Its two lines on convictions ran before this release's last fixes. Its lines on 20 of 200 slow workers and on 0.9.0 were not run.

**One row got worse.** For a function that returns a list, the median width is 3.51 times a fault-free run's. It is 2.66 on 0.14 and 2.81 on 0.12, with the same seeds. All 24 intervals covered.

**Cause.** Such a job loses whole shards again and again, in a fleet that is not yet known to be sound. A few stand-ins then die at about their lost draws' ages by chance, and [4201](4201-waves-that-may-be-killers.md) takes those waves for killers.

**Not fixed, and not undone.** The old bug was worse: killers passed for a wave, and the interval missed. Counting only the repeats beyond those at unlike ages should narrow these intervals, but could excuse killers among real waves. We did not try it.

**Test.** `tests/known_issues/test_verdicts.py`.
