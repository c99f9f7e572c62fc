# Deaths that were not excused biased the estimate

**Found** by a run of `clippool simulate agents` on 0.13, by a model ([3540](3540-what-the-first-fixes-of-0-13-cost.md)).

**How it showed.** Where waves passed for crashes, estimates leaned to quick outcomes by up to 0.45 standard errors.

**Cause.** A `crashed` draw kept its stand-in's score. Deaths hit long draws most, whatever causes them, so every death that the scheduler could not excuse moved the estimate. Single machines that go at a steady rate with no notice can never be excused: draws that kill at a steady rate send the same messages.

**Fix.** A crash at a known age is corrected for that age, as preemption is, and the interval still allows the draw any score. So a wrong verdict of "crashed" now costs only width. That is estimator 13.

**The price.** Where quick outcomes crash at their very end, the correction adds to a bias that no estimate can avoid. Where slow ones do, it removes most of it. The interval holds both.

**Test.** `tests/pooling/test_crashes.py`.
