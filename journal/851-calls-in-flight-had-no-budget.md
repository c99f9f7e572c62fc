# Calls in flight had no budget, and a redo kept names of any length

**Found by** an independent test of overload, run by a model, beside `stress-half-sent-heads` and `stress-long-metric-name`.

**How it showed.** 100 waiting reads on one stream, each with an unused body of 8 MiB, took a reducer from 129 to 915 MB. A redo kept worker names of 8 MB.

**Cause.** A request left the budget once it was whole, and the limit on calls was for one connection. `Redo` limited only the number of names.

**Fix.** `server/calls.py` counts the body, target and head of every call that is being served, over HTTP and the stream. Past 64 MiB, a token that
holds 8 MiB gets 429 for calls over 4 KiB. So neither small calls nor other tokens are shut out. A token may have 50,000 calls at one reducer.
A redo's names have the 128 characters that a worker's may.

**Test:** `tests/reducer/test_calls_in_flight.py`.
