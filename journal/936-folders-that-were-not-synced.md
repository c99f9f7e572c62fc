# A new node's data folder was not synced into its parent

**Found by** a test of disks, run by a model, for row K44. It traced each node's system calls under load, killed all nodes, and deleted every entry whose folder had not been synced since.

**How it showed.** `data/` and `data/NAME` were among them, so the cluster came back empty and a closed job was 404. So were etcd's `member/` and the first files in it. On ext4,
any later sync commits these too. POSIX does not promise that.

**Cause.** A reducer synced the two folders above its own, and nobody synced those above. etcd leaves some of its own unsynced.

**Fix.** `make_folder` syncs every parent, for a node's folder and for `init`. A node syncs etcd's folders once its member serves, before it is healthy.

**Test:** `tests/node/test_bad_disks.py`.
