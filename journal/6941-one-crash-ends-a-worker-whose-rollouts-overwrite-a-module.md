# One crash ends a worker whose rollouts overwrite a module

**Found by** an independent test of the fixes to versions (journal 6210), run by a model (`worker-written-stub-ends-worker`). It is open.

**How it showed.** Each rollout wrote `solution.py` and imported it, and a stub of it was there at the start. After one process was killed, each new one was refused as "other code", and the job stood still. It showed in 2 of 2 runs, and not without the stub, or on 0.16.

**Promise.** N1 and N6: only a restart changes a version, and a crashed process's rollouts run again.

**Cause, by reading.** `Code._reached_from` leaves out a file that is in the list of outputs. The first process had it in its fingerprint, and later ones read the longer list.

**Fix.** [6250](6250-one-crash-ended-a-worker-whose-rollouts-wrote-a-module.md) has the fix and its test.
