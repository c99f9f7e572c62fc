# `replace_after_s: 0` moved a healthy cluster's partitions for good

**Script:** `operator-replace-after-zero-churns`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** A live node is silent for 0 s, and no setting but one had a bound.

**Fix.** Each setting has bounds, and a config outside them is refused when it is read. The least `replace_after_s` is 0.5, the gap between two heartbeats.

**Test:** `test_a_setting_that_cannot_work_is_refused` in `tests/node/test_removing.py`.
