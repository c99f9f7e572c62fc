# Older bugs of the estimator that stay open

Each has a test in `tests/known_issues/`.

**The liar of two workers in a far group.** No fix can name it. Four groups score 0, and the fifth group's two workers send 20 and 83. In one world the suite scores 20, and the second adds 63.
In the other it scores 83, and the first takes 63 off. The reports are the same, so a rule that cuts the liar in one world cuts the honest worker in the other. The interval holds both.
Believing the worker nearer to the other groups would pass the test. But one that sends zeros for a costly suite is always the nearer, so the commonest fault would get the sound worker cut.

**One vast *n* with no score.** The two worlds are in [1068](1068-faults-of-estimator-6.md). No new attempt was made.

**A stopped job's `clip_bound`.** It is true, but loose. A closer one must prove that every neighbour still meets the goal at that look, since one that runs on meets shards of any score.
That needs a bound on the interval's width, under doubts that one report can switch on. None was built, so this is not shown to be impossible.

A search tried 12 neighbours of each of 200 jobs that stopped at ±0.03. In 7% one changed score made the job run on, and in 37% one report with 19 of its 20 rollouts unscored did.
For those no much closer bound is true, since shards that never ran may all score 0. A search cannot prove one for the rest.
