# A parent that stood still held up its children

**Script:** `clients2-busy-parent-stalls-workers`. **Found by** an independent test of [1001](1001-a-line-for-every-child.md), run by a model, and left open by
[1011](1011-a-parent-held-too-much.md).

**How it showed.** While a parent was stopped or held the GIL, its children's calls blocked after some hundreds of reports. A report that was refused as `unknown_job`
meanwhile was sent again by the parent.

**Cause.** The line was a socket, which holds a few hundred datagrams. When it was full, a call waited, and the news of a refusal was dropped. Besides, a process that
resumes meets its timers before its sockets, so it could repeat a report before it read that news.

**Fix.** The line is a file with no name, to which children append (`line.py`). The socket only rings, and tells whether the reader lives. No writer waits, so the
time limit and the state for a stalled parent are gone. A sender reads the news before each repeat.

A write to a reused descriptor would spoil a program's own file, where a `send` only failed. So each write first checks the inode.

**Cost.** About 1 kB of memory for each call and each ancestor, until that ancestor reads it. Only Linux gives the space back before the parent ends.

**Tests:** `tests/client/test_line.py`, and `test_a_parent_that_stood_still_sends_nothing_that_was_refused_meanwhile` in `tests/client/test_abrupt_ends.py`.
