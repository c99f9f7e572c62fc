# Large shards that lacked one metric were taken for small ones

Found by an independent test of the statistics, run by a model: `numbers2-unscored-large-shards`, `numbers2-compare-unscored-large-shards` and `numbers2-stop-unscored-large-shards`.

**Showed as:** an interval of 0.676 to 0.707 for 0.536, and a comparison and a stop that called the worse model better.

**Cause:** a metric drops the reports that have no score for it, and with them their sizes. Room for them was sized by the scored shards' cap.

**Fix:** `Interval.blanks` keeps their sizes, for the job's interval and for each side of a comparison. A size that only makes room needs no witness.
One past 1,000 times the cap is ignored. A shard with no report may be as large as three blank ones are, or as any other gap.

**Left:** a goal that 0.6 accepted keeps the sizes that 0.6 stored for its baseline. That matters only if the baseline has such shards.

**Test:** the three cases `..._whose_large_shards_have_no_score` in `tests/pooling/test_hard_cases.py`.
