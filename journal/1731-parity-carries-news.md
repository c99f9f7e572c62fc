# Parity carries an attempt's news

**Problem.** Parity coded one finished record for each shard. Once the first draw to start counts, that is too late. A
worker that loses its link seems dead after 5 s. Its running draws are then lost, and its unstarted rollouts go to others,
long before its record exists.

The options were weighed by counting messages, and only the last was built.

| Option | Datagrams with a sound link, for 20 rollouts under 4+2 | Against it |
|---|---|---|
| As before: code the record, and recall it once saved | 10 | Carries no start and no sign of life |
| Code each draw, and recall it once the scheduler has it | 200 | Every worker pays for a rare fault. A long rollout still looks like a death |
| **Code the attempt's whole `News`, and only after 0.25 s with no answer** | 0 | A worker that loses its link and dies within 0.25 s has sent nothing |

Peers no longer hold pieces or hear recalls: they forward each piece with their next message. The scheduler hears a decoded
message as it does any news, so parity needs no rules of its own about which draw counts.

Nothing confirms a piece, since orders cannot reach the worker. So each heartbeat starts again from the last draw that the
scheduler confirmed, 48 draws to a message. A message's number is inside the signed piece, and older messages are dropped.

A worker that is cut off gets no new work, and cannot be told to stop or to give up a tail.
