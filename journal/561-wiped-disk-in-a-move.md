# One wiped disk during a move needed an operator

**Script:** `known-K29-wiped-disk-in-move`, `known-K29-wiped-disk-in-automatic-move`. **Found by** an independent test of the known issues, run by a
model.

**How it showed.** A newcomer restarted while it copied, another disk was wiped, and jobs waited for `accept-loss` with nothing lost.

**Cause.** After a restart the leaver no longer stood for the slot, since the newcomer might have voted and then lost its disk.

**Fix.** A disk records from which version of the map it has lost nothing. If that is before the move, and it shows no vote, the leaver stands in,
though only as an unsure disk. The model checks this with an old copy of the newcomer's disk, and `WIPED_DISK_REMEMBERS` shows that the record is
needed.

The seeded simulation, with its excuse for moves taken out, then found the same with a fourth slot being added. Such a slot has no history, so its
newcomer counts as an unsure disk at once.

It also found a slot that changed hands twice before a power cut, with no disk lost. The map kept only the last holder, which was blank, so the one with the
history could not be asked. From format 4, a slot lists its earlier holders, and they keep their data until it is settled. The model's `EARLIER_NOT_AWAITED`
shows that they must be asked.

**Test:** `tests/reducer/test_one_bad_disk.py`, `tests/protocol/test_newcomers.py`.
