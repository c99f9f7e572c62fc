# One stale ledger member delayed a revocation on sound nodes

**Script:** `operator-stale-member-delays-revoke`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Nodes with no fault took a revoked token for about 4.5 s.

**Cause.** A scan of an unchanged key gave the least revision of the members that agreed, and the store took that as proof that its cached keys stood.

**Fix.** The cache goes by the greatest. **Test:** `test_a_member_that_is_behind_does_not_vouch_for_cached_keys` in `tests/node/test_ledger_changes.py`.
