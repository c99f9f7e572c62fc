# Half-sent headers were outside the budget

**Script:** `stress-half-sent-heads`. **Found by** an independent test of overload, run by a model.

**How it showed.** 500 connections with no token each sent 960 kB of headers and no blank line. The reducer grew by 900 MB, and dropped none.

**Cause.** Only bodies were counted, and only past 64 KiB for each connection.

**Fix.** An HTTP connection counts every byte that it receives, until the head or body that it belongs to is whole. Pipelined requests that wait are
counted too. No part of a half-sent request is free, on the SDK's stream either.

**Test:** `tests/reducer/test_half_sent.py`.
