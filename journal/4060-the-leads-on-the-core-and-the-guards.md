# The leads on the core and the guards

Independent tests of 0.12, run by a model, left these leads. Another model went through them against the journal, and read today's code where no entry settles one.

| Lead | Outcome | Entry |
|---|---|---|
| A saved rollout is listed as wanted | Fixed | 3291 |
| A `from_job` forgets `max_rollouts_per_shard` | Fixed | 3287 |
| A late whole report is called saved, with no `conflicting` | Fixed | 3285 |
| A shard with no score is `counted` in `progress` | Fixed | 3652 |
| A `from_job` in flight is missing from `copies` | Fixed | 3657 |
| A job that was just erased yields empty reports | Fixed. It gives 410 | `tests/reducer/test_missed_deletions.py` |
| A link is not announced as a sender | Fixed | 3265 |
| Members' starts are asked for only once | Fixed | 3703 |
| The witness is withdrawn on a full disk | Fixed | 4111 |
| `quiet_s` mixes two wall clocks | Fixed | 3659 |
| A table widens while it is thinned | Fixed | 3292 |
| `/openapi.json` needs no token | Unchanged. It has only the schema, which is the same for every cluster, and 0.12's own tests read it with no token. But 0.12's list of routes that need none left it out | |
| A job token's audit line names no worker | Fixed | 3294 |
| Pages are sized in rollouts | Fixed | 3660 |
| A change over plain HTTP gives up after seven lost races | Fixed for other jobs' changes, which no longer count. After seven on the same job it gets 503, and is repeated | 3526 |
| Late reports are limited by count | Fixed | 3654 |
| A trial's ticket is good at `/v1/reports` | Fixed | 3293 |
| `_keep_sound_draws` may crash | Fixed. It checks the lengths first. It has no test of its own | |
| A long body loses its audit line's `request` | Fixed | 3294 |
| Failures need no ticket | Fixed | 3661 |
| `/doubted` shows every team's convicts | Fixed | 3662 |
| `Amendment.former` never shrinks | Fixed | 3322 |
| Workers are listed in turn | Fixed | 3663 |
| A remade token inherits its worker's verdict | No bug. A token's name is its identity, as for its jobs. Otherwise remaking a token would free a convict | |

## Three records

`replicas_record.py` ran for 90 s each, on four cores, and `replicas_check.py` judged the records.

| Nodes | Faults | Jobs | Judgements | Broken rules |
|---|---|---|---|---|
| 3, on drives that lose power | 13, with 2 losses of power and 2 full disks | 595 | 444,729 | H33 in 16 jobs, H34 |
| 5 | 54 | 688 | 497,627 | H33 in 9 jobs, H34 |
| 3 | 29 | 675 | 379,952 | H33 in 9 jobs, H34 |

Both rules describe 0.12, and a copy of the checker that changes them finds nothing in these records.

- **"H34 version"** wants estimator 11. It is now 14.
- **"H33 a saved report shows"** wants a shard whose rollouts all lack a score to be `counted` in `progress`. That is the fourth lead above. The checker also wants the shard to be missing from the result, so no system can both pass it and fix the lead.

Eight more records were made while these fixes were being written. They broke two other rules.

- **"C3 a saved report counts"**, in two jobs. A redone worker's old whole report gave way to a sound rerun, as entry 4050 intends. The shard counted, which is what the manual promises. The copy allows exactly that.
- **"H20 late rivals are taken over"**, in one job. The `from_job` had taken the shard over, and its two scored rollouts of attempt 1 then lost to unscored ones of attempt 0. The lowest attempt counts, so the shard had no score. The rule does not allow for that, in the copy either.
