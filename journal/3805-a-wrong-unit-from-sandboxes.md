# A wrong unit from sandboxes moved the estimate

**Found.** Script `listed-K8-wrong-unit-from-sandboxes`, from an independent test of the listed bugs, run by a model.

**How it showed.** With a name for each rollout, 1% of costs in thousandths gave 14.3 for a true 1.27.

**Cause.** No name has a second rollout, so no worker can be tested.

**Fix.** The scores themselves are tested. A wrong unit leaves marks that honest tails lack: each far score follows its own task, at a ratio of just a thousand or a million, with a gap to the rest, and its draw took no longer. Such scores leave the estimate, and the interval holds the mean with them and without.
Heavy tails, draws that stop at a limit, other ratios and draws that ran longer all still count.

**What failed.** The first version asked only about each task. An independent test, run by a model (`again-draws-early-exits-pass-for-wrong-unit`), had full runs beside early exits of a thousandth their cost, and those were dropped.
Such scores must now be rare across the job, and seldom usual in their tasks. Their lengths are held against those of the cheap draws alone.
Another test (`third-draws-rare-passes-pass-for-wrong-unit`) had rare scores near 1 among scores near 0.001. Those now count. It also showed that the interval gave dropped scores back at too little weight, since their shards' *n* had fallen.

**What cannot be told apart.** [3479](3479-a-wrong-unit-from-sandboxes.md) has an honest fleet with the same reports. Its rare rollouts must cost a thousand times their task's usual, to within about a fifth, in no more time. That fleet now gets the wrong estimate, inside an interval that holds its truth.
Zeros from such sandboxes stay a limit: a tenth of them turning passes into failures sends exactly the reports of a model that passes a tenth less often.

**Test.** `tests/pooling/test_wrong_unit.py`, and `tests/pooling/test_limits.py` for the zeros.
