# What single rollouts, zones and the split scheduler cost the main job

**Question.** These features touch the tables, the log and every reducer's loop. Did jobs of whole reports get slower?

Commit `c8e634d5` took turns with 0.9.0 on a machine that ran nothing else, with `--audit-share 0.05 --cluster-cpus 0-11`. Every run passed its gates.

| Turn | Cores' wait for the host, s | `burst` p99, ms | Its CPU s a million | `staggered` p99, ms |
|---|---|---|---|---|
| 0.9.0 | 20.1 | 318 | 6.7 | 145 |
| New | 27.3 | 365 | 8.7 | 169 |
| 0.9.0 | 4.0 | 256 | 6.1 | 149 |
| New | 0.1 | 237 | 4.7 | 141 |
| 0.9.0 | 0.1 | 196 | 4.3 | 141 |
| New | 0.1 | 220 | 5.5 | 147 |

The host's other work matters more than the change. In the three quiet turns, `burst` is 12 to 21% slower than on 0.9.0, and takes 9 to 28% more CPU.
Before these features, with first draws and provenance alone, the medians were 11% and 23% over. So they add little, and none of the earlier loss is won back.

## A lost zone, with fences

`simulate zone-loss --by kill --reducers 1 --seed 1` ran once at its default load, on 20 cores that it shared with other tests. All 1,200 results were exact, with a
p99 of 0.34 s, and the slowest took 0.58 s. Three earlier runs, one for each kind of loss, had only five or six cores each for nine nodes and the load. Almost no job
finished, even before the fault, and they were stopped.
