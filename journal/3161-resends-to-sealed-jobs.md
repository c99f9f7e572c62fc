# Resends to sealed jobs

**Problem.** With a node killed in a burst, 0.11 was slower than 0.9.0, and [nobody knew why](3022-the-final-runs-of-0-11.md).

**Cause.** We wrapped 22 functions with timers in all 12 reducers, on 12 quiet cores, for four kills of each release. These are the CPU's ms in the reducer that pooled last, up to its last job.

| | With no fault | With a kill |
|---|---|---|
| Its whole loop | 176 to 195 | 321, 306, 484, 351 |
| Pooling | 74 to 85 | 91, 88, 160, 95 |
| Judging rows that no open job took | Under 4 | 26, 31, 70, 81 |
| Tries of batches, in all reducers, over the first 1.2 s | 69 to 109 | 213, 219, 305, 922 |

The dead node's clients resend a third of all reports. If those had been saved, their jobs are sealed by then, and a replica can only answer "not yet". It checked every row to say so,
and the sender tallied every vote and tried again after 5, 10 and 20 ms. That took the time in which those jobs would have closed.

0.9.0 has the same fault: one of its kills took 2,220 tries and 192 ms of intake, for a p99 of 677 ms. A kill that comes before the reports are saved costs either release little.
So the moment of the kill explains more than the release does, and three runs could not rank the two.

| Option | Verdict |
|---|---|
| A replica holds a frame whose jobs are all sealed or closed, until they close, or for 0.24 s | **Kept** (`reducer/resends.py`). To the protocol it is a late frame. A frame with a row for any open job is never held |
| The sender backs off by the number of sealed jobs | Not built. It must guess the time, and the first try still costs |
| Answer for a sealed job without checking its rows | Not built. The tries and their tallies would stay |

By itself, on three busy cores, holding took judging from 10, 29, 25 and 20 ms to 17, under 1, under 1 and 3. Tries fell from 30, 118, 100 and 83 to 89, 42, 36 and 41. That machine was too noisy to show it in the p99.

## All changes together

These are `burst_with_a_kill.py --pairs 2 --cluster-cpus 0-11`, in turns on a quiet machine, with 400 jobs in each cell's run. The other changes are in [3162](3162-native-passes-for-pooling.md) and [3163](3163-lending-jobs-to-pool.md).

| ms | 0.9.0 | 0.11.0 | Holding, and native passes | Also lending |
|---|---|---|---|---|
| No fault: p50 | 167, 155, 154 | 167, 131, 138 | 140, 147, 135 | 141, 134, 140 |
| p99 | 217, 203, 206 | 253, 186, 207 | 188, 206, 186 | 184, 168, 177 |
| A kill: p50 | 225, 282, 292 | 192, 320, 259 | 229, 210, 192 | 189, 188, 185 |
| p99 | 287, 356, 689 | 227, 518, 495 | 390, 526, 296 | 254, 238, 456 |
| Its receipts' p99 | 479, 1,100, 1,820 | 132, 724, 661 | 437, 661, 525 | 138, 229, 871 |
| Its CPU seconds per million | 5.7, 7.7, 11.4 | 4.8, 11.1, 8.5 | 6.7, 8.1, 6.0 | 5.2, 5.1, 8.0 |

**The goal of 1.3 times is missed,** at 1.4, 1.4 and 2.6. Each survivor pools 1.5 times as many jobs. Peers saw the dead node's sockets close at 40 to 92 ms, for a kill that was due at 20.
The median is now steady, but some kills still leave a tail of about 0.5 s, which we did not trace after the change. One guess is the hold's limit, after which resends again compete with the last closes.
Once jobs have closed, a resend that includes a losing duplicate also still goes through `take_rivals` job by job, which delays receipts.

The final runs took turns with 0.11.0, and none failed a gate. With five times the jobs, the burst's gain is smaller than above, at about 9%. `staggered` shows no change.

| p99 in ms; CPU seconds per million reports | 0.11.0 | 0.12 |
|---|---|---|
| `burst --rounds 10` | 209, 202, 204; 5.5, 5.3, 5.4 | 197, 185, 176; 5.5, 5.1, 4.6 |
| `staggered --duration 10` | 151, 57, 50; 140, 106, 109 | 57, 48, 74; 103, 107, 108 |
