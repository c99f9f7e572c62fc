# A surge on short steps

**Problem.** [2630](2630-a-return-in-a-surge.md) still missed the goal for a surge of five times capacity in which a node dies and returns. Its causes had not been separated.

**Method.** `experiments/overload/` now also traces each reducer's processor time, its copies and its long turns. *Small* trials had three reducers on two cores of a busy machine, 300 workers on two more,
a capacity taken as 50, and 2% of results audited. *Full* trials are those of [2190](2190-a-surge-that-loses-a-node.md).

## What the traces showed

1. **Survivors grew into the dead node's cores.** Each went from 0.56 of a core to 0.84, though its own part was 0.67, and its measured speed rose by a fifth. When the node started again, they fell back to 0.53 with
   10 s of admitted work still to come. The meter had a rule against this, but it saw only the event loop's thread.
2. **A submit took about 22 passes of a loop, and half of them did nothing for it.** The driver's flush put frames and records in buffers, which were written one pass later. So did the answers that followed a sync.
   On a busy loop each of those is a whole pass of other work.
3. **Under lag, most submits were passed on.** A refusal held at the door for 0.25 s, and the next one took longer than that to come. A slow refusal counts as no answer.
4. **Jobs that ended together queued for pooling,** which had a seventh of the loop. Admission took each such queue of 0.3 s for overload, and dropped its measured speed by 40% at once.
   The slowest replica sets the pace, so some replica nearly always had such a dip. After the surge, a dip began a new one.
5. **The returned node copied from both siblings at once,** each at its own pace. The rule of one donor for late reports had an `await` between its check and its claim, and the sweep did not obey it.

No trace showed reports queueing between reducers. The most in flight was 1.4 MB of a window of 4 MB, and no batch ever waited for it. The profile of a busy reducer is flat: no stage has over a tenth of the samples.

## What was built

| Part | What it does |
|---|---|
| `threads` | All of a reducer's threads count against its own part of the machine |
| `at_once` | The driver writes its frames and starts its sync in the pass of its flush |
| `held_over` | While a reducer that a submit needs lags by 60 ms, a refusal holds at the door for up to 4 s more |
| Pooling's share | It has a third of a busy loop, which `at_once` left room for |
| A steady speed | A queue discounts only the small messages of its own moment, so a dip takes seconds to form |
| One pace | Once a replica votes, all its copies share one pace, and late reports really come from one donor at a time |

Small trials, with one run for each figure. The machine's speed moved between them, and the load of the third row was starved at its start.

| Code | Surge, s | Finished | p99, s | Unanswered | Normal after, s |
|---|---|---|---|---|---|
| Before | 90 | 72% | 2.78 | 15 | 3.9 |
| `threads` and `at_once` | 90 | 66% and 64% | 0.98 and 1.09 | 3 and 5 | 17.8 and 6.0 |
| All parts | 105 | 75% | 0.79 | 0 | 11.1 |
| All parts, with another seed | 105 | 73% | 0.85 | 0 | 21.9 |

Full trials, side by side, before pooling's share and the steady speed. One run each, with 2% audited. They show that the submits were answered, and are too alike to rank the two parts.

| Code | Finished | p99, s | Unanswered | Normal after, s |
|---|---|---|---|---|
| `threads`, `at_once`, `held_over` and one pace | 70% | 1.41 | 0 | 8.5 |
| Without `threads` | 69% | 0.91 | 0 | 12.5 |
| Without `at_once` | 70% | 1.07 | 0 | 21.8 |

## Not built

- **Grants of bytes for reports.** Reports never queued between reducers, so a grant would have had nothing to hold back.
- **A queue with a share for reports between reducers.** A seal must follow the frames that came before it, or a job closes without them. Reading reporters' sockets, pooling, copies and [scheduling](2850-scheduling-got-submits-refused.md) each have a bounded share.
- **A cheaper refusal.** Parsing and routing the refused submits are about 5% of a reducer, of which half might go.

No message, vote or record changed, so the model in `proofs/` did not.

## Two small causes

**Dials.** A reducer dialled each dead peer every 50 ms for good, which cost a survivor of a lost zone 4 to 5% of its time. It now waits a thirtieth of the peer's absence, up to 0.5 s.

**A slow reducer refused submits.** It leads nothing, so it earns no credit. A submit that reached it anyway got 429 from a nearly idle cluster. That showed only with four clusters on four cores, where 26 did. It no longer paces them.
