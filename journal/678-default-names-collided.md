# Default names collided when temporary folders differed

**Found by** an independent test of workers, run by a model: `workers-default-name-not-unique`.

**How it showed.** Two workers on one host were both HOST-1.

**Cause.** The lock was a file in the temporary folder.

**Fix.** On Linux the name is also claimed as an abstract socket.

**Test:** `tests/worker/test_shard_functions.py`.
