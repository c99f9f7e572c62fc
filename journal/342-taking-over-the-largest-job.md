# Taking over the largest job

## The problem

[293](293-peeks-and-restores-in-slices.md) left `from_job` in one frame, as a stall of 0.46 s. That was with one metric. With 950,000 reports of 16
metrics, about 400 MB, the job was not accepted within the client's 100 s. Reducers reached 6.5 GB, and lost each other.

Every wait of a round grew with the job's shards, which it took from the spec. A job that is not yet accepted has no spec, so it got the 0.48 s of
an empty one. The proposer resent its 400 MB, the others took over and sent theirs, and each retry of the client built and sent the reports again.

## Options

| Option | |
|---|---|
| Send the reports ahead in slices, and decide only their digest | The right end. It needs a new stored form, a place in recovery and a change to the model. Not built |
| Refuse a large `from_job` | A legal job could not be finished |
| **Wait by the bytes that the register carries, and answer a retry with 503 meanwhile** | Chosen. It changes only time-outs |

That job is now accepted after 9 s, and the largest reducer reaches 3.6 GB (one run each, on shared cores; the two changes were not run apart).
The price: if the proposer dies, the others wait 0.1 s for each MB before they finish that one job.

## Gaps

A replica that had missed a large job's reports pulled them in one frame. It now gets a slice, and a full slice that brings new reports makes it
ask for the next. The messages are unchanged, so a replica of 0.4.0 gets one slice at each comparison.

## Left

- A huge `from_job` still travels in one frame, so small jobs wait for it. We did not measure for how long at this size.
- The checksum at a seal still holds the loop, and the pooling process still needs 1.4 GB for 500,000 reports of 16 metrics.
- A node of 0.3 with an empty disk can still answer 404: see [251](251-faults-of-the-upgrade-from-0.3.md).
