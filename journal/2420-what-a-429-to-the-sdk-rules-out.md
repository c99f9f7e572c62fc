# What a 429 to the SDK rules out

**Problem.** [First tries](2190-a-surge-that-loses-a-node.md) are refused with no message, and the checker had come to excuse every 429 to the SDK.
It also repeated each refused submit until it was accepted, which would hide a job that the refused one had made.

**The checker** now records which client made a submit. It excuses a 429 only if another client may have made the job, or this one had already been told of it.
It reads the job before it repeats a refused submit. Two other ways were dropped. Recording the SDK's own mark would excuse a wrong mark.
Requiring 201 from the repeat would raise false alarms, since the checker's calls have no nonce.

**On a cluster.** 24 SDK clients, with time-outs of 0.4 to 5 s, overloaded three nodes on three shared cores for 45 to 80 s. Nodes and reducers were killed and paused,
and links were cut or made lossy. A call that raised `Unavailable` was repeated up to twice. Every id was read 10 s after the cluster was healthy again. One run each:

| Nodes | Accepted | `Overloaded` | Tries refused with no message | Refused jobs that exist |
|---|---|---|---|---|
| All of 0.10.0 | 1,647 | 13,292 | 15,503 | 0 |
| The same, with two reducers each and a limit of 100 open jobs | 2,707 | 11,422 | 10,467 | 0 |
| One of 0.9.0 | 1,992 | 18,398 | 9,660 | 0 |
| Two of 0.9.0 | 2,147 | 19,306 | 3,506 | 0 |
| A control, whose SDK marks every try as a first | 1,746 | 14,358 | 18,430 | 28 |

So the trial can fail, and the SDK's count of open tries is needed. Every accepted job closed, with the same bytes on all three nodes.

**The surge's target** of 70%, 1.5 s and 10 s was set for the loss of a node. Without `--kill` it is again 90%, 1 s and 5 s.
