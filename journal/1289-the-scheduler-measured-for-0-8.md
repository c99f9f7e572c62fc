# The scheduler, measured for 0.8.0

These are of the code after [three fixes were undone](1292-three-fixes-to-the-scheduler-undone.md), and after [the fix to failovers](1293-a-new-scheduler-counted-waiting-copies.md).

**A recorded load.** Seven real workers of unlike speeds ran 531 held jobs on three nodes, under five policies, with an occasional silent shard of 13 s. Meanwhile there were 803 redos, 46 bans, and 23 kills or pauses
of a node, at random times. Every job became final. Of 7,434 counted reports, none began before a redo that named its shard was sent, or came from a worker that the team had redone or that was banned at the close.
A ban was in force at 398 of the closes.

**No stalls.** The property in `tests/scheduler/test_no_stalls.py` held on seeds 0 to 999. Of 1,000 other fleets (`python -m benchmarks.scheduling fleets 1000`), two left a job unfinished.
In one, two shards really failed three times, as in 0.7.0. The other showed [a bug](1294-two-copies-counted-as-two-tries.md), which was fixed after these runs.

**Convictions on 600 workers.** `broken 1` and `midwave 1` gave the medians and shares covered [of 0.7.0](967-the-scheduler-measured-for-0-7.md), with one honest worker convicted, as then. At a quarter of a deviation,
the median was 643 shards and intervals covered 89%, as in a rerun of 0.7.0. `false 4` convicted none in 2,400 worker-days.

**Convictions on 40 workers,** four of them broken, in one wave each of 40 jobs of 200 shards. No honest worker was convicted.

| Fault | Median shards under `hedge` | Under `replicate:2` |
|---|---|---|
| Zeros | 11 | 14 |
| 0.7 times the rate | 33 | 58 |
