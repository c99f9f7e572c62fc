# A redone worker's unanswered batch replaced the reruns

**Script:** `core3-hung-up-report-beats-redo`. **Found by** an independent test of [905](905-a-redone-workers-report-returned.md), run by a model.

**How it showed.** A broken worker's last batch reached only a replica that was cut off. The worker was redone, and its shards were run again. After the heal the batch won by its earlier stamp: 0.40 for 0.80.

**Cause.** The redo outdated only stamps up to the last that its quorum had seen.

**Fix.** A redone worker's reports of earlier generations come last, whatever their stamps and attempts. Letting a lower attempt count first was tried, and the same test broke it
with reruns of attempt 1 (`core3-stranded-report-beats-next-attempt`). The checker's and the seeded simulation's rules for rivals have this exception too.

**Test.** `test_a_batch_that_only_a_cut_replica_has_does_not_replace_the_reruns_of_its_workers_redo` in `tests/reducer/test_redone_workers.py`.
