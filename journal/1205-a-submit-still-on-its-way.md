# A job appeared after another client's repeat had raised `Overloaded`

**Script:** `sdk3-job-after-429-second-client`. **Found by** an independent test of the SDK, run by a model.

**How it showed.** A submit timed out while its packets were lost. A second `Client` repeated it and got 429. When the link healed, the job appeared.

**Cause.** Since [1168](1168-the-sdk-left-its-tries-open.md), a submit that timed out stayed on its connection until the same client repeated it. TCP went on sending it.

**Fix.** If the node's machine has not acknowledged the submit when it is given up on, the connection is reset. One that has arrived is left as before, since
`clients-submit-nonce-hides-closed` needs it to act.

**Not covered.** A submit that waits behind its client's upload on a live, slow line keeps its connection, as does one behind a proxy that passes no upgrade on.
Only that client's own repeat hangs up on those. Neither was reproduced. Fixed in [1343](1343-a-submit-behind-an-upload-or-a-proxy.md).

**Test:** `test_a_submit_that_times_out_on_its_way_is_hung_up_on`, in `tests/client/test_failover.py`.
