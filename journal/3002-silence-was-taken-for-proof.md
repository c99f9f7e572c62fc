# A living worker's silence was taken for proof

**Problem.** The audit of a whole lab found 2 reruns among 4.6 million rollouts that counted without being listed. Both first draws were dealt 9 s before a zone was lost, and ran on for 20 s after it.

**Likely cause.** A checkpoint lists an attempt when it is dealt, and is not written again when it starts. A new host has the matcher ask the worker about such an attempt. If the worker lived and said nothing,
the host concluded that the assignment had never arrived. But nothing confirms that the question did. Dropping the questions in virtual time gives the same symptom. We did not find out why the real ones got no answer.

| Option | Verdict |
|---|---|
| List every such attempt as unknown | Tried. It fails the test that an assignment which died with its scheduler is no loss. By arithmetic, a lost zone would give a few jobs hundreds of unknown draws that never began |
| Write the checkpoint again at each start | Not built. It would nearly double the checkpoints of hosts that are already the limit |
| Have the worker answer that it has no such attempt | The whole fix, but it needs a new message. Not built |
| **List it, unless it was dealt in the old host's last 2 s** | Chosen. It covers both real cases. The rest is a known issue |

**A second cause.** In a smaller lab, two slow workers' attempts were stopped as they began a draw. Late starts were listed only for an attempt that had already lost a draw, and one that is stopped
between two draws has lost none. An attempt now remembers why it was stopped. A test forces that order of events, and the logs do not prove that it was the real one.

Neither lab was run again.
