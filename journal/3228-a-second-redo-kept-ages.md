# A second redo kept a worker's ages

**Found** by an independent test of the fixes to the scheduler, run by a model (`again-draws-second-redo-keeps-ages`).

**How it showed.** The stand-ins' workers were redone, and then the preempted ones. A true 0.52 came out as 0.27.

**Cause.** A loss that outlived its attempt had no worker, so the next stand-in named none.

**Fix.** The host remembers that worker. It does so only in memory, so the fault remains if the job moves between the wave and the second stand-in. Each lost draw should be saved with its worker.

**Test.** `tests/scheduler/test_redone_losses.py`.
