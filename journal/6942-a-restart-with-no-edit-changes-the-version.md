# A restart with no edit changes the version

**Found by** an independent test of the fixes to versions (journal 6210), run by a model (`worker-restart-changes-version`). It is open.

**How it showed.** One task's rollouts ran `cp -r` of a repository into `work/`, as `git clone` would. Another's overwrote an `answer.py` that was there at the start. After a plain restart both jobs waited for their old version. It showed in 2 of 2 runs, and not with those files outside the worker's folder, or on 0.16.

**Promise.** docs/reference/worker.md: the fingerprint leaves out "what rollouts have written".

**Cause, by reading.** `Writes` does not see a command's files, so they join the next version. An overwritten file is in the first version, and as an output it leaves the next.

**Fix.** [6251](6251-a-restart-with-no-edit-changed-the-version.md) has the fix and its test.
