# Workers' Inspect logs must give the job's figures

## The problem

A job's result was right, and `clippool pool` on the logs of the same workers was not. No test had pooled those logs: they pooled a separate run of plain Inspect.

| Case | The job | Its workers' logs |
|---|---|---|
| 12 samples, `max` of 3 epochs, 64 at once | 0.833 from 12 rollouts | 0.71 from 14, with no note |
| 4 epochs, then `from_job` with 6 | 144 rollouts | 48, and a note that 96 are missing |

## A reduced rollout's epochs

Each epoch was a request of its own, and a log ends as soon as it is idle. So a rollout that ran alone got a log for each epoch. Inspect then took the best of one
in each log, and the rollout's `uri` led only to its last epoch.

A request is now a whole rollout, and each epoch's end queues the next before Inspect can see an idle task. The other way was to reduce across logs in the reader.
It was not built, since it mends neither the `uri` nor Inspect's own figure.

## More epochs

The reader takes a finished log for a rerun, unless its stamp names the earlier log's job. A live run stamps its `from_job`. A worker could not, since it never sees the spec.

An assignment and a `Rollout` now have `from_job`. The other way was to guess that logs with no epoch in common belong together. It was not built, since a cancelled job's
log may hold an epoch that was never saved, and that the next job runs again.

## What looked like a bug, and is not

- Two saved rollouts of 96 ran again on a worker where a tenth of the draws raised. They were trials, which never count.
- In each of two kills of a worker with 8 slots, 8 draws were listed as lost, and 10 or 9 ran twice. In the run that was traced, the other two were the last to start,
  and the rollout before each was listed. `docs/internals/scheduling.md` allows that.
