# A late order swapped two copies

**Found** by the run of entry 3611, in which 87 of 300,000 rollouts counted a copy that began over 0.5 s after another.

**Cause.** A host took a draw to start when it cleared it. If the order was lost or late, the other copy really began first.

**Fix.** Each `Draw` says when it began, on its attempt's own clock, and news of a running draw gives the same time. A start is the later of that and the host's own reckoning. So it is exact by the time that the score comes, and a lower bound until then, and the choice still does not depend on either length.

**Tried.** Listing a loss whenever the order is in doubt. Any late news makes it so, and a busy cluster with no faults would then list losses.

**Left.** A slot's first draw is still timed from the deal. An assignment that takes 2 s to reach a worker, whose news then comes at once, gives the host the same messages at the same times as a prompt assignment whose news takes 2 s. The time of arrival cannot stand in: a quick outcome is told sooner, so it would more often come before a pause, and win.

**Test.** `tests/scheduler/test_late_orders.py`.
