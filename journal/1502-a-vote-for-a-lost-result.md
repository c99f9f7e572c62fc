# A vote for a lost result blocked recovery

**Found by** reading, in the work on [1344](1344-an-open-copy-of-a-lost-result.md), and repeated in the seeded simulation's reducers.

**How it showed.** A result rotted on two disks. The third replica had voted for it but missed the close. It, and any node with an empty disk, waited for a restore.

**Cause.** The vote could be neither dropped, as it may be the last copy, nor served, as it may have been outbid.

**Fix.** A replica that asks for a result which it cannot read sends what is left of it: its time, size and checksum. Only decided results are archived, so a vote that gives all three is the result.
The voter then learns it as from a `Decide`, and the others copy it. A vote with another time was outbid, and counts as none. The model needed no change, since there a replica may learn a decided value at any time.

**Still open.** If the checksum is lost too, past what parity rebuilds, a vote with the same time waits as before.
Two proposers can close a job in one millisecond with different reports, so time and size prove nothing, and the vote is probably the last copy.

**Tests:** in `tests/reducer/test_lost_results.py`. [3170](3170-a-vote-that-nothing-proves.md) has since closed the open case.

**Later.** An independent test of the core, run by a model, noted that 0.8.0 packs a result with one field fewer, so its remains proved no vote. Each earlier packing is now tried too (`tests/storage/test_remains.py`).
