# A worker denies a lost assignment

**Problem.** [3002](3002-silence-was-taken-for-proof.md) left a wrong answer. If a living worker said nothing of an attempt that was dealt in a dead host's last 2 s, the next host took it never to have arrived.
The question or its answer may have been lost instead, and the rerun then counted without being listed. A host made the same guess about its own assignments.

| Option | Verdict |
|---|---|
| List every such attempt as unknown | Tried in 3002. Each lost assignment would widen the interval |
| Guess from when it was dealt | That was 0.11. It was wrong within the 2 s, and too wide after a slow takeover |
| **Ask, and take only a denial for proof** | Chosen |

The host repeats its question for a second lease. If no denial comes, the draw is `unaccounted`. A late denial takes that back, unless a rerun has counted meanwhile.
An idle worker sends no `Tell`, so the question can also be the answer to its `Take`.

`proofs/delivery.pml` is the model. Each of its four planted bugs shows a rule that is needed:

- Silence is no denial.
- A worker never starts what it has denied, though the assignment may still be on its way.
- It does not deny an attempt that it began and dropped.
- Only the process that was dealt to can deny. A restarted one knows nothing.

**Cost.** A worker before 0.12 never denies, so each assignment that it misses is listed, and is dealt again a lease later than before. We did not measure that at scale.
A worker remembers 64 dropped attempts for each slot.
