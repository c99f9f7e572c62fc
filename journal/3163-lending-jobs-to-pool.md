# Lending jobs to pool

**Problem.** Jobs go to reducers by their hashes. In eight traced bursts of 200 jobs, the busiest of 12 reducers pooled 21 to 25 and the idlest 8 to 12. The p99 is the busiest one's time.

| Option | Verdict |
|---|---|
| A reducer that is down to four jobs offers to pool for its siblings. Each sends it the last third of its queue, up to four | **Kept** (`reducer/lending.py`) |
| Choose each job's proposer in turn among its replicas | Not built. By arithmetic the busiest would still have about 20, and it changes who may propose |

The lender sends the whole sealed job, and keeps it in its queue. Whichever result comes first is proposed, so a slow or dead sibling costs nothing, and no vote changes. Only reducers of one release lend to each other.
A reducer offers only after it has had a queue of more than four, so a light load sends no message.

[391](391-what-did-not-shorten-a-burst.md) dropped a like design, when pooling took 2 ms and not 3.5. This one offers before it is idle, since a busy sibling takes a turn or two to answer. It offers again after each loan.

**Gain alone** ([3161](3161-resends-to-sealed-jobs.md) has the table): the p99 went from 188, 206 and 186 ms to 184, 168 and 177, at the same CPU. With a kill it went from 390, 526 and 296 to 254, 238 and 456, which is within the noise.
Its cost at a cluster's capacity was not measured. Seeded schedules never lend, since their time stands still within a turn, so `tests/reducer/test_bursts.py` stages it.

**Half of PostgreSQL's 251 to 262 ms is missed.** Before these changes, the last reducer began to pool at 67 to 97 ms, since the load sends for 25 to 40 ms and every job needs its last row.
An even share is 17 jobs, at about 3 ms each. Between them it spends about 35 ms on votes and answers, and the last result needs a sync. So a perfect balance would give about 160 ms.
For 128 ms, a close would also have to cost about 1 ms, which [3162](3162-native-passes-for-pooling.md) is far from.
