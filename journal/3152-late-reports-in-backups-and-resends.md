# A large job's late reports, in a backup and after a resend

**The problem.** [3051](3051-late-reports-in-parts.md) left four ways to hold all of a job's late reports. Two are now mended.

**A resend.** A replica that learned an earlier stamp for one row rewrote the chain, only so that its tag would not count the repeat. It now appends a record with no rows and the right tag.
A chain that is small, or mostly repeats, is still rewritten. Earlier tags in the chain count the repeat, so no copy could prove to have their rows. A hole before such a record is therefore named by that record's tag.

**A backup.** The reducer ranked all the rows and then packed them, and the writer unpacked them again to check and merge them.

| Option | Outcome |
|---|---|
| Rank a page of cells at a time, as a repair does | Not built. Each page takes a pass over the chain, and a million rows took 16 to 21 s that way, where a call has 15 |
| A row of the backup for each page | Not built. A lost page must not pass for a whole job, which needs a new format of file |
| **Pack the chain as it is read, a slice at a time, in no order** | Chosen. Every release ranks late reports when it restores them. Tags and merges need 20 bytes a row |

For 80,000 rows of 16 metrics, which are 33 MB, exporting two replicas' copies, merging them and taking the tag peaked at 20 MB. It was not measured on a cluster with a million.

**Still open.** The compressed rows travel as one value. A restore and a repair after damage still write a chain as one record, since a crash between two would leave a short chain that looks whole.
A backup of a job that was itself restored unpacks its rows once, to see that the restore had ended.

**Tests:** `tests/storage/test_late_parts.py`.
