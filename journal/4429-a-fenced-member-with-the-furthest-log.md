# `recover` waits for a fenced member that never starts

Found by a rerun of `again-ledger-catch-up-never-ends`, and shown by `calls-fenced-log-is-furthest`. **It is open.** It takes two bad disks.

**How it showed.** C was fenced. B came back on an older copy than C's log, and heard of the fence from A, which then lost its disk. A waited for a quorum with C, and C for a leader. `recover` gave up.

**Cause.** A fenced member's log counts as the furthest, but only a voter or a learner may resume.

**Not tried.** Letting a fenced member resume under `recover`. That changes who may form a quorum, and the model has only one bad disk. Ignoring its log would lose writes without a word, so the runbook leaves that to the operator.

**Test.** `tests/known_issues/test_nodes.py`.
