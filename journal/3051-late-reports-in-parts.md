# A large job's late reports, in parts

**The problem.** [1264](1264-late-reports-were-read-whole.md) left it open: a repair copied all of a job's late reports for one that differed, and a `from_job` read all from each replica.

## Repair

A donor answers for a chain of over 512 KiB with an outline: a digest for each 1,024 cells, made a record at a time. The asker fetches the parts that differ, 16 MiB at a time, as they were at the outline.
It checks each page against the outline, and appends it as it would any late report. No stored format changes, and an earlier release neither asks for an outline nor gives one.

Anything unusual falls back to the whole copy: a hole or expiry on either side, a doubt at the asker, a page that does not match, or a job from a backup.
For such a job, one early row stands for all of the backup's rows, so half a copy could give a wrong answer.

We did not rewrite chains as several records. A crash between two of them would leave a short chain that looks whole.

## `from_job`

| Option | Largest reducer |
|---|---|
| Read the first holder whole, and from the others only the parts that differ | 1,490 and 1,627 MB. The whole read and the union each hold two copies, so it gained nothing. Its code was not kept |
| Read each range of cells from a quorum, in pages of 24 MiB | 1,337 MB, in 38 s. The first reducer took 775 MB. A second then grew too, probably as the SDK repeated the slow submit there |
| **The same with 48 MiB** | 888 MB |

Each page has the earliest row too, so each shows whether a restore has stored its reports. A holder that was silent for one page is skipped while the others make a quorum. Pages wait for format 9.

## Figures

`python benchmarks/pauses.py late`: a million reports of 16 metrics. Three nodes and the load shared two cores of a busy machine, so times are rough.

| | Before | After |
|---|---|---|
| A restart that missed 999 reports | 1,870 and 1,722 MB; 26 and 23 s | 328 and 313 MB; 9.4 and 7.5 s |
| An empty disk | 1,553 and 1,552 MB; 17 and 9.9 s | 281 and 294 MB; 21 and 16 s |
| `from_job` | 1,673 MB; 11 s | 888 MB; 22 s |

The last two are slower, since each page takes a pass over the chain.

**Still open.** The reducer that serves a `from_job` holds one copy. A backup and a repair after damage read a chain whole. So does a replica that learns an earlier stamp for a row that it got from a resend, since it rewrites the chain.

**Tests:** `tests/storage/test_late_parts.py`, the last in `tests/reducer/test_late_reads.py`, and the open case in `tests/known_issues/test_bounds.py`.
