# Open: wrong figures that no estimator can mend

These are open. Each has a test in `tests/known_issues/test_numbers.py`. [The manual](../docs/internals/estimator.md#what-no-estimator-can-know) gives
the two worlds that send the same reports, and what holding both would cost. Three are not about pooling:

- **A stopped job's `clip_bound`.** One changed report can make a look miss its goal. The job then runs on into shards that nobody has seen.
  In one world they are all 0 and in another all 1, and the stopped job's reports are the same in both. So any true bound is near the range.
- **Jobs of one size with no names.** The same tasks and other tasks of equal difficulty send the same reports. The interval is valid
  for the difference in either case, but `changed` is not.
- **`verify` of an earlier estimator's interval.** [Since mended](1066-verify-earlier-intervals.md).
