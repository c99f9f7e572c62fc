# A witness off the disk

**The problem.** A fence takes 45 s, and a crash or a pod's restart may come sooner. A running supervisor vouches for a disk, but a new one knew nothing.

| Option | Outcome |
|---|---|
| The boot id | Unsafe, since a stopped node's folder may be swapped. `BOOT_ID_VOUCHES` in the model and `trusts_any_disk_until_a_reboot` in the simulation both lose data. |
| The files' inodes and change times | Not built. A file system's own rollback keeps both. |
| The log's end, noted every so often | Unsafe: `WITNESS_LAGS`. |
| **The log's end, noted in `/dev/shm` before each acknowledgement** | Chosen. One `pwrite` for each block, in the log's thread: 7 µs on a busy machine. |

A reducer's log must end in the very segment that was noted. A later segment may be from a run of 0.9, which keeps no witness.

**etcd writes its own log.** But its answers pass through the supervisor's gate, which reads the log's new records before it passes anything on. With none new, that took 0.11 ms on the same machine.
etcd can also dial a peer directly while a stream is down, and the gate does not see that. A write counts only once two members have answered through their gates, so with three voters
every quorum has a witness of every confirmed write. With five it may not, so those members use no witness. An entry that nobody was told of could still be lost, if a copy is taken in that instant.

**Two more rules were needed,** and the model has a planted bug for each:

- A member that resumes on an old disk counts on the lagging ones staying stopped. So its announcement withdraws the others' witnesses until the next commit (`RESUME_SPARES_WITNESSES`).
- A node may move to another machine, and come back to the folder and the witness that it left. So another member must confirm the id of its last start (`WITNESS_NEEDS_NO_PEER`).
  A reducer has that from the map's run ids.

An early model let a machine get the same witness back twice, and lost an entry. That is a snapshot of its memory, which the promises now exclude.
