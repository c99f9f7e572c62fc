# Fewer messages for a score

**Problem.** A score costs a lab's reducers 1.7 ms, the target affords 1.2, and [the profile is flat](3072-the-lab-at-the-end-of-0-11.md). So we looked for events to drop.

| In virtual time: 800 slots, draws of 20 s, a host that is short of time | Calls a score | News a score | Slots busy |
|---|---|---|---|
| With no [clearance](3120-a-start-needs-clearance.md) | 0.49 | 1.63 | 99.4% |
| With it | 0.48 | 1.63 | 98.6% |
| A slot with long draws asks in its worker's next heartbeat | 0.26 | 1.62 | 97.2% |
| The answer to a finished attempt waits for its save | 0.48 | 1.32 | 98.7% |
| **Both** | 0.26 | 1.32 | 97.2% |

Three real reducers at 1,320 scores a second took 2.49 cores before, 2.44 with the first change and 2.45 with both. Those are single runs on a busy machine, so they show no gain.
[The whole lab](3122-the-lab-with-cleared-starts.md) ran 17% faster than 0.11.0, in one pair of runs.

Brief rollouts gained nothing. A shard cost 2.8 and 3.4 ms in 0.11.0, 3.3 with clearance, and 3.3 with both changes. Each score is still a row.

**Not built.** Passes over young objects free only about ten each, so most could be skipped. But those few may hold large buffers, and we had no long run to show that memory stays flat.
