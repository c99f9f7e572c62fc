# One refusal threw a block away

An independent test of the table of draws, run by a model, found it (`rows-retry-later-throws-block-away`). With 3% of starts refused, nine tenths of the scores were dropped, and ran again unlisted.

**Cause.** A rollout's `RetryLater` was passed on as its whole block's, which says that nothing was drawn.

**Fix.** Once a block has drawn anything, its worker waits and tries only the refused rollout again, with the same `attempt`. If the worker drains meanwhile, the block is listed as lost.

**Test.** `test_a_refusal_costs_a_block_only_the_rollout_that_was_refused`.
