# Which rollouts of a live Inspect run were running at a kill

**Problem.** The rollouts that run at a kill tend to be the long ones, so their reruns are stand-ins. A resume took them all for first draws.
Marking every missing rollout is wrong too: in our test, 8 of 32 are missing and 3 had started.

**Options.** Only the last was built.

- A file of starts beside the logs, or Inspect's own buffer of samples. Both go with a preempted machine, which is the case that matters.
- Guessing from the order and `max_samples`. Inspect adapts its concurrency, and the resume may have other options.
- Recording each start in the cluster. The scheduler's cell for a rollout's pending lost draws already does this: a start is saved as a lost draw, and the
  rollout's own list replaces that when it ends. It needed one field in `POST /v1/rollouts`, and no new record.

**Cost.** There is one more call for each rollout, and none starts during an outage. [2170](2170-inspect-on-workers.md) has the figures of the whole live run; this
part was not measured alone. A kill between the record and the first step marks a rollout that drew nothing, which errs on the wide side.

**Skipping saved epochs** uses Inspect's early stopping, the one place where it asks before an epoch. So a task with epochs is one evaluation again.
Reducers are applied as a sample's last epoch ends, which removed a second path that read the finished log.

**What failed.** A failed rollout is saved as unscored only if the job has its coverage without it. The job's coverage already includes a partial shard's single
rollouts, and the first version added them again. That saved failures that the job could not afford, and three older tests caught it.
`wanted_rollouts` also answered for a job that 0.9 had accepted, which takes no single rollouts. It now refuses, so that a run knows to send shards.
