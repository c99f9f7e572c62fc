# Pipelined requests passed the budget many times over

**Script:** `record-pipelined-gzip-passes-budget`. **Found by** an independent test of the fix in [805](805-half-sent-heads.md), run by a model.

**How it showed.** 200 connections of 10 kB each grew a reducer by 700 MB.

**Cause.** Requests that wait behind another were counted by their bytes on the wire, but aiohttp had inflated their bodies and parsed their headers.

**Fix.** They count as parsed. That alone dropped the connections and freed nothing, since the first request's handler kept the queue, so a drop now empties it.

**Test:** the last in `tests/reducer/test_half_sent.py`.
