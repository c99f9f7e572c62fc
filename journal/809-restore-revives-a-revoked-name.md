# A repeated restore let a revoked team in again

**Script:** `operator-restore-revives-revoked-name`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A name got a new token in a rebuilt cluster, and was later revoked. The next restore gave it the backup's token.

**Cause.** A revocation was recorded by the token's hash alone.

**Fix.** The record holds the name. A restore adds no token for a name that has a revocation which the backup lacks. That needs no clock, and a token
that was changed before the backup is still restored. A revocation that an earlier release recorded has no name, and covers only its own token.

**Test:** `tests/node/test_restoring_tokens.py`.
