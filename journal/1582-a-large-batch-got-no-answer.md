# A large batch got no answer

**Found by** an independent test of limits, run by a model.

**How it showed.** Of 40 batches of 8 MiB that were sent at once, 2 got no HTTP answer. One run of ours did not show it.

**Cause.** Once half-sent requests hold 64 MiB, a reducer drops the worst connection. Bodies that arrive side by side at full speed count too, so one could be dropped that had not stalled.
We read that in the code, and the test shows it.

**Fix** (`server/http.py`). Such a body is freed, the rest is read and thrown away, and the call gets 429, or 503 for a submit. Its connection is dropped only if it then pauses for 2 s.
Half-sent heads, and frames on the SDK's stream, are dropped as before. The SDK sends those again.

**Test:** `tests/reducer/test_half_sent.py`.
