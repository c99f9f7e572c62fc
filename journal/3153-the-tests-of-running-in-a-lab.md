# Which test covers each need of a lab

Each test runs a real cluster with TLS, unless the last column says otherwise. Paths are under `tests/`.
The independent trial of three zones, rotation under load, the loss of every disk and a restore from S3 is [2910](2910-an-operator-tries-0-10.md). It has not been repeated for 0.12.

| Need | Test | Not covered |
|---|---|---|
| A team's jobs are its own, and can be shared | `security/test_privacy.py`, and rankings in `housekeeping/test_calls.py` | |
| Job tokens, and fleets for named teams | `security/test_job_tokens.py` | |
| Peers' names on internal ports | `security/test_certificates.py` | |
| Restored tokens stay off; two tokens at once | `security/test_named_tokens.py` | |
| Continuous backup, restore and resume | `backup/test_s3.py`, `backup/test_continuous.py` | Amazon's own service |
| A backup in an outage | `backup/test_continuous.py` | |
| A million results in 5 minutes; the cost | `benchmarks/continuous_backup.py`, outside `tests/` | Only the backup's own calls use TLS there |
| The chart, IPv6 and one load balancer's name | `deploy/test_chart.py`, `deploy/test_rotation.py` | No image is built, and Kubernetes does not run |
| cgroup limits | `deploy/test_chart.py` | The limits are plain files, which no kernel enforces |
| Certificates reload; a company's authority | `deploy/test_rotation.py` | |
| Deletion | `housekeeping/test_deletion.py`, `housekeeping/test_deletion_races.py` | Cuts are staged in virtual time, in `reducer/test_missed_deletions.py` |
| Labels, deadlines, quotas and audit lines | `housekeeping/test_calls.py` | |
| Each node's release; holding an upgrade | `deploy/test_held_upgrade.py` | |
| etcd's series | The last in `node/test_etcd_versions.py` | 3.6 and 3.7 are stand-ins ([3151](3151-etcd-3-6-and-3-7-by-their-source.md)) |
| An edit of `reducers` | `deploy/test_sizes.py` | |
| Upper bounds on aiohttp and Inspect | The last in `test_packaging.py` | It needs no cluster |
