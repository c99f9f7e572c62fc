# Single rollouts go through the reports' own sender

**Problem.** A rollout must get all that a report gets: batches, both spools, `resend`, children, `Undelivered` and receipts. All of that
code handles records of a fixed size, grouped by a `Source`. A stored rollout is addressed by its cell, which depends on the job's spec, and a
reporter has no spec: its token may not even read one.

| Option | Against it |
|---|---|
| Queue objects, and send them as JSON calls | A second outbox, spool format and sender |
| Pack the stored row in the client | It needs the spec |
| **A second record layout with the same first 20 bytes, and a flag on the `Source`** | The node unpacks and packs each rollout in Python |

Only the last was built. A `uri` and lost draws ride in the provenance that a record could already have. The outbox and the code for children did not
change. The node's Python holds one sender to about 200,000 rollouts a second, ten times a whole lab's rate, so it was not vectorised.
With a `uri` each it is 52,000, and the largest cost is hashing and indexing each provenance on three replicas.

- **NaN is not "no score".** `report_scores` refuses NaN, so a gap is packed as -2^1000, and a team's NaN reaches the node and is refused alone.
- **A lone rollout that is refused gets 422.** With a batch's 200, `curl --fail` would let 40,000 sandboxes exit 0 with nothing saved.
- **`on_rollouts` is its own callback,** since existing `on_records` callbacks would misread the other layout.
- **One-shot clients** are served by the protocol for plain posts, and not by aiohttp. That took the nodes' CPU for one from 440-470 µs (two runs) to 320-430 (three).
  The rest of the profile is flat: accepting, the round trip that proves that the caller still waits, and closing.

## Reading

Seconds to fetch 1,000,000 rollouts of a running job, with three nodes and the client on four cores:

| Form | No `uri` | A `uri` each |
|---|---|---|
| JSON pages, decoded to objects | 1.85 | 7.0 |
| Packed rows | 0.36, 0.38 | 4.2, 4.4 |
| Packed rows, three pages at once | 0.28, 0.29 | 2.6, 2.8 |

The SDK uses the last. Those runs had pages of 20,000, and it now has 8,000, so that three hold about the memory of one. On 2,000,000 with `to_pandas`,
the gain was smaller: 7.3 and 9.5 s against 9.9. What is left is the replicas' look-up of each provenance, which misses the cache (40%), and encoding it (23%).

The first read after such a job closes takes 17 s. The guess was that each of the three pages loaded the whole job. Sharing that load
changed the time little (18.1 to 17.5 s), and stays because it bounds memory. Later reads take about half as long, so the likely cause is that the replicas are still archiving.

## What the checker got wrong first

Its first rules took a redo's `workers` for those that were named. The answer lists every worker that lost a report, so sound rollouts looked void. The rules now go by the request.
