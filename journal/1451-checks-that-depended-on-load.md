# Three checks depended on the machine's load

**Found by** runs of the whole suite on a busy machine. Each failed once, and passed on a quiet one.

| Check | Cause | Fix |
|---|---|---|
| The planted `no_catch_up` went uncaught | It shows only in a job that stays open through three wipes, and the longest lived 10 to 55 s | Each recorded load has jobs whose reports are saved before the first fault, and that close after the last |
| No job fitted the forgery for `inferred_after_a_silence` | It needed a real job that closed within 1.8 s of its first rerun | The forgery also sets when the result was first read |
| Nor that for `expected_shards_are_awaited` | It needed one that closed within 2 s of its `close` | The same. `test_remote.py` no longer excuses this rule |

No rule, limit or seed changed.

**Tests:** `tests/faults/test_chaos.py` and `tests/faults/test_remote.py`.
