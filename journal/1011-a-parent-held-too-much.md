# A parent held its children's reports too long, and for the wrong client

**Found by** an independent test of [1001](1001-a-line-for-every-child.md), run by a model. All are new in 1001 for spawned children. The scripts' names begin with `clients2-`.

**Nothing that a child learnt later took back a report that its parent had taken over.**

| Script | How it showed | Fix |
|---|---|---|
| `refused-in-child-counted-by-parent` | A report refused as `unknown_job` counted in a job that came later | The child tells of that refusal at once. The parent stops sending, and notes the refusal as its own |
| `parent-keeps-given-up-report` | The parent waited 30 s, and raised for what the child had given up and saved another way | What a child's `close` raises as unsent is withdrawn. So is what the child has saved |
| `on-receipt-runs-twice` | 786 receipts for 600 reports | The parent holds such a receipt for 2 s or until a flush, and drops it if the child has had one |

**All clients shared the stand-ins, and the first to close ended them.**

| Script | How it showed | Fix |
|---|---|---|
| `brief-client-drops-reports` | A probe's `close` dropped a pool's reports in an outage | Only a cluster's last client ends a stand-in. The others flush it |
| `close-takes-other-runs-errors` | One run raised another's refusals | They are left to the open client that submitted the job, or else has its handle |
| `parent-leaks-stand-ins` | 450 open files | Neither the timeout nor the URLs' order makes a new one, and idle ones end past eight |

**Left open, and mended in [1201](1201-a-file-in-place-of-the-socket.md):** `busy-parent-stalls-workers`. While a parent holds the GIL, its line fills after some hundreds of reports. A child can then wait for the parent, wait for the cluster, or
return with a report that only it has. The last is the loss that 1001 mended, so it waits. A file in place of the socket would have room, but needs framing against torn writes, and trimming. That was not built.
A full line also loses the child's news of an `unknown_job`, so the parent may then send that report again.

**Tests:** `tests/client/test_taking_back.py`.
