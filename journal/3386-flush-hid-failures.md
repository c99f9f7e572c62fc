# `flush` hid unsent failures

**Found by** an independent test of the SDK, run by a model: `sdk-flush-hides-unsent-failures`.

**How it showed.** In an outage, `fail` and then `flush` returned as on success, and the reruns counted as first draws.

**Cause.** Failures had a path of their own, which logged and dropped them: after a time-out, a refusal, a proxy's 500, a full queue or a `close`.

**Fix.** A failure now ends as a report does. It is repeated until the cluster saves or refuses it, `Undelivered` lists it, a named spool keeps a refused one for `resend`, and `fail` raises if it does not take it. A 403 may be about the token's role or about the shard, so an empty batch tells which.

**Test:** `tests/client/test_all_accounted.py`.
