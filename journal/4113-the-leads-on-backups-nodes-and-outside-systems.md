# The leads on backups, nodes and outside systems

Models that read 0.12 listed these, and few were run. Tests are under `tests/`. Nothing ran on Kubernetes or systemd. "No test" means that the fix was only read.

| Backups and S3 | Outcome |
|---|---|
| A cut-off writer replaces the last round | Fixed: `backup/test_writers.py` |
| Nothing lists a series' parts, so a restore misses a gone one | Fixed: `backup/test_absent_objects.py` |
| `ledger/` is never read back | Fixed: `backup/test_ledger_copy.py` |
| A damaged part vouches for its readable results | Fixed. No test |
| A merge with another writer's loses its marks | Fixed. No test |
| Debts of late reports are not listed | None. It takes a job with no counted reports, a late one at or after its expiry, and a longer `keep_reports_s` afterwards. That report was past its time, and the `from_job` takes over nothing. Not run |
| A page does not count rollouts | Fixed: pages count bytes. No test |
| `resume` checks no owner, and a repeat conflicts | Fixed: `backup/test_after_a_restore.py` |
| After `accept-loss`, an open job gets nothing | Fixed: `backup/test_open_in_both.py` and `test_old_disk.py` |
| Amendments are restored one at a time | Fixed: `backup/test_ledger_copy.py` |
| The guide has the old series deleted too soon | Fixed in the guide |
| A server may lack bulk deletion | Fixed now: `backup/test_s3.py` |
| Erasing tells of no progress | Fixed: each call to the store does. `backup/test_writers.py` |

| Nodes and upgrades | Outcome |
|---|---|
| Healthy before its witness begins | Fixed: `node/test_stuck_ledger.py` |
| A live member leaves before its successor votes | Fixed: `node/test_seats.py` |
| Four or six members | Fixed where a zone would have half: `node/test_seats.py`. With no zones, four outlast what three do |
| A `remove` beside a change to five, and a `recover` that is interrupted after founding | Fixed by [the one loop](3702-one-loop-for-the-ledgers-members.md). No test |
| A dead learner that is given up stays | Fixed: `node/test_seats.py` |
| `/healthz` passes with no leader | Fixed: `node/test_stuck_ledger.py` |
| A spare whose peers were all replaced | Fixed: `node/test_stuck_ledger.py` |
| etcd restarts between a key and its certificate | Fixed: `node/test_stuck_ledger.py` |
| A second recovery reuses ids | Fixed: `node/test_stuck_ledger.py` |
| A starved ledger does not start | Fixed: [3704](3704-a-starved-ledger.md) |
| Two disks each lose an only copy | Fixed: `reducer/test_lost_results.py` |
| A full disk costs the witness | Fixed now: [4111](4111-a-full-disk-cost-the-witness.md) |
| The SDK of 0.9 cannot list a "doubted" worker | Fixed: [4423](4423-an-old-sdk-and-a-doubted-worker.md) |
| A ledger of five was once lost for over a minute under overload | Not reproduced, and its logs were not found. Five nodes shared one core with twelve busy processes for 250 s, while a member was switched off and came back. The longest gap between writes was 1.7 s, in one run with no jobs |
| One job took 28 s during a roll from 0.10 | Not examined. It was seen once, on busy cores |

| Kubernetes and systemd | Outcome |
|---|---|
| An update replaces a pod while another is down | Fixed for `helm upgrade`, which the guide uses: `deploy/test_chart.py`. **Not fixed** for `kubectl rollout restart`: `known_issues/test_nodes.py`. See below |
| Running out of memory kills the node | Fixed for the process that pools: `deploy/test_sizes.py` |
| A worker's `--processes` does not contain such a kill in a pod | True, and it is the kernel that ends them all. See below |
| A restarted container gets no clients until `/healthz` passes | None. A pod has one flag for the Service, updates and evictions. Setting it sooner would let the next pod go while this one has not caught up. The pods that did not restart keep their clients |
| Until then it has no liveness probe either | **Not fixed:** `known_issues/test_nodes.py`. A container that hangs just then stays for a week, as one node that is down. A shorter startup probe would end a long copy again and again. The cure is a readiness probe that waits for `/healthz` only once, which needs a new route |
| With `tls.shared`, a further node replaces every pod | Fixed now: `deploy/test_chart.py` |
| With `tls.shared`, a new authority and certificate come together | None. The guide has every node trust both authorities first. Without that, a node that has only the old one must refuse the new certificate, until its own secret is updated |

| etcd, TLS and disks | Outcome |
|---|---|
| A full ledger stays read-only | Fixed: `node/test_ledger_limits.py` |
| A page of a scan never arrives | Fixed: `node/test_stuck_ledger.py` |
| Large entries fill etcd's memory | Fixed: `node/test_ledger_limits.py`, which counts entries and not memory |
| A renewed certificate lacks the host | Fixed: `node/test_stuck_ledger.py` |
| `ca.pem` has only an issuing authority | Fixed now, for nodes and the SDK: `security/test_issuing_authority.py` |
| A starting worker ends if no name resolves | Fixed: `client/test_proxies.py` |
| A copy-on-write disk fills within a block | Fixed now: the log waits, and writes the same bytes again. `storage/test_log.py`, with injected errors and no ZFS |
| A ranking ignores a CPU quota | Fixed: `deploy/test_sizes.py` |

**A worker that runs out of memory.** SIGKILL stood for the kernel, on a worker of two processes with four rollouts each. With one process killed, four were run again. With all killed, as in a pod, a new worker ran all eight again. Both jobs were final, and listed those reruns.
A limit on each process's address space would keep the kill to one, but libraries for GPUs reserve far more than they use. So the guide now advises more pods.

**`kubectl rollout restart`** changes the StatefulSet without Helm, and the controller then deletes the last pod at once. With another pod down, jobs wait until one returns. Nothing is lost. Three remedies were considered, and none was built:

| Remedy | Why not |
|---|---|
| `OnDelete` | `helm upgrade` would then replace no pod either. |
| `OrderedReady` | The first pod never becomes ready alone, so no second is made. |
| An admission policy | It belongs to the whole Kubernetes cluster, so an operator with only a namespace could no longer install the chart. |
| A `preStop` hook that waits for the others | It lasts only for the grace period. A long one would also hold up each deletion that is meant, while a pod is down. |
