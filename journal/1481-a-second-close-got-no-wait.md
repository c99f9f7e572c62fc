# A second `close` did not wait for what it expected

**Found by** an independent test of the core, run by a model: `core5-second-close-gets-no-wait`.

**How it showed.** A first `close` left a job under its minimum. After a second, shards that it expected came 0.5 s later, and were left out.

**Cause.** The 2 s ran from the first `close`.

**Fix.** They run from the one whose `expect` stands.

**Test:** `test_a_second_close_that_expects_more_waits_for_those_shards_too` in `tests/reducer/test_generations.py`.
