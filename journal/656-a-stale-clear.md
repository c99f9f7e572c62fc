# A `clear` that had returned was carried out again

**Found by** an independent test of the clients, run by a model: `clients-stale-clear`.

**How it showed.** A paused node resumed, served its copy of the call, and lifted a newer ban.

**Cause.** The calls had no identity, so the last to be served won.

**Fix.** The SDK sends a nonce, which the ledger stores in the same transaction as the ruling. A repeat changes nothing. A call with no nonce cannot
be told from a new one.

**Test:** `tests/reducer/test_verdicts.py`.
