# A load that is cheaper than the nodes, and what it showed

**The problem.** The simulated workers cost more than the nodes do, so no load could show the nodes' limit. PostgreSQL carries 342,000 rollouts of 1 s a second on 12 cores.

`benchmarks/peak_rate` keeps its workers' seats in columns. Each has a real worker's connection and frames, and the load costs about 4 µs a rollout.
A score follows from its job and rollout, so each result's mean is checked, and any job that lacks a rollout is read whole.

Figures marked *quiet* are from three nodes on 12 quiet cores. The others are from three nodes on four cores of a busy machine, where runs differ by about 15%. Each is one run.

## Leaders did not spread

Jobs' writes do spread: every reducer that led nothing had the same load. But twelve tasks hashed to eight of twelve reducers, with three on one.
Those eight were full, and the other four at 0.38 of a core. That carried 540,000 a second (*quiet*).
And a task went back to a returning node while that was still catching up. Its second takeover held saves at a third of their rate for 11 s.

| Option | Why not |
|---|---|
| A hash with bounded loads | Every reducer would need the same list of tasks, and it knows nothing of their costs |
| Places in the ledger | A takeover would wait for the ledger's quorum, which the same fault may have taken |
| **Pins in heartbeats** | Chosen. Reducers that differ cost only time, since epochs fence each job |

Only a task that takes over 5% of a core is pinned, so heartbeats stay small with 500 tasks. All twelve reducers were then at 0.92 to 0.97, and carried 569,000 a second (*quiet*).
We had expected over 700,000, from 14.4 µs a rollout on three reducers. On twelve it was 20.6, since each leader then splits every turn twelve ways, and each gate serves every leader.
Each leader also asks for 2,000 frames a second, which is about five ages for each rollout. With 500, three tasks took 11.0 and 9.1 µs where they had taken 12.6 and 10.4, in turn, and carried 5 to 8% more.
But results came 0.4 s later, so that was not kept.

## One leader

It took 10 µs a rollout, and no line had over 5% of that. These were measured by the leader's own samples, in thousandths of a core at about 100,000 a second.

| Change | Before | After |
|---|---|---|
| Its gate sends its workers to other gates | 52 | Under 5 |
| Freed rows are blanked in order | 39 | 22 |
| Pieces of frames are cut and measured in C, and equal scores share an object | 55 | About 35 |
| Keys are sorted with their places packed in | 13 | Under 5 |
| A batch's text is copied by ranges, and not through an index for each byte | 12 | Under 5 |

Together they took one task from 96,000 to 108,000 a second on three reducers. A turn's 10,000 grants then nearly bound it, so that limit is now 16,000.
With the writer's other changes it carries 139,000 and 145,000 for 1,500 workers. For 5,000 workers on twelve reducers it carried 106,000.

The same twelve reducers carry more for fewer workers, since a write names each of its runners.

## At the lab's rate, most of the cost is not for rollouts

With 5,000 workers, rollouts of 20 s and jobs of 40,000, twelve reducers take 71 to 78 µs a rollout, and three take 38 to 49. With jobs of 4,000 it is about 100.

| Part, on twelve reducers | Cores, of 1.6 |
|---|---|
| Idle upkeep: ticks and heartbeats 0.28, the ledger and its polls 0.2 | 0.49 |
| The leader, beyond its upkeep | 0.42 |
| Gates, at about 35 µs a frame, of which half is system calls | 0.17 |
| Replicas' intake and log | 0.2 |
| Closes, tallies and the archive | 0.06 |
| The rest, which is mostly the event loop and its wakes | 0.26 |

Idle upkeep alone is 22 µs a rollout, so the aim of 25 is out of reach with twelve reducers. Two constants were tried, each alone. Neither was kept.

| Trial | µs | The leader's core | Why not |
|---|---|---|---|
| As it is | 76 and 71 | 0.45 | |
| A turn every 160 ms | 62 | 0.33 | Each result would wait longer, and the lab already misses its latency |
| A frame every 2 s | 51 | 0.27 | A wave is told from single deaths by when each worker was last heard. It would widen intervals |

Fewer polls of the ledger would change when a revoked token stops working. The largest single step of a tick is under 2% of the whole, so upkeep was left alone.

**A wrong tool.** A sampler that reads another process counts threads that wait for a core, and showed half of a follower's time in the event loop. A timer of processor time inside each reducer gave the table above.
