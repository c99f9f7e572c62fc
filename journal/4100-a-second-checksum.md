# A rival vote passed for a result whose header was lost

**Found** on paper in [3170](3170-a-vote-that-nothing-proves.md). [3708](3708-two-bad-disks-can-change-a-result.md) called it unfixable, and a model that checked that entry saw that part of it was not.

**How it showed.** A loses a result's record with its header. B is put back to before its vote. C has an outbid vote with the result's time and size. B and C decided that vote, and served another result.

**Cause.** The segment's table outlasts a header, but has no checksum. So nothing ruled the rival out.

**Fix.** The archive keeps each result's checksum a second time: in memory while the segment grows, and then in `NUMBER.checksums`. The scrub writes that file for older segments too.
The true vote now mends the result, and a rival leaves the job at 503 until a restore. The checksum is not in the table, which older releases must still read. No message changed.

**What is left** is that A has lost both copies, as with an empty disk. All three then reboot:

| History | Bad disks | What is right |
|---|---|---|
| The job never closed, and A's disk was replaced | A | B and C close it, with no operator. |
| It closed on A and B while C was cut off. A's disk was replaced, and B is on a copy from before its vote | A and B | They wait. |

A is empty in both. B's copy is the disk that B has in the first history, and C heard nothing in either. So no rule can give both answers, and the promises choose the first.

**Model.** `proofs/lost.pml` with `OLD_COPY` holds in 4,751 states. `ONE_CHECKSUM` plants the old bug, and `WIPED_BESIDE_AN_OLD_COPY` is the second history.

**Tests.** `test_a_lost_header_beside_an_old_copy_of_a_disk_changes_no_result` in `tests/reducer/test_lost_results.py`, which served the rival before, and `tests/storage/test_checksums.py`.
