# Which reports are reruns

**Problem.** A team's own scheduler reruns what is preempted or raises, which favours quick and clean outcomes just as our scheduler did. A report with an `attempt` above 0
shows that. But many programs call `fail`, and then report the rerun with the default attempt, at once, after a `redo`, or in a `from_job`.

| Option | Against it |
|---|---|
| The SDK remembers its own failures | The rerun is usually in another process, and HTTP has no SDK |
| The node that takes the report marks it | It knows nothing of the job, and a failure may arrive after the report |
| Mark shards in each redo's decision, and in a `from_job`'s spec | Two mechanisms, and neither sees a plain retry |
| **A set of the shards that have ever failed, which only grows** | A backup that fails marks a shard whose first attempt counted. That only widens the interval, and `lost=[]` lifts it |

The set merges like the job's other notes, is stored with the result, and is the start of a `from_job`'s. It is a compressed bitmap, so it has no cap, unlike the
failures' texts. The loss is worked out when reports are read, so a plain report keeps its bytes, and `verify` gets it with the counted reports.

Our own scheduler lists what it loses, so in a job with a task only the shards that an earlier job began and left unreported are marked. Failures alone were
not enough there: a deadline cuts off just the slow draws, and records none. So the scheduler adds its open shards to the set, with the count of rollouts that it sends every 2 s.

**A wrong guess.** The rule first applied to every job. That changed the bytes of old jobs' counted reports on an upgraded node. It now applies from format 8.

**Not marked:** a `redo` of short shards. Marking every rollout of a shard that lacked one would make the interval the whole range: with a tenth of the rollouts
unscored, 88% of the shards of 20 are short. The team can list just those rollouts in `lost`.

## Inspect

`inspect.run` records a failure for a shard with a crashed epoch, and may still send its other epochs. Those are first draws, so it says `lost=()`, unless the shard had failed
before this run. Inspect's own retries are read from each sample, live and in logs. `ShardFunction` retried errors twice by default, inside Inspect, where the scheduler
could not see it. It no longer does: such an epoch is unscored. That can leave a flaky job incomplete, where it used to be final and too high.

## Files

`seconds` and `lost` are read only from columns that the user names. A column called `seconds` may as well be a metric, and a wrong guess would move the estimate.
