# A flipped bit in `known.json` was believed

**Script:** `disks-bit-flip-in-known-json`. **Found by** an independent test of disks, run by a model.

**How it showed.** The node listened on a wrong address, or called its disk another cluster's.

**Cause.** The file had no checksum.

**Fix.** It has one, as a last key that older releases ignore. A file that fails it is learned again.

**Test:** `tests/node/test_bad_disks.py`.
