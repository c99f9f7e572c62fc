# A page that every replica lost took dozens of small jobs' reports

**Found by** the review of changed tests in [1190](1190-changed-tests-of-0-7.md), run by a model.

**How it showed.** With the same 16 kB zeroed in all three archives, 49 of 300 small jobs lost their reports. A page of results lost whole jobs.

**Cause.** The three copies were all that there was, and neighbouring records share a page.

**Fix.** Each segment of all three stores has parity, in a folder of its own (`storage/parity.py`). For each 4 MB it has a checksum of every 4 kB page, and the XOR of every sixteenth.
A read, a start or the scrub that meets a bad record rebuilds the pages in place. Only a page that then passes its checksum is written, and each record is still verified.
Parity is stored twice, since the trial takes a page of every file. Earlier releases ignore it, and the scrub makes it for their segments.

**Rejected unbuilt.** Padding jobs apart, which loses fewer and saves none. A second copy of each record, which doubles the disk. One copy of the parity, which the same fault would take.

**Cost.** 3.3% more disk, and up to 140 kB for a small segment. Each append also reads and writes up to 140 kB in the page cache, with no further sync.

**Limits.** Two bad pages that lie a multiple of 64 kB apart in one stripe still need another replica. So does a file that is gone or cut short. A fault that also takes a manifest on most replicas
needs `accept-loss`, though every job is there. The seeded simulation's disks have no parity, so that its damage still reaches the repair between replicas.

**Tests:** `tests/storage/test_parity.py`, and the trial `parity_rebuilds_a_page_that_rots_on_every_node`. Tests and the trial that need a loss now delete the parity too.
