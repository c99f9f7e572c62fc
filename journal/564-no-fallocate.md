# A node never voted on a file system without fallocate

**Script:** `disks-no-fallocate`. **Found by** an independent test of disks, run by a model.

**How it showed.** On ext3 it said that it lacked room, with 1.3 GB free.

**Cause.** libc imitates the call with single bytes, which `O_DIRECT` refuses.

**Fix.** The space is reserved through a plain descriptor. Only a lack of room is called that.

**Test:** `tests/storage/test_bad_disks.py`.
