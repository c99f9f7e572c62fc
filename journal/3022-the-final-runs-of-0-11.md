# The final runs of 0.11

All took turns on one quiet machine, as [the manual](../docs/performance.md) says, and no run failed a gate. Each release ran its own load. The first version (`e5d0d3d`) had 400 jobs a run,
and its 12 reducers shared all 32 cores with its load. That may be why its CPU is twice what it took on 12.

| p99 in ms; CPU seconds per million reports | 0.11 | 0.9.0 | Other |
|---|---|---|---|
| `burst` | 195, 225, 191; 4.9, 5.6, 5.2 | 225, 210, 246; 5.5, 5.3, 5.8 | PostgreSQL: 251, 262, 258; 2.2, 2.3, 1.9 |
| Steady | 29, 32, 31; 52, 58, 62 | 32, 30, 134; 51, 55, 60 | PostgreSQL: 43, 46, 38; 81, 85, 74 |
| `staggered` | 52, 65, 50; 85, 87, 86 | 142, 144, 146; 75, 75, 77 | The first version: 478, 553, 512; 412 each |
| `burst_with_a_kill.py`, 400 jobs | 298, 534, 402; 6.2, 9.2, 8.5 | 274, 332, 347; 4.8, 6.6, 6.3 | |
| Its rounds with no fault | 202, 265, 251; 5.3, 6.1, 5.4 | 194, 203, 214; 4.8, 5.0, 5.4 | |
| Its receipts with a kill | 398, 661, 603 | 132, 661, 174 | |

**With a kill, 0.11 was slower than 0.9.0 in all three turns, and we do not know why.** In the turns of [3020](3020-resends-after-a-kill.md), the two were alike, at 287 to 500 and 352 to 530 ms.
That change ended the receipts of 2 to 3 s, and shows no gain for results. `staggered` costs 14% more CPU than on 0.9.0, of which [asking the senders](2891-the-confirmed-close.md) explains about half.

## Capacity

There was time for one hold of 300 s each, at 380 jobs a second, with 0.1% audited. **Neither held**, so neither capacity is known. The host upset 0.9.0's run, so the two cannot be ranked.

| | Cores waited, s | Final, of 114,000 | Refused | Unanswered | CPU seconds per million | Final in the last three samples, of 17 s each |
|---|---|---|---|---|---|---|
| 0.11 | 3 | 103,224 | 10,776 | 0 | 14.3 | 75%, 70%, 71% |
| 0.9.0 | 1,352 | 80,248 | 23,282 | 10,470 | 17.2 | 98%, 100%, 100% |

0.9.0 ended better, but its earlier refusals had left it fewer late reports. Nothing suggests twice its capacity, and 0.11's may be lower.
`tenfold` at 450 was not run again after [3021](3021-what-a-busy-cluster-wasted.md). A few fixes to backups and the scheduler came after all these runs.
