# A surge collapsed when a node died or returned

**Found by** a model, with a trace of `simulate surge --capacity 130 --times 5 --kill` on 0.7.0. The cluster had four cores, and the load four others. It follows [1031](1031-submits-that-hung-in-a-surge.md).

**How it showed.** All three runs of full length collapsed, at the kill or at the return. In the traces, the service gave no 503 but to callers that had gone. It was slow: the load gives a try 0.9 s, and then repeats it.
Once 429s took that long, they rose from 520 a second to 2,200, and the repeats kept the queues long.

A reducer works in turns of its event loop. A 429 waits for about six of them, on two reducers, and a 201 for about a dozen. Jobs that were let in before a kill then arrive for 13 s more, at two reducers in place of three.

| Cause | Fix |
|---|---|
| Pooling took up to 50 ms of each turn. Other work arrives meanwhile, and is then done in the same turn. So with 85% of other work, a turn takes 0.3 s | Pooling takes at most 15 ms. What cannot be done now waits in the queue of closes, where nobody repeats it, and admission sees it |
| The next slot took all of a dead replica's closes. One survivor spent 35% of its time pooling, with a queue of 1.2 s, and the other 21%, with none | From format 6 on, a job's key picks the heir. Each then spent 25%. The model already lets any replica start a round |
| The SDK moves a submit from a node that is slow to answer a ping. At a 429 it hung up on that node, which repeated every call on the connection, and asked a third time | If that node is answering again, the SDK waits for its answer. A silent one is hung up on, as in [904](904-the-sdks-429-left-a-try-behind.md) |
| A call's time was fixed from the queues at its start, and allowed for one round trip. A submit takes three | It grows with the live replicas' lag, and a submit gets three times the allowance |
| A replica forgot a submit's caller after 5 to 10 s, so that one never heard of its job | It keeps it for as long as the caller keeps its call |
| A submit was patient only within 0.5 s of a refusal. With longer turns it went to a second replica, and the two outbid each other | It is also patient with replicas that say that they lag |

The last three showed in the seeded world, with turns of 1 and 2 s.

## Runs

One run each, with a trace. Other tests kept the machine's other 24 cores full, and a reducer's speed moved by a factor of two or three within some runs. "Host's wait" is for the cluster's four cores together.
**Only one run is valid,** since in the others a process of the load was over 90% busy. The load counts a submit as unanswered if a try took over 0.9 s and the repeat got 429, or if both took that long.

| Code | Workers | Surge | Host's wait | Unanswered | Finished, of 130 a second | Normal after |
|---|---|---|---|---|---|---|
| 0.7.0 | 1,000 | 120 s | not read | 11,970 | 58% | 30 s |
| 0.7.0, stopped during its audit | 1,000 | 120 s | 12 s | about 9,300 | | |
| 0.7.0 | 400 | 120 s | 6 s | 2,853 | 75% | 16 s |
| 0.7.0 | 1,000 | 54 s | 2 s | 196 | 80% | 5 s |
| 0.7.0 | 400 | 54 s | 29 s | 9 | 77% | 6 s |
| Turns of 8 ms, alone | 1,000 | 54 s | 1 s | 0 | 70% | 6 s |
| The first two fixes | 1,000 | 54 s | 1 s | 0 | 78% | 2 s |
| The first two, **valid** | 400 | 54 s | 3 s | 4 | 96% | 7 s |
| The first two | 1,000 | 120 s | 4 s | 59 | 76% | 27 s |
| All but the SDK's | 400 | 120 s | 13 s | 266 | 75% | 30 s |
| All | 400 | 120 s | 58 s | 1,352 | 70% | 30 s |
| All | 400 | 120 s | 65 s | 219 | 72% | 30 s |
| All | 1,000 | 120 s | 122 s | 3,688 | 47% | 30 s |
| All | 1,000 | 120 s | 33 s | 1,635 | 59% | 30 s |

A later run of the release, on an idle machine, was valid too. It left 382 unanswered, finished 85%, and was normal after 25 s.

**So it is mended only in part, and no run met the targets.** Bursts of repeats still come at a kill or a return. "30 s" means that it was not normal when the run ended.
In most runs, of 0.7.0 too, the reducers' speed fell to about half while the node caught up. The host's waits rose then in the one run where we timed them, and we have not separated the two.
In the runs of 58 and 122 s of waiting, it fell to a third. Before the kill, the SDK's fix cut the calls that were lost to hang-ups from 88 to 19, in one pair of runs.

**Cost.** A reducer that is past its limit now delays closes in place of submits: by up to 3.7 s in the short runs, after the kill. `burst` had a p99 of 0.61 and 0.65 s, against 0.60 and 0.68 s.

| Not built | Why |
|---|---|
| Keep a third free in every surge, for a node that may die | It alone would keep closes on time, and would cost a quarter of every surge's jobs |
| Turn submits away unread, with 503 | The promise is 201 or 429, and serving submits took under a quarter of a reducer before the repeats began |

**Tests:** `tests/reducer/test_a_node_down_in_a_surge.py`, `test_pooler.py`, and `tests/client/test_failover.py`. [864](864-open-bugs-of-bounds.md) has what is left.
