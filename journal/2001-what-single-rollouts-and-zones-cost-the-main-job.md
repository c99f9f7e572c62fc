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
