# A restore held all late reports

Left open by entries 3051 and 3152, and listed as K20.

**How it showed.** A restore unpacked all of a job's late reports on each replica, and wrote them as one record. A later copy of that job to another replica did the same.

**Cause.** For a restored job, any one row from before `late_before_ns` tells a reader that all of the backup's rows are there, so half a copy could pass for whole.

**Fix.** Both store pages of 16 MiB, and hold those early rows back for one last record. A donor outlines such a job only for an asker that does this. No stored format changes.

**Not done.** A chain with a hole is still read and rewritten whole. Appending cannot take a hole away, and a rewrite in several records would look whole after a crash between two. That needs a new kind of record, and every reader of a chain to heed it.

**Test.** `tests/storage/test_late_parts.py`.
