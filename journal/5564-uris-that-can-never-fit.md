# A task's `uri`s that can never fit

**The problem.** Replicas answered `RETRY` to a write whose text had no room, even when they knew that waiting could not help. The leader sent it again for ever.

| Option | Verdict |
|---|---|
| A replica drops the text itself | Replicas would hold different rows for one acknowledged draw as a rule, and copy the text back to each other |
| Fail the job | Its scores are what the team wants, and they fit |
| **The replica says `NO_ROOM`, and the leader leaves the job's text out** | Chosen. Only if the write then fails, so one full replica costs nothing |

Failed draws lose their traces too. A summary keeps its trace, which holds its figures. A new leader tries with the text again.

**Long `uri`s that do fit** no longer stop a job when a node goes, since a new leader reads none. `benchmarks.hard huge-job-with-uris` ran 1,000,000 rollouts with 1 kB each, on four shared cores.
The job stood still for 0.3 s when its leader's node was killed, and 0.2 s after that returned, where 0.15 took 15 and 20 s. It closed in 0.4 s, and a reducer's peak was 1.3 GB.
