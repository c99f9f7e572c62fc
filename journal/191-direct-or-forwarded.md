# Sending straight to a replica, or forwarding

## The problem

A worker can send each report to a node that holds its job. Or it can send all to any reducer, which forwards them in bulk.
The first spares the servers a fan-out, and the second spares the workers one.

## The options

[`experiments/direct_to_replica.py`](../experiments/direct_to_replica.py) is direct sending at its best. It picks a node, not a
reducer, and a worker needs only every third node. It has no failover and never reads a new map. The servers were unchanged,
so they still waited for a relay's round: a build made for direct sending would save that wait, but not the messages.

The machines and the [method](190-scaling-partitions.md#method) are those of the scaling runs, with no large jobs. Holds were
18 to 25 s, at `87f9775` but for the last row.

| Nodes | Load for each three nodes | Forwarded: p50, p99 | Direct: p50, p99 | The load's CPU, direct over forwarded |
|---|---|---|---|---|
| 3 | | | the same | |
| 12, first machines | 150 jobs a second, in batches | 0.33, 1.3 to 1.5 s | 0.54 s, and 3 to 4% not final | 1.8 |
| 12, other machines | the same | 0.29, 0.6 to 0.9 s | 0.50, 1.1 to 1.2 s | 1.8 |
| 48 | 130, in batches | 0.30, 0.80 s | 0.83 s, and 6% not final | its machines were full |
| 12 | 4, each report as it comes | 0.17, 0.3 to 0.4 s | 0.17, 0.4 to 0.6 s | 1.2 |

Three nodes were not run: each holds a replica of every job, so both ways send the same messages. On 48, the direct load
ran 0.5 s late, so that row is not the service's alone. In the last row, the two ways had different machines and 288 jobs each.
Direct receipts were quicker there at p50, 70 ms against 100, and slower at p99.

## The choice

Forwarding. Direct sending turns a batch into as many messages as there are nodes to reach, and a message costs both ends far
more than a forwarded row. It would also put the map and failover for each partition into every SDK.

We had guessed that direct sending would win clearly where a message has one report. It gained only those 30 ms.
