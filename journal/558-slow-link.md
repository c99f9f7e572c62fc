# A slow page was fetched again for good

**Script:** `disks-slow-link-never-catches-up`. **Found by** an independent test of disks, run by a model.

**How it showed.** At 10 Mbit/s, 114 MB were sent for an archive of 3.7 MB, and the node never recovered.

**Cause.** Heartbeats queue behind a page, so its donor seemed lost and the call was abandoned.

**Fix.** A peer is heard while a frame from it grows, and a copy's call waits while that lasts, for up to ten minutes. The same case now sends 4 MB,
and takes 6 s.

**Test:** `tests/reducer/test_slow_link.py`.

**The outage of [420](420-an-independent-check-under-overload.md)** was repeated on one machine: four reducers a node, one node empty behind a capped link, three clients closing
jobs, and both donors restarted. Writes came back within 4 s on 0.5.1 too, so the 147 s were not reproduced. At 100 Mbit/s both releases filled the node. At
30 Mbit/s, 0.5.1 had not after 94 s, and this one had after 33 s. One run each.
