# The review of 0.12

**Question.** Do the release's new mechanisms hold where they meet each other, and are the older tests that it changed still as strict?

**Method.** We read the changes, and ran seeded mixes of lost workers, hosts and letters in virtual time (`tests/scheduler/test_random_faults.py`). That found three wrong answers.

| Fault | What happened | Fix |
|---|---|---|
| A living worker's news of brief draws never reaches its host | Only the first draw of its window was listed. One small job had 29 unlisted reruns | List all that it was cleared for |
| A worker returns before the news of its reruns | Its losses were taken back, and the reruns still counted | Keep the loss of each rollout that a later attempt was cleared for |
| The matcher dies while a job waits for a cross-check | The job closed at once with 0.05, and an interval of 0 to 0.34, for a true 0.5 | Hosts repeat the suspicion to the new matcher, and wait up to 15 s for its check |

Before the first two fixes, 13 of 130 seeds counted a draw that was not the first, and listed no loss. Seven had one of those two faults.
In the other six, both draws were copies under `replicate:2`, and a late letter or a new host had swapped their starts. That does not depend on their outcomes, so the test allows it. After the fixes, 235 seeds passed, those seven among them.

A check could instead be saved with its pairs. We did not build that, since beginning again costs only replays. A check is still lost with its matcher if the job that it replays has closed, and so is a suspicion that is not yet likely.

**Older tests.** Three tests now run on a worker that does not wait to be cleared, since a cleared one cannot get into their states. They had turned clearing off in the host, as happens only for a worker of 0.9.
They now keep the host as it is, and the worker ignores it, as those of 0.10 and 0.11 do. A new test covers the overtaking clock on a cleared worker. The `generator` cases of `test_clearance.py` had never run a generator, and now do.

**Nothing found.** The native passes gave numpy's bits in 18,000 calls, with zeros of both signs, infinities and NaNs. No job stalled in 69 seeds with workers that ignore a reach, or orders that lack one.
The lease on deletions, recovery beside a lost result, the five-member ledger, held resends, lending and a backup's tails were only read.
