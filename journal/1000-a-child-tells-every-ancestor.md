# A grandchild's reports were lost with the process between

**Found by** an independent test of forks and pools, run by a model: [838](838-a-grandchilds-reports.md).

**Cause.** A process told its own parent of a child's report only when it took that over.

**Fix.** A child has a line to each ancestor, and tells them all before `report` returns. Passing news up as it is read was rejected unbuilt: the process
between can end before it reads. It costs a datagram for each ancestor, and a repeat from each if the child is slow.

A like mistake: a forked process that had never used an inherited reporter did not cover its own children's reports in that reporter's `flush`. And the flush at exit was skipped in a plain fork that had inherited
children, since the exit hook of `multiprocessing` fails to join them. `atexit` now runs it too. A model found both while testing this fix.

**Tests:** `test_a_grandchilds_report_outlasts_a_parent_that_ends_without_flushing` and `test_a_child_flushes_for_its_own_children_though_it_never_reported`
in `tests/client/test_lineage.py`. `tests/client/test_under_faults.py` runs every kind of child while nodes fail.
