# Failures in the default spool

**Problem.** A failure used to be only an explanation, so the spool kept one only for a living ancestor. Now it also makes the shard's next report a rerun. A program that failed 50 of 100
shards in an outage, reran them and was killed gave 0.47 to 0.53 after `clippool resend`, with none of its 1,000 stand-ins counted.

| Option | Covers |
|---|---|
| A reporter gives the next attempt to a shard that it has failed | Reruns by the same reporter. It is done too, since a report can also overtake its failure on the way |
| **The default spool keeps each failure, and `resend` records those before any report** | Also the usual case, in which another program does the rerun |
| The same in a named spool | Not done: its segments need a new kind of entry. It is a known issue |

`resend` sends a failure with generation 0 if it never learned its own. A later `redo` may then drop its text, but the shard still counts as having failed.

**What held.** On three real nodes, 65 programs of 13 kinds (pools, executors, joblib, forks, subprocesses, `exec`, threads and asyncio) exited or were killed with their whole group, 39 of them with
every node down. Half used job tokens, and all gave `lost` and `seconds`. One node's disk was then wiped and another node killed. After `resend`, all 65 jobs were final, with the same estimate and lost draws.
