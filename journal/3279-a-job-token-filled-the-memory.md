# A job token filled the memory

Found by an independent test of the guards, run by a model: `guards-job-token-fills-memory`.

**How it showed.** Repeats of one report, each with 20,000 other lost draws, took every replica past a gigabyte.

**Cause.** Outranked reports were limited by their number.

**Fix.** After each 8 MiB of their provenance, only the best of those with one shard, generation and set of workers stays. No redo can change their order. A team's token that uses a new worker's name each time is still limited only by number.

**Test.** `tests/reducer/test_bulky_input.py`. What remains is in `tests/known_issues/test_calls.py`.
