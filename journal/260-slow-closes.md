# Closes that take long

## The problem

Four jobs of 20,000 shards, 16 metrics and 1,000 groups that fell due together never closed. Nor did one of a million
shards. A replica took over 0.48 s plus 5 µs a shard after the seal. Pooling took longer, so its result was outbid and thrown
away, and the next proposer met the same fate. Ten jobs of 1,000 shards held small jobs for 1.9 s, since their few bytes
sent them to the event loop.

The seeded simulation had passed 10,000 schedules, because work took no time there. It now charges for frames, log blocks
and pooling (`tests/seeded/costs.py`). With only that change, release 0.4.0 is "stuck" in 5 of seeds 0 to 59. The planted bug
`takes_over_after_a_fixed_time` keeps that finding alive.

## Options

| Option | Outcome |
|---|---|
| A wait that grows with the job's foreseen cost | Alone, it fails whenever a machine is slower than foreseen, or has several such jobs. Kept only as grace for a proposer that seems dead |
| Doubling the wait after each round | It ends, but a 40 s pooling would be done about six times first. Kept for proposers that fall silent, up to 8 times |
| Repeating `Prepare` as a sign of life | 0.4.0 would understand it. But each repeat is logged, and may checksum a 400 MB table |
| Job keys in the heartbeat | Goes to every sibling 33 times a second, whatever its partitions |
| A `Working` message every 0.16 s, only for rounds that last so long | Chosen. A 0.4.0 node logs that it ignored it |

A round no longer times out while a quorum is able. It repeats its request, at doubling intervals. A new round after the
proposer's own accept would have each promise carry the whole accepted set. A pooled result outlives its round, so a restart
elsewhere, which starts an epoch, costs no second pooling.

None of this bears on safety. The Spin model already lets any replica start a round at any time, and any request arrive twice.

The first version counted a proposer's `Working` only within its epoch. After a restart of the third node, both others bid at
once, and the one that had not pooled won. A test of exactly that found it.

## What is pooled on the event loop

`protocol/costs.py` foresees a pooling from its metrics, reports and groups, and up to 10 ms stays on the loop. Two threads take
the rest, one for poolings over 0.5 s, so that a middling job does not wait for the largest.

## Redos

Each redo took a register, which is two round trips and two syncs, and while the job was sealed it refused further requests.
Of 300 at once, 266 got 503. Now one decision holds all that wait. Each still has a step and a generation of its own, so
nothing that reads them changed, and no register exists at the steps in between. Merging them into one redo was simpler, but
every caller would have been told to run all 300 shards again. A 0.4.0 node would apply only the first of a batch, so batches
wait until every node has been upgraded.

## On single cores

`benchmarks/large_jobs.py`, three nodes on one reserved core each, data in memory, with 16 metrics and 1,000 groups. One run each, on the
estimator of 0.4.0 and before heavy pooling got its own process. That estimator took 716 ms for 1,000 such shards, and 3.6 ms for a plain 2,000.

| Jobs | All final after | Small jobs meanwhile |
|---|---|---|
| One of a million shards | 45.4 s | 653: median 11 ms, at most 119 |
| Eight of 100,000 | 18.4 s | 227: median 17 ms, at most 114 |
