# `resend` is silent on a full disk

This was found by an independent test of the clients and connectors, run by a model.

**How it showed.** A named spool had 20 unsent reports of a closed job, and its disk was full. `clippool resend --job OLD --to NEW` printed "Saved 0 reports." and exited with 0. The reports stayed in the folder. With room on the disk, it moved them all.

**Cause.** `_send` drops its first flush's refusals, and expects to find them in files. `Spool.keep_refused` cannot write those, and says so only to a log that the command has silenced.

**Fix.** The spool lists such reports among what it has left, so `resend` exits with 1 and says why.

**Test.** `tests/client/test_resend_on_a_full_disk.py`. The script is `clients-resend-full-disk-exits-0`.
