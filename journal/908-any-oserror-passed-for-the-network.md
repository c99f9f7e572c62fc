# Any `OSError` passed for a broken connection

**Found by** reading [524](524-a-failed-mapping-wedged-a-job.md).

**Cause.** A reducer stops on an error in a callback, since its state may be half changed, but it spared every `OSError`. While it handled a peer's frame, the event loop did not
even report one, and only closed the connection.

**Fix.** Only connection, TLS and routing errors are spared, and a peer's frame passes any other on. The one such error that is expected, a table that cannot be mapped, is now
asked about first: that replica stays behind on the job, and pulls it once it has room.

**Test.** `tests/reducer/test_loop_errors.py` and `tests/reducer/test_refused_for_good.py`.
