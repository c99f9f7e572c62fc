# The scheduler, measured for 0.8.0

**A recorded load.** Seven real workers of unlike speeds ran 739 held jobs on three nodes, under five policies, with an occasional silent shard of 13 s. Meanwhile there were 1,046 redos, 38 bans, and 15 kills or pauses
of a node, at random times. Every job became final. Of 10,346 counted reports, none began before its shard's redo, or came from a worker that the team had redone or that was banned at the close. A ban was in force at 557 of the closes.

**No stalls.** The property in `tests/scheduler/test_no_stalls.py` held on seeds 0 to 999.

**Convictions,** in one wave each of 40 jobs of 200 shards on 40 workers, four of them broken. Each took as many shards as in 0.7.0, and no honest worker was convicted.

| Fault | Shards under `hedge` | Under `replicate:2` |
|---|---|---|
| Zeros | 9 to 11 | 11 to 17 |
| 0.7 times the rate | 36 to 44 | 51 to 69 |

The waves of [600 workers](967-the-scheduler-measured-for-0-7.md) were not run again.
