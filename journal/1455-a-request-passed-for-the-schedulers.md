# A team's redo could pass for the scheduler's

**Found by** an independent test of the core, run by a model: `record3-redo-request-named-scheduler`.

**How it showed.** With `"request": "scheduler pass 2"`, the redone worker was dealt shards again, and 24 of 60 counted reports were its own.

**Cause.** The service tells its own redos by that prefix, and stored a team's text as it came.

**Fix.** A text that could pass for the service's is stored with a space in front. No answer shows it.

**Test:** the last of `tests/test_http_api.py`.
