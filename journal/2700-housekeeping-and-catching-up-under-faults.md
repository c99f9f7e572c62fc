# Housekeeping and catching up, under faults

Two independent tests ran on three real nodes. Each case ran once. Neither found lost data or a wrong answer.

| Test | Result |
|---|---|
| 156 deletions through power losses, kills and a wiped disk | 158 other closed jobs read the same. Open jobs kept 536 reports and 106 single rollouts, also through a restore |
| Deleting, labelling and extending 20 jobs each after an upgrade from 0.9.0, with a node added and one lost | All held, and the secret left the disks |
| 912 jobs through a kill, a pause, an empty disk and an old one | 689 longer deadlines and 222 deletions held on every node |
| A separate recorder: 593 jobs and 23 faults | 78 of 80 rules held. One still expected estimator 8, and the other met the error below |
| `simulate chaos --light --seed 27102`: 2,915 jobs and 12 faults | All 61 rules held. One forgery crashed on a job with no saved report, and now skips such jobs |

Zones, five replicas, the dashboard and the limit on rollouts' memory were not tested.

## Pooling failed once with a `SystemError`

The reducer counted young objects with `len(gc.get_objects(0))`. Between those two calls another thread can run. If it was building a tuple from a generator, the list held a second reference,
and Python refuses to resize such a tuple. A test reproduces that at once. The list now lives only inside one native call.

## Still open

- `from_job` and `cluster resume` read a goal's baseline again, so they fail once it is deleted. The job's stored copy of those scores should serve.
- The SDK reads a `from_job`'s source before it submits, so a repeat of that submit fails once the source is deleted.
- `cluster resume` uses the submitted deadline, and not a lengthened one. It has no test.
- `clippool label JOB =x` takes an empty key. It has no test.
- Unconfirmed: `POST /v1/rank` once gave 403 to what the tester took for an admin's token, and `quotas()` was empty after a restore, while the team's token was off.
