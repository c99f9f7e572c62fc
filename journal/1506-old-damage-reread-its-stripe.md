# Damage that was mended long ago had its stripe read for each record

**Script:** `core8-old-rot-rereads-stripes`. **Found by** an independent test of the core, run by a model. It came with the parity of [1237](1237-a-page-that-every-replica-loses.md).

**How it showed.** 1 MB of results was lost and mended under 0.8.0. After the upgrade, a restart of that node took 35 to 106 s, and read 10 GB.

**Cause.** The dead records stay in their segment, and the scrub made parity of their bad bytes. Each read of one then checked all 4 MB of its stripe, twice, and found nothing to rebuild.

**Fix.** Only the record's own pages are checked first, against checksums that are kept for the last stripe. The script's restart now takes 3 s.

**The log.** Parity said "will be copied from parity or another replica" before it knew, and again at each scrub for pages that it could not rebuild and whose records had been copied.
It now says "will be copied from its parity" only for the pages that it then writes. A record that stays bad has its own line, once.

**The repair between replicas** is no longer reached by `disks-mended-damage-counts-again`, since parity mends its one page first. The script passes on parity's line.
`tests/faults/test_mended_damage.py` repeats it on real processes, with parity and with none. It also requires the log to name the source that was used, and each disk alone to hold every result again.

**Tests:** that one, and the last two in `tests/storage/test_parity.py`.
