# A job appeared after `Overloaded`, from a node that was paused and then cut off

**Found by** an independent test of the core, run by a model: `record3-job-after-429-on-frozen-node`.

**How it showed.** A node was paused with a submit in its socket. The SDK moved on, hung up, and raised `Overloaded`. The hang-up was lost in a cut, and the node made the job when it woke.

**Cause.** On the SDK's stream a node only looked at its socket, which cannot show a hang-up that was lost.

**Fix.** The SDK resets what it gives up on, so it still waited when it sent its last packet. If that is over 0.1 s old, the node sends a frame that answers no request, and waits for TCP to acknowledge it.
Every release's SDK ignores such a frame. A call that is read at once costs one more system call.

Reports on a stream get no such look. One that waits in a node which is both paused and cut off may still be saved, as one that a cut-off replica has stored may.

**Test:** the last of `tests/faults/test_stranded_batches.py`.
