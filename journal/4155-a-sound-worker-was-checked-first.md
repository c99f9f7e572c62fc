# A sound worker was checked first, and waves made suspects

Two leads of independent tests, run by a model, with no script. Both are in `scheduler/jobs/screening.py`, and were measured in virtual time.

**The wrong suspect.** One quick worker of three scored zeros. In five jobs of six, the one check that three workers allow went to a sound worker, and the job closed with a mean of 0.08 for a true 0.5.
A worker's draws gave no evidence while the others had under 40, and the broken one had nearly all. Now the others' lead over such a worker counts against it, and no draw is weighed until each worker has some standard.
In 80 jobs on ten small fleets, the broken worker was checked first in 64 and convicted in 75. It is now 80 and 80. The first half of the fix alone gave 77 and 79.

**Waves.** A wave takes the slow outcomes, so the workers that it took set too high a standard. After an early one, 14 of 18 jobs of 1,000 rollouts paid for 33 to 773 replays. None does now.
A draw that was cut short gets the scores of a random one that outlasted it. Taking it to score as long draws do went too far, and began checks in 4 of 12 jobs with later waves.

Seven cases of a job that waits for a check relied on the late alarm. They have another fleet now, on which a job still waits.

**Tests.** `tests/scheduler/test_screening.py`.
