# A full disk cost a ledger member its witness

**Found** by a model that read the core, as a lead.

**How it showed.** n3 was down, and n1's disk filled, so its etcd ended. Once there was room again, n1 waited for n3 as after a reboot. That was run, on a small `tmpfs`.

**Cause.** The witness was withdrawn whenever etcd ended by itself. We had kept that on purpose, since a failed write may be in the cache and not on the disk.
But every other way to start reads the same cache, so waiting for n3 guarded against nothing. If the cache has lost what the witness saw, the witness does not vouch.

**Fix.** The witness stays if etcd ends while the disk is short of room, unless the member has rotted, hung or given way. In the same run, both nodes were healthy 1.7 s after the room came back.

**Test.** `test_a_member_that_ends_on_a_full_disk_keeps_its_witness` in `tests/node/test_stuck_ledger.py`.
