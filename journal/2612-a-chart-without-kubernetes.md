# A Helm chart, tested without Kubernetes

No container engine was at hand. `tests/deploy/pods.py` runs the rendered chart's container in namespaces, and `docs/guides/kubernetes.md` lists what that leaves untested.

| Choice | Why, and what lost |
|---|---|
| One StatefulSet | One for each zone would give each node its zone beforehand, but Helm would update all three at once. The price is one `cluster zones` for more than three nodes |
| `/healthz` as the startup probe, and `/readyz` for readiness | An update must wait until a pod has caught up, but `/healthz` as readiness can empty the service while jobs succeed |
| The volume is the cluster's folder, with links to the secrets | Mounts with `subPath` never see an update |
| The witness stays in the pod's own `/dev/shm` | A `hostPath` would outlast the pod, but restricted clusters forbid it. `fsGroup` may open an `emptyDir` to the group, and the witness refuses such a folder |

The first run found that a user with no home made a node crash while it looked for a cached etcd. A named node also listened only on IPv4, as an earlier review had found.

**cgroups.** A CPU quota, split among a node's reducers, now caps the cores that admission counts on. A memory limit lowers `max_open_shards_per_reducer`.
Its sizes (512 MiB for the node, 512 MiB for each reducer, 128 bytes for a shard) are estimates from the caches' limits and the size of a shard. They were not tried under an enforced limit.
