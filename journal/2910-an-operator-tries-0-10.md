# An operator's trial of zones, rotation, upgrades and restores

**Run by** a model that wrote none of this code, and began with only the manual.

**Set-up.** Six nodes in three zones, with TLS and host names. Each had a network namespace and a copy of the folder with only its own key.
The backup went to SeaweedFS. One team submitted jobs of three kinds without a pause: whole reports, single rollouts under a job token, and
jobs for `clippool worker`. It also fed one long job. Each estimate was compared with `clippool.pool` or the known mean, and each result was kept.

| Step, under that load | Outcome |
|---|---|
| Renew the certificates, rotate a token, and replace the authority | No call failed, and no job took over 2.5 s. The old token got 401 |
| Cut off a zone for 25 s | No call failed, no job took over 2.7 s, and the backup was 11 s old |
| Kill every node, delete every disk, and restore | 848 results read as before. The last 5.6 s were lost, with 32 jobs. The tokens were off until confirmed |
| Hold an upgrade from 0.10 to 0.11, go back on every node, go up again, and finish | No call failed in 18 restarts. Both releases carried on one series |
| Lose every disk again, and restore into three new nodes of two reducers, with one killed meanwhile | 1,894 results read as before, and the last 9.1 s were lost. A deleted id gave 410, and no disk had its secret. A label, a share, a quota and a limit came back |
| Resume the open jobs | Every estimate was exact |

**Found and fixed.** The error that lists a store's series printed `\n` between them, since the command line escapes control characters.
The manual did not say that the bucket must exist, though `clippool cluster` did.

**Found and left.** A resumed job's interval is far wider than the manual suggested. A job with a task had 13,330 of 40,000 rollouts in the backup, and 128 slots.
It ended at 0.375, with 26,670 unknown draws and an interval of 0.12 to 0.80. That covers, but says little. Only the rollouts that were running at the backup's
last round can bias it, because later ones are lost whatever their outcome. The scheduler's checkpoints list those, but a round reads checkpoints and
rollouts at different moments, and from different replicas. Until a round is one consistent cut, the manual says to resume only a job that was nearly done.

**A wrong guess.** The trial's first check expected the plain mean for single rollouts, and failed on 21 small jobs. Their reports were right, and each of the four that were
looked at equalled `clippool.pool`. The later steps checked against that.

**Tests.** Privacy, job tokens, peers' names, restored tokens, S3, the chart, rotation, housekeeping and a held upgrade each have a test on a real cluster with TLS.
No kernel enforces cgroup limits in the tests, and a million results still take over 5 minutes to restore (journal 2250).

**etcd 3.6** could not be tried. conda-forge's latest is 3.4.16, and Debian 12 has 3.4.23. So a node still refuses to begin a ledger on it (journal 935).
