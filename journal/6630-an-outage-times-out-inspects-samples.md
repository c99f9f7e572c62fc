# An outage times out Inspect's samples

This was found by an independent test of the clients and connectors, run by a model.

**How it showed.** `clippool.inspect.run` ran 100 samples at once, with a `time_limit` of 15 s, and two nodes of three were down for 22 s. Every answer was right, but 30 and 36 of 240 rollouts were saved as wrong, and the job was final at 0.875 (0.826 to 0.914) and at 0.85. The solver called its server by name. With the same outage and a numeric address, the job gave 1.

**Cause.** `_Evaluation._start` waits for the cluster in `asyncio.to_thread`. The samples that wait to start take every thread of the loop's default pool, at most 32. A running sample then cannot look up a host, while its clock runs on.

**Fix.** Starts wait in threads of their own.

**Test.** The first of `tests/formats/test_inspect_outages.py`. The script is `clients-inspect-outage-times-out-samples`.
