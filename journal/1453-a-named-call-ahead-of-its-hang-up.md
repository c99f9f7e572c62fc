# A call with a `request` or a nonce acted after its caller had gone

**Found by** an independent test of the core, run by a model: `record3-stale-redo-over-cut-link`.

**How it showed.** A plain HTTP `redo` with a `request` timed out on a cut link. Its caller hung up, made another redo elsewhere, and reported the reruns. When the link healed, the first voided them.
A `clear` with a nonce lifted a later ban in the same way.

**Cause.** Such calls skipped the round trip of [902](902-a-request-whose-caller-has-gone.md). A name merges the tries of one call, but does nothing for a call of which no try had arrived.

**Fix.** The rule of [1450](1450-a-batch-ahead-of-its-hang-up.md) now holds for every change over plain HTTP: submits, `close` and failures too.

**Cost.** One acknowledgement for each such call on a new or rested connection.

**Test:** `test_nor_is_a_change_that_has_a_name` in `tests/faults/test_stranded_batches.py`.
