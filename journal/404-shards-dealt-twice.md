# Why `rollouts_run` is too high

**Choice: the count stays as it is, and the manual says what it counts. The right fix changes the workers' protocol, and is not built.**

With one rollout a shard, [the count was 101 to 113%](403-every-case-on-a-cluster.md) of what workers began. We guessed that workers handed
shards back, or were stopped before they began. That was wrong: in three traced runs, no shard was handed back, and each that arrived was begun.

## The cause

When a node is slow, the client sends its request to another, and takes the first answer. It holds that every request is safe to repeat.
A request for work is not. Both copies reach the scheduler, each is dealt a shard, and the worker never sees one of them.
The scheduler counts a rollout for both. The unseen shard also waits for a backup, or for its lease of 5 s to end.

We logged each deal, and each assignment that reached a worker, in `benchmarks/stopping_cluster.py`. Each run had 600 workers and 20 jobs with
one rollout a shard, on four cores of a busy machine. The last two ran side by side.

| Run | Dealt | Begun | `rollouts_run` |
|---|---|---|---|
| As released | 7,176 | 7,140 | 7,174 |
| As released, with an id in each `Tell` | 7,091 | 7,066 | 7,087 |
| Workers stay with a slow node (`PING_TIMEOUT_S` of 30) | 7,046 | 7,046 | 7,046 |

In the second run, 8 of the 25 unseen shards answered a `Tell`, and all 8 of those were dealt to twice under one id. The other 17 answered a `Take`,
which had no id. That those were repeats too is inferred from the third run. These runs were only 0.3 and 0.5% too high. We did not reproduce 13%,
which came from two or three clusters on four cores, so another cause at that load is not ruled out.

## Options

None was built.

| Option | Why not |
|---|---|
| Count an attempt when its worker first speaks of it | It misses work that began. In the three runs, the job never heard of 14, 29 and 18 attempts that did begin. |
| Take one off when an unseen shard's lease ends | Replicas keep each scheduler's largest count, and a job may close within the lease. |
| Take off shards that are handed back | There were none. It would help only a worker with several tasks. |
| Keep a worker's requests on a slow node | The count was exact, but a paused node would hold its workers for seconds. |
| Give a request that looks like the last the same answer | A worker with several slots sends such requests on purpose, and would run one shard twice. |
| Number each `Tell` and `Take`, and give a repeat the first one's answer | This is the fix, and it would also end the unseen shard's wait. It needs a new field, care for late and parked repeats, and fault tests beside older nodes. |

Even then, an answer that is lost with its connection may count one too many. The scheduler cannot tell that from a worker that began and died.
