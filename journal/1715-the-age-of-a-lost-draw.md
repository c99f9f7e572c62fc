# The age of a lost draw

**Problem.** Generators with rollouts of 1 s showed a bias of -0.52 standard errors on real nodes with overloaded cores ([1732](1732-fleets-of-agents.md)).
On quiet cores it was still -0.15. The same fleet in virtual time gave -0.15, and -0.34 with a round trip of 0.3 s, so the cause was in the logic.

A lost draw's age ran on past its worker's last message, by half of the usual gap between messages. That was too long in three ways, so quick draws were
corrected as if they were slow ones.

- The estimate of the gap began at 2 s, and took several seconds to fall to the true value. These workers lived for about 9 s.
- A worker sends one message at a time. While it waits for an answer, its silence does not show that a draw ran on.
- An attempt that had not been heard of was aged from its dealing, which adds a round trip.

Workers now send their round trip. The estimate has no starting value, and leaves out the time spent waiting. Stopping the age at the last message
was tried before, and corrects too little ([1710](1710-the-first-draw-to-start-counts.md)).

| 200 jobs, each figure ± 0.03 or 0.04 | Before | After |
|---|---|---|
| Virtual time, where only the first repair matters | -0.15 | -0.01 |
| Virtual time, with a round trip of 0.3 s | -0.34 | -0.05 |
| Real nodes, with no move of the scheduler (seeds 1 and 3) | -0.15 | -0.05 |

The last two repairs were not measured apart, and the overloaded real run was not repeated.
