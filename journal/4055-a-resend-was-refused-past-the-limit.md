# A resend was refused past the limit on late reports

Found by a model that compared the manual's pages, as D18 of entry 3900.

**How it showed.** Once a looping worker had filled a closed job's shard, a resend of a saved or counted report got `invalid`.

**Cause.** A sender refuses before any replica has the row, so that the refusal has no effect. It did not know what the job had.

**Fix.** It first reads the job's counted and late rows from a quorum, and sends on those that the job has. It rests nine times as long as each read took, up to 5 s, so a looping worker adds little load.

**Cost.** A refusal past the limit takes that read and rest.

**Test.** `tests/reducer/test_late_limits.py`.
