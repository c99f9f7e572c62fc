# A wait outlived its access

Found by an independent test of the guards, run by a model: `guards-wait-outlives-revoke`.

**How it showed.** A revoked token, and a team that a job was unshared from, got a result that was made 20 s later.

**Cause.** Access was checked only before the wait.

**Fix.** The router checks the token again after a body has arrived and after the handler. Reads, rankings and comparisons check the sharing again.

**Cost.** A read of another team's job asks the ledger twice.

**Test.** `tests/security/test_ended_access.py`.
