# An outage freezes a child's Inspect run

This was found by an independent test of the clients and connectors, run by a model.

**How it showed.** `clippool.inspect.run` ran ten samples at once in a `multiprocessing` child, with a `time_limit` of 15 s, through an outage of 20 s. Nine were saved as wrong, and the job was final at 0.70 (0.51 to 0.86) for 1. In the main process it gave 1.

**Cause.** The run's reporter has no spool, so in a child `Reporter._see_through` waits for each answer. `Saver.save` calls it on Inspect's event loop, so every sample stands still while its clock runs on.

**Fix.** Scores and failures are saved in order by one thread of their own.

**Test.** The second of `tests/formats/test_inspect_outages.py`. The script is `clients-inspect-child-outage-times-out-samples`.
