# A worker hung up on its own backlog

An independent test of the core at its limits, run by a model, found it (`edge-worker-wedged-by-own-backlog`). A worker with over 16 MiB of traces to tell reset each new connection, and saved nothing.

**Cause.** The link took a full buffer for a node that does not read. Each new session then wrote the same backlog.

**Fix.** The link never hangs up for that. While over 1 MiB waits, the worker makes no frames, so the buffer holds one backlog at most. A node that really reads nothing answers no ping, and is replaced as before.
Telling fewer ends in each beat was not tried, since a frame's clock vouches for all that has ended.

**Tests.** `test_a_backlog_of_frames_waits_for_its_connection_to_drain` and `test_no_frame_is_made_while_the_connection_is_clogged`.
