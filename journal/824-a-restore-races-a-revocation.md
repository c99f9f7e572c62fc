# A restore beside `token revoke` brought the token back

**Script:** `operator-restore-races-revoke`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** The restore read the revocations once, outside the compare-and-swap of the tokens.

**Fix.** It reads them inside. A revocation is recorded before it changes the tokens, so either the restore sees it, or its write fails and it reads again.

**Test:** the last in `tests/node/test_restoring_tokens.py`.
