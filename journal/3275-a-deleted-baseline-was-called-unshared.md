# A deleted baseline was called unshared

Found by an independent test of the guards, run by a model: `guards-deleted-shared-baseline`.

**How it showed.** A team could not carry its job on once its shared baseline was deleted.

**Cause.** A tombstone is shared with nobody.

**Fix.** A deleted source has nothing to copy, so its sharing is not checked.

**Test.** `tests/security/test_ended_access.py`.
