# Hundreds of redos of a large job got 503

**Scripts:** `stress-many-redos-large-job`, `core-many-redos-503`. **Found by** independent tests of overload and of the core, run by models.

**How it showed.** Of 300 one-shard redos at once on a job of 500,000 shards, 285 got 503.

**Cause.** A decision took 2 to 4 redos, since each cost several passes over the table. For each decision every replica sent its whole table.
A sealed job turned further requests away, and each caller polled on its own.

**Fix.** A redo costs the span of shards that it names, and a decision takes redos up to a budget of that work. A redo's round exchanges only
differences, as a result's does, and the proposer works out from them whose reports each replica had. A request may wait behind a seal: the model
already lets a redo be proposed at any time. Callers share their polls. Both scripts now get 300 answers, in under a second for the first.

**Test:** `tests/protocol/test_large_redos.py`.
