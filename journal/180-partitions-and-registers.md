# Partitions, and a chain of registers for each job

## The problem

In 0.3.0 every job was written to one etcd twice, and every reducer heard of it. Twelve machines carried 300 jobs a
second as one cluster and 560 as four. etcd also capped the store at 3.5 million results, and one flipped bit in it changed a result.

## Options

| Option | For | Against |
|---|---|---|
| A ledger for each few nodes | Small change; independent clusters are the bound for scaling | Keeps etcd's cap, its 0.4 to 0.6 s failover, its unchecked values, and two writes a job. Not built. |
| Raft for each partition | Well known | An election on each death, and every report through a leader's log. Reports need no order. Not built. |
| **Write-once registers on the job's replicas, under a map in etcd** | No election; etcd is off the path | We own a Paxos, so it needs a model (journal/170) |

## Choices inside it, and what each removed

- **The map is one value, and every epoch is a version of it.** A frame then carries one number, whatever its
  partitions: a replica votes on a row if `epoch[partition] <= version <= its own`. A restart is one small change
  (the reducer's incarnation), and not a write for each partition.
- **The prepare is the seal.** There is no separate flag to log, merge on recovery, or forget.
- **A register may decide "reopen".** 0.3.0 made a replica hold enough shards before it agreed to seal, since it might
  have to finish alone. Now any seal is granted. If the merged set gives no cause to close, the register decides an empty redo.
- **Cancel, close and redo are notes,** saved like reports. Any replica then acts on them, and the caller only waits.
- **Reports taken over by `from_job` ride in the spec's accept,** as a result's do. 0.3.0's `inherited` flag, its
  repair loop, and its race with a repeated submit went with that.
- **Restore is a result proposed in a job's first register,** so it cannot replace a job.
- **Recovery always needs a majority of the slots.** The exact number is n - quorum + 1. The majority is one more only
  for four slots, and that is just what dropping from five to four needs.

## Skipping prepare: the rule we began with was unsafe

The plan was a ballot of (present epoch, 0, 0), with acceptors that refuse it if they hold anything. But the proposer's
own acceptor holds nothing. A first replica that was cut off while v was decided in epoch 1 accepts its own w in epoch 2. A later
prepare that hears from it takes w, the higher ballot. A ballot of zero in every epoch fails too, once the first slot
changes hands: two values then share a ballot, and a majority cannot tell which was chosen.

The ballot is now (the proposer's tenure, 0, 0). Its recovery read a majority, so it is Multi-Paxos's phase 1, and
acceptors need no special rule. The model keeps the first version as a planted bug.

## Wrong guesses

- **"A table with every shard needs no seal."** No promise broke, since every shard was counted. But the first replica
  could miss a saved attempt 0 and count attempt 2, with no `conflicting` flag: 1 lossy schedule in 40, and 8 findings in 8,500
  jobs under real faults. Acceptors cannot veto, because Paxos must propose the value again. Every close now seals.
  An idle proposer pools while the promises travel, which hides that round trip; its gain was not timed alone.
- **"A newcomer that answers 'blank' has answered."** The model lost data with a move and one old disk, in three ways (journal/170).
- **"Redo can turn workers into shards on the merged table."** A worker's saved report can lose its cell at one replica
  only, and count later. Shards that the quorum disagrees on are now redone too.
