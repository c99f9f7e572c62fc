# The `tls` commands left no audit line

Found by an independent test of changes of nodes, run by a model, with `nodes-tls-commands-leave-no-audit-line`.

**How it showed.** `tls add-authority`, `renew` and `drop-authority` were not in `audit.log`.

**Cause.** Only commands that connect to the ledger were audited.

**Fix.** These three load the config through a wrapper that writes the line.

**Test.** `tests/security/test_removed_nodes.py`, `test_the_commands_that_issue_keys_leave_audit_lines`.
