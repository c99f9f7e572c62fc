# One version of the code for a job

**The problem.** A fleet that restarted with a changed grader finished its open job, and the result mixed both graders with no sign. With two workers of each of two graders, a sound one was convicted.

**The rule.** A job's version is that of its scores and its open draws. One that has neither is dealt to the version with the most slots.

| Question | Chosen | Passed over |
|---|---|---|
| Where is it stored? | Nowhere new. Each row names its runner's version, and a worker hears of a grant only once a quorum has it. A new leader reads it from the open rows and the sample of scores | A decided register, which costs every job a round before its first grant. A note, which merges in any order and so cannot say which came first |
| Which version comes first in a mixed fleet? | That with the most sound slots | The first worker heard, or the newest: one stale or trial machine would then take every job, and the rest would idle |
| When is it taken? | At the first grant | At the submit: a deployment would then stall the whole queue |
| A job whose draws have all failed | It is free again | Keeping it: a team that mends a task which only raised would need a command for each job, and no score could mix |
| `from_job` | It inherits the versions of the scores that it takes over | Fingerprints from 0.15 are left out, since they covered less code and no worker can have them |
| The command | `allow-version JOB VERSION` adds to a set in the job's notes. A repeat changes nothing | With no VERSION, "whatever waits now": a repeated call could then allow a third. A redo would have ordered it, but begins a generation and undoes a `close` |

A job whose spec has a `task_version` takes no other. Two workers that declare one version count as one, whatever their code.

Jobs that are tied to none share an audience, so the choice costs a turn nothing for each queued job, and one call of Python when a job begins.

## Comparing workers

The leader pairs draws only within a version, and the record of workers leaves out a job with several. The result's own test of workers does not know versions, since reports do not name them. In one run each, with pass rates of 0.25 and then 0.75:

| Old and new workers | Share that the old ran | Mean of the scores | Result |
|---|---|---|---|
| 4 and 4 | 15% | 0.67 | 0.67 (0.51 to 0.84), `workers_differ` |
| 4 and 4 | 75% | 0.36 | 0.36 (0.12 to 0.60), `workers_differ` |
| 8 and 2 | 85% | 0.34 | 0.26 (0.23 to 0.36), with both new workers cut |

Such a job has no one truth, and the interval shows that. It is a known issue that the two are named as suspects.
