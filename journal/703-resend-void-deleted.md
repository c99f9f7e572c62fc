# `resend --to` deleted a rerun's only copy

Found by an independent test of the clients, run by a model (`clients-resend-void-deleted`). Reruns sent to a misspelt id were refused as
void on their way to the right job, and the folder was then empty.

**Cause.** `--to` reset every generation to 0, and void reports were not kept.

**Fix.** Every refused report is kept. A file's name has the code where it matters, so the format of entries is unchanged. Those refused as
`unknown_job` keep their generation. Void ones go to another job only with `--generation`, since a redo meant them to be left out. Two older
tests required void reports to be deleted, and now require them to be kept.

**Test.** `test_a_rerun_to_a_misspelt_id_keeps_its_generation` and `test_a_void_report_is_kept_and_moves_only_with_a_generation` in
`tests/client/test_spool.py`.
