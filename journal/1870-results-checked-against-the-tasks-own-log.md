# Results checked against the tasks' own log

**Method.** Real nodes and workers ran tasks whose every draw has a unique random score, runs longer for a higher one, and logs its start and end.
Each counted score was then traced to its draw. It had to be its rollout's first, or else the report had to list a lost draw. The runs mixed seven kinds of
function with every policy, failures, signals, cut links, killed nodes and a rolling upgrade. No score was made up or counted twice. These faults were found.

| Fault | Seen as | Fix |
|---|---|---|
| A loss that awaited its rerun was forgotten when the scheduler moved | 5 of 12 draws swapped, nothing `redrawn`, and an interval of 0.15 to 0.48 for a truth of 0.5 | The roll counts such losses |
| A report answered for only one unaccounted draw | 40 lost draws of 2 shards showed as 2 | It answers for as many as it has new draws, or missing attempt numbers |
| Unaccounted draws went to the next shards to finish | A slow group lost 3 draws and showed none | The roll counts by group |
| A `Reporter`'s reports overtook its own `fail` calls, and closed the job | 0 of 160 stand-ins were `redrawn` | The report gets the next `attempt` |
| A rerun's record replaced a declared score | Neither that score nor a loss was shown | It is listed as a loss |
| Declared scores counted as failures | A model that always timed out stalled at 3 of 12 shards. Once that was mended, a generator ran 720 draws for 12 rollouts | A declared score is a success |
| The deadline dropped half-run shards | Coverage 0.5 with 390 of 400 scores | They are reported short |
| A rollout that killed its process used up its neighbours' tries | 4 sound rollouts were given up | It is retried apart |
| A SIGTERM to every process of a worker ran no `finally` block | 0 of 22 draws cleaned up | See below |

**The roll by group, not by shard.** Naming the shards would flag the right ones, but would take bytes for each running shard in every write to the ledger, and the names go stale
within the second between writes, while the counts hardly change. Within a group, the interval's width does not depend on which draws are unknown. In 12 runs on real nodes that lost the scheduler,
`redrawn` was never below the log's count of lost first draws.

**The attempt, not the order of sending.** Holding reports back until earlier failures are answered would let one failure for an unknown job stall all of a reporter's jobs, and
would not survive a crash. An attempt is part of the report, so the spool keeps it.

**SIGTERM in the task's process.** Ignoring it was the first idea, and is wrong: the same signal ends the agent's subprocesses, so the rollout would score a zero that counts. Dying at once was right about
the score, but leaked sandboxes. Now the process tells its worker ahead of any later score, and the worker stops those attempts in the usual way. That also fixes their age at the signal.

**Seen, and left.** A draw that starts in a worker's last 0.2 s is never heard of, so the draw before it is listed as lost in its place. Starts are stored about once a second, so a
scheduler that goes together with its workers misses those of its last second. A cancelled job's `from_job` likewise misses the shards that began in its last 2 s.
