# An old worker was believed to wait for clearance

**Found** by a model that read the code, and listed as a known issue of 0.14.

**How it showed.** A worker of 0.10 or 0.11 was cut off before its first score, ran on, and died. Its later draws ran again unlisted.

**Cause.** A job believed that each worker kept to its `reach` until it had seen it run on.

**Fix.** The default is turned round. A worker's attempts are granted their whole ranges, unless it says `keeps_reach`, is of 0.14, or has been seen to wait. So a worker of 0.12 or 0.13 that is lost before its first wait may have draws listed that never began.

**Test.** `tests/scheduler/test_mixed_releases.py`.
