# Audit lines lacked their subject

Found by an independent test of the guards, run by a model, as a lead with no script.

**How it showed.** The line for job tokens named no worker, and a body over 64 KiB had none of its fields shown.

**Cause.** That field was not listed, and large bodies were skipped.

**Fix.** Both are shown.

**Test.** `tests/housekeeping/test_audit_limits.py`.
