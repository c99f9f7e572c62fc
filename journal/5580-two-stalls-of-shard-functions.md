# Two stalls of shard functions, and five wrong answers

Two tests of real workers timed out on busy machines. Six copies of them ran at once on three cores, with a leader that wrote out its tables at each change. 5 of 11 runs of the first failed, and 1 of 2 of the second. After the changes, 15 and 6 passed.

| Seen | Cause | Change |
|---|---|---|
| A failing shard was called 8 times or more | A trial ran the shard of the job's last score, and that was the failing shard's first rollout. When the trial failed, the worker's failures were excused, and the waits doubled | A shard is known to work only once a call has reached its end. Until then a trial takes a shard that has not failed |
| The same | A list's scores outside the range were charged only to its head. Each such rollout then had its tries in turn: up to 14 calls in simulation | Each is charged. Where the head fails too, it decides the last try, since its failure may be excused |
| A hang between rollouts was never stopped | The leader changed three times in 90 s, and each new one began the 60 s afresh | The `Hello` says how long each call has waited, and its longest wait that ended well |
| In simulation, a replay of 90 s was stopped as hung after a takeover | An adopted run counted as begun, so its replays got no time | An adopted run is waited for, unless its `Hello` says that it is between two rollouts |

**A wrong guess.** We took the patience for a worker with no score (`workers.shards == 0`) to be the whole of the second stall. Without it, leaders that follow each other within a minute would still never stop the hang.
The first test's runs here failed on its count of calls. That its time-outs had the same causes is inferred.

## The wrong answers

| Bug | Change | What it costs |
|---|---|---|
| A generator that reads no seeds lost only one draw in its first call | If its code never names `rollout_seeds`, it is taken for a list until it reads one | If a helper reads the seeds after a set-up that outlasts a frame, a worker's first call runs as a list |
| A list lost only the rollouts that had seats | The rest are granted with no order, and lost a turn later. An end with no grant could hide another leader's draw ([5001](5001-the-table-of-draws-and-the-frame.md)) | If the leader goes in that one turn and the worker lives, they are denied |
| An error after a killed subprocess got the declared score | It is lost | An agent that gets its own command killed, and then raises, widens the interval |
| Two calls had one `attempt` | A call that begins at rollout i adds 1,000 i | Large numbers |
| `rollouts_run` lacked a lost call's replays | They count when its head is lost | It counts some that had not yet run |

The second change at first made a wrong answer of its own, which an independent check found. A worker that had never greeted a new leader passed for a list, and so did a generator that was stopped in its first set-up. Their whole shards were listed as lost, with ages. A list must now show itself.

A generator that names its seeds, but runs its rollouts before it reads them, still cannot be told from one that is setting up.

**A limited job whose last worker was slow** started nothing for two reasons. Its demand was not sent to the limit's keeper, and other jobs took the whole limit before the slow workers were dealt to.
