# An idle cluster rewrote its log without end

**Script:** `stress-log-rewritten-for-ever`. **Found by** an independent test of overload, run by a model.

**How it showed.** With 2,500 open jobs that named their shards, and no calls, each reducer wrote 130 MB a second.

**Cause.** The log may keep three times what its open jobs need, and that need counted only reports. Once specs filled more than the spare
segments, rewriting the last jobs made the first ones due again. Failures and redos could do the same.

**Fix.** The need is at least what the last rewrite of each open job took, in encoded bytes. So no kind of content can be left out of it.

**Test:** `tests/reducer/test_rewriting.py`.
