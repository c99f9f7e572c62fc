# `clippool result` never returned on a slow line

**Found by** an independent test of the SDK, run by a model: `sdk-result-verb-never-returns`.

**How it showed.** It said for ever that the cluster was not answering, if the answer took over 2 s.

**Cause.** Each step of the wait allowed its answer only the 2 s that are meant for the end of the whole wait.

**Fix.** A step's answer gets 30 s, as any call's does, within what is left of `--timeout`. The note on an outage comes that much later.

**Test:** `tests/client/test_awkward_calls.py`.
