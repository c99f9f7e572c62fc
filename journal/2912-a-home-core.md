# A home core for each reducer

**Problem.** A reducer pinned itself only after half a second of work, which is longer than a burst. [391](391-what-did-not-shorten-a-burst.md) found pinning from the start
to be the largest gain left, but two clusters on one machine would choose the same cores.

**Design.** A machine's reducers take its cores by their numbers, if it has at least one core for each and fewer than two. Only the event loop and the two threads that write
stay there. One that waits for its core for 30% of the time leaves for 10 s, and meanwhile follows the old rule. A container that has a quota on a large machine has no homes.

Each variant ran three times in turn, on 12 quiet cores. `burst` had 1,000 jobs a run, and the steady load 120.

| | 0.9.0 | Without | With |
|---|---|---|---|
| `burst`, p50 in ms | 172, 159, 161 | 188, 172, 169 | 164, 151, 162 |
| Its p99 | 232, 217, 224 | 240, 229, 231 | 251, 223, 243 |
| Its CPU, s a million | 5.7, 5.4, 4.9 | 6.5, 5.9, 5.9 | 6.1, 5.5, 6.0 |
| Steady p99 | 32, 31, 29 | 35, 34, 32 | 30, 29, 32 |
| Its CPU | 57, 52, 50 | 64, 63, 63 | 62, 53, 62 |

It was kept for the burst's median and the steady p99. **It does nothing for the burst's p99, and may cost it a little.** The likely cause is that the busiest reducer's
log can no longer use a neighbour's idle core.

| Also tried | Outcome |
|---|---|
| Pinning only the event loop | On three busy cores, a median of 148 and 132 ms, against 134 and 134 with its writers, and 150 and 144 with no pinning. Not kept |
| Archiving every 1.9 s, not every 0.48 | Steady CPU of 62, 54 and 57, against 62, 53 and 62. In `tenfold`, 0.4 ms a job. Too little for replicas that learn of missed results later |
