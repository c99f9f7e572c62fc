# A stale share undid an unshare

Found by an independent test of the guards, run by a model: `guards-stale-share-undoes-unshare`.

**How it showed.** `share` and then `unshare` both returned while a node was paused. It woke, carried out the first try of the `share`, and the other team could read the job for good.

**Cause.** As in entry 3260: after a 200 the SDK left the first try's connection open.

**Fix.** As in entries 3260 and 3270.

**Test.** The same as in those entries.
