# Children's reports were lost when every process ended at once

**Found by** an independent test of [1001](1001-a-line-for-every-child.md), run by a model, and left open by [1010](1010-abrupt-ends.md).

**How it showed.** A pool's last reports were lost when its process group got SIGTERM, where 0.6.0's spawned workers had flushed. So were those of a child whose
parent called `os._exit` just after it, and of an orphaned fork that called `os._exit`.

**Cause.** A child's call returned once an ancestor had the report. But one event can end the child and all of its ancestors.

**Fix.** A child's call waits for the cluster's answer, with no spool. The ancestors are now only for an outage: after 2 s the call returns, and no later one waits
until that answer has come. The wait ends before the report's receipt is given, and also once a callback has run for 0.1 s. Either callback may want a lock that the
caller holds, which deadlocked a daemon in [1170](1170-four-regressions-in-the-sdk.md).

| Rejected unbuilt | Why |
|---|---|
| A SIGTERM handler, as in 0.6.0 | It keeps a hung worker alive, and sees no SIGKILL or `os._exit` |
| A spool in a folder of the SDK's choice | No process is left to send it, and the user does not know of it |
| Waiting out the whole outage, with no lines at all | It is the least mechanism. But an outage past `timeout` would fail the tasks of pools that now outlast it |

**Cost.** A spawned worker's `report` took 23 ms where it took 38 us: medians of three runs of 1,000 to a local cluster, on 32 cores with a load of about 50.
`report_many` pays that once for all of its reports.

**What cannot be kept.** With no spool, a report exists only in the memory of the process and of its ancestors until a node has it. Take two histories, in which the cluster
gives no answer. In one, the outage ends and the program lives. In the other, all of those processes are killed first. They are the same when the call must decide, so a
call that returns in the first loses its report in the second. Only a call that blocks through the outage, which is `flush`, or a disk, which is the spool, avoids that.
A main process's call waits for no answer at all, as the manual has always said, so there the window is one round trip even with no outage. The test is in `tests/known_issues/test_clients.py`.

**Tests:** `test_a_childs_report_outlasts_the_abrupt_end_of_every_process` and `test_a_child_waits_only_once_for`, in `tests/client/test_abrupt_ends.py`.
