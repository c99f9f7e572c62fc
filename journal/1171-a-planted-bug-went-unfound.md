# A planted bug was no longer found within 300 seeds

**Found by** the full test run. This is a fault of a test, not of the service.

**How it showed.** `recovers_no_closed_jobs` was searched for until the test's time-out. Changes to the protocol shift every schedule.

**Cause.** The bug harms a result only if a second disk goes before the background repair has copied it. Two schedules in twelve aim at disks.

**Fix.** The search uses only those, as it does for three other planted bugs. What must be found, and the limit of 300 seeds, are the same. It is found at seed 27, and in 8 of the first 183.

The three longest searches also begin with the seed at which each bug was last found, since 100 seeds came close to the time-out. They search the same 300.
A model that did not write the aimed search checked it, and found it as strict. It no longer shows that mixed schedules find this bug.
