# A sweep from the manual alone, and checkpoints that fail

## What was run

A team's own task, written from the manual, logged each load, start, stop and score. Three nodes and six real workers of six slots shared three cores of a busy machine. Three workers had `gpu`.
The sweep had 30 checkpoints of 10 jobs, each of 30 rollouts of 0.3 s and with a budget. A load took 3 s. One job of each checkpoint needed `gpu`, and so did half of another.
Two more called a mock API that took 60 requests a second, under a limit of 55.

The ideal schedule takes 99.75 s. The three `gpu` workers must load all 30 checkpoints, and the others load as many as evens out the work. With no needs it would take 90 s.

| Run | Times the ideal | Loads | Refusals |
|---|---|---|---|
| No fault | 1.13 | 48 | 0 |
| Two SIGTERMs to a worker, a SIGKILL to another, the leader's node killed, an urgent job, a drain and a raised priority | 1.20, and 1.23 after the fixes below | 66 and 71 | 0 |

Every counted score was in the log, on the right checkpoint and machine. `spent` was exact, but for one draw of a killed worker, which `unmetered_draws` allowed for.
A killed worker's unstarted grants are listed as lost too, so results listed 7 and 9 more lost draws than had run.

Urgent jobs then stopped a third of three jobs' rollouts, whose failures took eight times as long. Their first draws had means of 0.483, 0.535 and 0.483.
The plain means were 0.595, 0.635 and 0.605, and the estimates 0.476, 0.542 and 0.486.

## A checkpoint that cannot be loaded took the whole fleet

One job's load raised. Within six seconds all three workers were `failing`, and they ran nothing else until that job was cancelled.

The rules for failures took a job to be spread over workers, so that a streak on one worker points to that worker. With an affinity, one worker has the job alone, and was blamed.
The next got only its retries, which do not count toward an outage, and was blamed too. Each then had trials only of the affinity that it held.

These are 24 checkpoints of four jobs on six workers, with loads of 5 s, in virtual time and with one seed. With no fault the sweep takes 105 s and 24 loads.

| What always fails | Before | After |
|---|---|---|
| One checkpoint | Unfinished after 900 s | 120 s, 37 loads |
| The first benchmark of each | 300 s, 205 loads | 115 s, 59 loads |
| The last benchmark of each | 285 s, 153 loads | 105 s, 52 loads |

- Retries count toward an outage in a job that has an affinity and has never scored.
- A worker that has been failing for a load's time has its trials on another affinity.
- A trial makes a worker load only if the plan has no work for it. Jobs in outages may still take a tenth of one worker's time, so that a repaired one does not wait for an idle fleet.
- A worker stays with an affinity whose other jobs it can run, and does not wait for a job that has never worked.
- After a load's time, an outage's trials also go to workers that do not hold its affinity.

The cost: a broken worker loads more checkpoints for its trials, and an outage of 40 s in all jobs made 24 loads on three workers where it had made 12. That sweep still ended sooner, in 160 s for 175.
A checkpoint that only one of three workers can run reaches that one by chance. In 18 such sweeps of about 50 s, the slowest took 297 s.

### Wrong guesses

- Failing workers were at first free for outages' trials. They went from one broken job to the next, and the sweep with a broken first benchmark took 220 s.
- A worker at first left its affinity after one failed trial. An outage of 3 s then cost seven loads.
- Making an outage of two workers' failures first stalled a checkpoint that a third could run, since its trials went only to its holders.

## A load that kills its process was tried for ever

A model that does not fit in memory ends in a SIGKILL. No draw had started, so the worker gave the waiting grants to its next process, and told the leader nothing.
The leader saw a queue that did not move, and sent the other workers too. The job showed no error.

A process now records the start and end of each load. If it dies in between, one waiting draw is lost, as if the load had raised, and its error names the signal and the affinity.
The leader's limit for a hung load could not stand in for this: it waits a minute or more, and gives no reason.
