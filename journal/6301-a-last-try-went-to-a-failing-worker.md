# A last try went to a failing worker

**Found by** `tests/scheduler/test_random_fleets.py`, seed 47, once the halves of a job had changed its history.

**How it showed.** Two of five workers failed every draw. After two changes of leader, three rollouts had used all their tries on those two, and had no score.

**Cause.** A rollout's last try is kept for a worker that has scored in its job, if its last failure was charged. A new leader forgot both facts, and a grant that was recalled forgot the second.

**Fix.** `adopting` restores both from the rows that it reads, and `ending.deny` passes the charge on. The same seed is the test.
