# Submits that hung in a surge

**Found by** a model, with a trace of `simulate surge --times 5 --kill --cluster-cpus 0-11`, on 32 cores that ran nothing else. The host had other tenants. [864](864-open-bugs-of-bounds.md) has what is still open.

**How it showed.** In 0.6.0, five surges of 33 s at 5 times 400 to 560 a second did not collapse, and left 0, 1, 1, 2 and 2 submits unanswered. A sixth gave no summary, and had 18 failed tries.
In each run with one, some submit took over 2 s inside a reducer, while no queue was over 0.6 s.

| Cause | Fix |
|---|---|
| The SDK sends a slow submit to a second node. With a replica down, one copy's fence left the other's proposal unable to win or withdraw | A proposer now votes last, and a fenced submit is made again (`protocol/refused_ids.py`) |
| After that change, each renewal asked its witness ahead, which fenced the other copy, until one got 503 | Only a first offer asks ahead |
| A replica that got a submit since those ahead of it seemed silent waited for them to propose it: 0.5 s for each | It waits only for one that has bid |
| A submit or a witness's read that waited in a live replica's queue was sent to further replicas, which added to their queues | In a surge, a live replica is waited for, for up to 1.4 s |

We inferred the first from the errors' texts, and saw the others in the seeded world.

**Test:** `tests/reducer/test_copies_in_a_surge.py`.

**Later runs.** None shows that a surge now has fewer unanswered submits, and **no valid run was made of the final code.** "Host's wait" is how long the machine's cores waited for the host's.

| Fixes | Surge | Host's wait | Unanswered | |
|---|---|---|---|---|
| The first | 5 x 560, 33 s | 2 s | 10 | |
| The first three | 5 x 480, 33 s | 3 s | 0 | |
| The first three | 5 x 560, 33 s | 21 s | 802 | Not valid: a process of the load was 122% busy |
| The first three | 5 x 560, 33 s | 73 s | 15,484 | Not valid: 127% |
| The first three, and all four: three runs each | 5 x 560, 20 s | 2 to 18 s | About 29,000 and 28,000 failed tries | Cut off before their summaries. See below |

The last six had `--calm-s 1`. The load then spent 17 s getting its first jobs accepted, and began their map phases together with the surge, so the cluster held far more work than it had paced.
All six collapsed after the kill. So the fourth fix does not prevent a collapse.

**In a collapse,** a reducer's loop lags 0.5 to 1.4 s, and the load's retries double the submits. Serving calls, nearly all of them submits that are refused, then takes 35 to 55% of the worst reducer.
Admission has already cut the accepted jobs by half or more, and cannot cut that.

**Just over capacity.** A steady 640 a second for 55 s finished 576, with a p99 of 0.81 s. No job waited over 0.13 s to be sealed or pooled, and every submit was answered. One run.
