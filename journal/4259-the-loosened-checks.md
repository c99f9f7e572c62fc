# The loosened checks

A review of 0.12 by a model listed tests and checker rules that had been loosened after they failed. Each was read against today's code.

| Check | Finding |
|---|---|
| A killed Inspect worker's `redrawn` may be a range | A lost worker cannot say which cleared draws it began. **Tightened:** each listed rollout must be a cleared one, and each stalled one must be listed |
| A cut-off node may serve a deleted job until it is healthy | It hid a bug, [since fixed](3273-a-cut-off-node-served-a-deleted-job.md). Only a bare result is excused |
| `conflicts_are_flagged` allows reruns after a fault | Only for a shard whose report lists a `retried` draw, so nothing is unlisted |
| `refusal_leaves_no_trace` allows first tries | Only if another client's submit of that id, or an accepted one, came first. That job is no trace of the refused try |
| `backup_is_whole` allows faults on two nodes | Only for late reports, which the command must name and exit with 1 for |
| `backup_is_whole` overlooks deleted jobs | **Tightened:** `deleted_stays_deleted` fails a backup that was begun after a deletion and restores the job. A forgery shows that |
| `verify` does not recompute older intervals | This release lacks those estimators. It names the release that can, and checks the figures that all compute alike |
| A width limit gained `3.7 / len(job.suites)` | That is the room for an unseen task, which the interval gained in the same release |
| An expected pool took `doubted_workers` from the result | **Tightened:** its workers have names of their own, and it takes nothing from the result |
| The test of hedging became `seeded`, and some hung jobs miss their deadline | Both follow from the rule that the first draw to start counts |
| A bound on news doubled | It is a cost, and bears on no answer |

Two tests also failed by chance in a full run. `test_two_reducers_are_never_compared` expected an order that two logs of one second get at random, and now names them.
`test_making_many_writes_nothing_to_the_ledger` saw one write, probably of an earlier test's record. It now tries new jobs until one makes its tokens with no write, which none would if making them wrote.
