# A spool on a Kubernetes volume went unlisted

**Found by** an independent test of the SDK, run by a model, by reading.

**How it showed.** Once `fsGroup` had made a left spool writable by its group, no program warned of it.

**Cause.** Such a folder was taken for one that another user had planted.

**Fix.** A folder of this user's is listed unless everyone can write to it.

**Test:** `tests/client/test_resend_moves.py`.
