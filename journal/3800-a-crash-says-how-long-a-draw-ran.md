# Deaths that were not excused biased the estimate

**Found** by a run of `clippool simulate agents` on 0.13, by a model ([3540](3540-what-the-first-fixes-of-0-13-cost.md)).

**How it showed.** Where waves passed for crashes, estimates leaned to quick outcomes by up to 0.45 standard errors.

**Cause.** A `crashed` draw kept its stand-in's score. Deaths hit long draws most, whatever causes them, so every death that the scheduler could not excuse moved the estimate. Single machines that go at a steady rate with no notice can never be excused: draws that kill at a steady rate send the same messages.

**Fix.** The draw that is blamed for a worker's death is marked `cut_short`. It is corrected for its age, as preemption is, and the interval still allows it any score. So a wrong verdict of "crashed" now costs only width. That is estimator 13.

**What failed.** At first every crash was corrected so. An independent test, run by a model (`again-draws-crash-at-end-biases`), had 15% of all draws crash their own processes as they ended, and that moved the estimate by 3.3 standard errors.
Such a draw would not have run on, so it keeps its stand-in, as do all crashes that a team's own scheduler lists.
The same test found that such draws counted as unknown again at each one that their weight passed (`again-draws-hang-then-crash-swamps-interval`): 99 gave 511. The unknown scores now come from the correction without them. A guess also stays in the declared range.
A third test had draws hang before their workers died (`third-draws-worker-killed-at-end-biases`), and they got the slowest draws' scores. One that outlasts every finished draw now keeps its stand-in.

**The price.** Draws that kill their whole workers as they end still get that correction, and lean to slow outcomes. A scheduler cannot tell them from machines that go at those moments. The interval holds both.

**Test.** `tests/pooling/test_crashes.py`.
