# A hung checkpoint held the fleet

**Found by** an independent test of sweeps, run by a model (`sweep-hung-checkpoint-holds-fleet`).

**How it showed.** All four workers joined a checkpoint whose load hung, and eight sound jobs did not end.

**Cause.** Any number of workers could join an affinity that none had loaded. One that gave up went back after 5 s, since that job was still the oldest. And the first to give up made the others' limit four times as long.

**Fix.** Only an affinity's first servers load it until one has. After a late load its jobs come behind all others and get one worker, which leaves after the first limit if another job waits. That lasts ten times as long as the last try, so a load that is merely slow still gets its turn. Workers that began together are given up together.

**Cost.** On an idle fleet, all but the first two workers of a large job start one load's time later.

**Tests.** `tests/scheduler/test_loads.py`.
