# A pool lost reports when its client had closed, or its first process had ended

**Scripts:** `clients-closed-client-swallows-pool`, `clients-pool-after-parent-ended`. **Found by** an independent test of the fix in
[700](700-pool-drops-reports.md), run by a model.

**How it showed.** Up to 135 of 200, and 300 of 400, reports never arrived, with no word.

**Cause.** A child that had a line to its parent trusted it. The line could lead to a closed client, which dropped the news, or to a process that had ended.

**Fix.** Only open clients give lines, also in a process that has yet to use them. If one closes later, the parent opens another in its place. A pool's worker
flushes at SIGTERM if its parent had ended when it first reported.

**Test:** `test_forked_workers` in `tests/client/test_pools.py`.
