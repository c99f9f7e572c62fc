# A late order swapped two copies

**Found** by the run of entry 3611, in which 87 of 300,000 rollouts counted a copy that began over 0.5 s after another.

**Cause.** A host took a draw to start when it cleared it. If the order was lost or late, the other copy really began first.

**Fix.** Each `Draw` says when it began, on its attempt's own clock, and news of a running draw gives the same time. A start is the later of that and the host's own reckoning. So it is exact by the time that the score comes, and a lower bound until then, and the choice still does not depend on either length.

**Tried.** Listing a loss whenever the order is in doubt. Any late news makes it so, and a busy cluster with no faults would then list losses.

**A late assignment.** With only that fix, a real run still had four swaps, on a worker that was cut off while its assignment was on the way. The time at which news arrives cannot tell that from late news: a quick outcome is told sooner, so it would more often come before a pause, and win. So news gives the worker's clock at the attempt's start. The host converts it by what it knew of that clock before the deal.

**A bug of the first fix.** A reserve could now be the first draw. It counted if it had ended, and was void if it had not, which favours quick outcomes. It now stays either way.

**Left.** A host that has never heard a worker knows nothing of its clock. A first assignment that takes 2 s, whose news then comes at once, gives it the same messages at the same times as a prompt one whose news takes 2 s.

**Test.** `tests/scheduler/test_late_orders.py`.
