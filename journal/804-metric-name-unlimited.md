# Packed reports had no limit on a metric's name

**Script:** `review-long-metric-name`. **Found by** an independent test of the code, by reading it, run by a model.

**How it showed.** A request of 2.7 MB took two reducers from 133 MB to between 723 and 1,300.
It is the same bug as [803](803-long-metric-name.md), which has the cause, the fix and the test.
