# `compare` repeated a false verdict of 0.8.0

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers8-compare-keeps-old-verdict`.

**How it showed.** After an upgrade, `compare` gave the false `worse` of [1540](1540-a-look-took-shifted-workers-for-a-change.md) in 6 of 8 pairs of one model. `verify` disowned all six.

**Cause.** It held a stored interval to today's plain comparison, which lacks the room that only a look has.

**Fix.** It takes the job's last look again, with today's reading of the baseline. The stored interval stands only if it holds that one too.

**Test:** `test_compare_does_not_repeat_a_verdict_that_shifted_workers_gave_to_0_8` in `tests/pooling/test_paired_readings.py`.

## What `verify` lists of honest stops

It listed a stop of 0.8 for its width alone, in 1 of 600 honest goals, and would list a `better` whose interval today is `within` and above 0. It now lists neither.
What remains is a verdict that today's interval does not support, as for 60 honest goals of each kind:

| Listed | 600 workers | 20 workers |
|---|---|---|
| No change, with a margin of 0.02 | 90% | 18% |
| A gain of 0.05 | 52% | 3% |
| A gain of 0.1 | 3% | 0% |

Those cannot be spared, since [a false stop has the same reports](1546-what-an-honest-goal-pays.md).

**Tests:** `test_verify_lists_an_honest_stop_of_0_8_only_if_todays_interval_lacks_its_verdict` and the next in `tests/client/test_audit.py`.
