# A death that the host could refute

**Problem.** Workers' denials of lost assignments shifted the schedule of `test_lost_letters_cost_no_draw`, which loses 2% of the letters between reducers. Four of its 720 rollouts then ran twice. The first draws counted.

**Wrong guesses.** We first blamed a lost order to skip a rollout, and then reserves. Both would have meant that the test asks too much, and we drafted a looser one for each. Each draft asserted its cause, and failed.

**Cause.** Two of a worker's letters to the matcher were lost in a row, so the matcher said that it had died at 33.4 s. The job's host had news from that process at 36.6 s, and gave its attempts up anyway.

**Fix.** A host does not believe a death while it has news that is within the lease, and that came over two heartbeats after the supposed end. It asks again. A host that is behind reads old news late,
so it may give up a dead worker later by as much as it was behind. The test is unchanged.
