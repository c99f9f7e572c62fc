# A parent that computed stalled its children's reports

**Script:** `clients-busy-parent-stalls-children`. **Found by** an independent test of the fix in [700](700-pool-drops-reports.md), which caused it, run by a model.

**How it showed.** 20,000 reports in a child took 6 to 40 s, where 0.5.1 took 0.1 s.

**Cause.** The parent gave up the GIL for each datagram, and got it back only after 5 ms. Its socket filled, and the children waited.

**Fix.** It reads the socket, which never blocks, without giving up the GIL. The script now takes 1.3 s, on a busy machine. The rest is the cost of 700.

**Test:** `test_a_parent_reads_its_childrens_news_without_giving_up_the_gil` in `tests/client/test_pools.py`.
