# A batch of reports was taken ahead of its sender's hang-up

**Found by** an independent test of the core, run by a model. [902](902-a-request-whose-caller-has-gone.md) left it open.

**How it showed.** A link lost packets while a plain HTTP batch was under way. Its sender timed out, repeated it elsewhere, and was told `unknown_job`. Once the link healed, TCP delivered
the batch before the hang-up, and it counted in the job that had been submitted since.

**Cause.** For reports, the node only looked at its socket, which cannot show a hang-up that is still on its way.

**Fix.** A batch gets 902's round trip too. A sender in a tight loop would then wait 40 ms for each batch, since Linux delays its acknowledgements. But such a batch needs none: it began after the
connection's last answer, so within 0.1 s of that answer it cannot have timed out. The SDK no longer takes the early byte for an answer that is arriving, so it still repeats a request whose node stops there.

**Rejected.** The kernel's time of the last bytes sent is also set by a retransmission, so it can make an old batch look new. Waiting a round trip for a reset proves nothing if the link fails again.

**Cost.** Each batch on a new or rested connection waits 1 ms or more, and takes a task and two packets. A caller whose time-out is under 0.1 s is not covered.

**Tests:** `tests/faults/test_stranded_batches.py`.
