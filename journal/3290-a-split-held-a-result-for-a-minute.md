# A split held a result for a minute

Found by an independent test of recorded load, run by a model: `record-split-holds-result-for-a-minute`.

**How it showed.** An SDK that waited on the small side of a split heard of results only when its wait ran out.

**Cause.** Two nodes that are cut off together have a quorum of some partitions, so they answer pings. A wait never looked at its own job's quorum.

**Fix.** A wait ends when that quorum is lost, and the read then gets 503. `/readyz` still says 200 there: such nodes cannot tell a split from the death of the others, in which their jobs must go on.

**Test.** `tests/reducer/test_large_specs_and_splits.py`. What remains is in `tests/known_issues/test_calls.py`.
