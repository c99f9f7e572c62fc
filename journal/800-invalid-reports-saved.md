# Invalid reports were saved after a pause

**Script:** `stress-invalid-report-saved`. **Found by** an independent test of overload, run by a model.

**How it showed.** With 25 reducers or more, a pause of 0.3 s got reports with a precision of 0, or an `n` of 0.5, saved and counted.

**Cause.** Only the sender or its relay checked a row's values. A batch with several relays marked itself as checked when it had filtered
one relay's part. The replicas' native gate tested only the estimate's range.

**Fix.** One rule, `is_well_formed` in `protocol/_place.c`, runs wherever a row is stored: in the gates of open and closed jobs, and in
`Table.merge`, which takes copies, promises and a `from_job`. `protocol/wellformed.py` gives its words. The sender checks a whole batch before its
first frame, relayed or not, since replicas of 0.5.1 do not check. A replay goes through the same gate, so a row that 0.5.1 logged is left out, and
its shard can be reported again.

**Tried and dropped.** Applying the limit on `attempt` to stored rows dropped every conflicting report, whose flag is that field's top bit.
Purging after a replay would let the bad row beat a good one that was saved later, and then lose both. A first version took a well-formed unnamed
report for a job with named metrics, which ended the reducer. The existing tests caught that.

**Test:** `tests/protocol/test_wellformed.py`.
