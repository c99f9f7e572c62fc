# Where closing single rollouts spends its time

The miss was found by an independent test of the brief's load, run by a model: `brief-single-rollouts-miss-3-s`. It is still open.

**Method.** Three reducers had 51 jobs of 40,000 rollouts with `uri`s, which ended together. That is each reducer's share of 200 jobs on twelve. py-spy sampled one reducer's busy threads 100 times a second. It is one run on a busy machine, and a thread that waits for the GIL may count as busy.

The last result took 12.6 s, and each reducer used 12 s of CPU meanwhile. So nothing waits for no reason.

| Work | Samples, of 2,192 | Done by |
|---|---|---|
| Packing closed jobs for the archive, mostly by looking up each `uri` | 757 | Each replica |
| The snapshot that a vote needs, mostly by copying `uri`s into a dict | 563 | Each replica |
| Logging open jobs again, so that old segments can go | 242 | Each replica |
| Pooling | 188 | The proposer |
| Tallies for the workers' record | 171 | One replica |

Pooling's share is about 0.11 s for each of the 17 jobs that this reducer leads, which is what one close takes. We saw no sign of repeated closes.

**What would meet the target.** `uri`s are Python objects in dicts, and are copied three times. Keeping them packed (entry 2010), and archiving after a burst, would remove most of this. That is work for speed, and was not done.
