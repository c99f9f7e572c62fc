# `resend --to` with no `--job` left rivals behind

**Found by** the work on [1206](1206-resend-left-rivals-behind.md).

**How it showed.** The verb emptied the spool, and NEW lacked the shards that OLD had counted from a broken worker.

**Cause.** It did not know which job NEW replaces.

**Fix.** That is the one job with refused reports, since those move anyway, or else NEW's `from_job`. A token that cannot read NEW is asked for `--job`.

**Dropped:** moving every job's rivals. An unrelated job's duplicates would count in NEW.

**Test:** `tests/client/test_resend_rivals.py`.
