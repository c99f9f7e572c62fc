# Disk faults on a real cluster, under a recorded load

This covers rows K44 and K37. It was run by a model, on one machine, with one reducer a node.

Jobs got counted reports and closed, while three workers sent late rivals. Every confirmed report was then read back through `from_job`, once for each worker, and again after a
restore into a new cluster. Results had to keep their contents, and no node might need an operator.

| Fault | Strikes | Confirmed reports | Lost |
|---|---|---|---|
| Each of three disks in turn: wiped, rolled back, damaged in most of a reducer's files, or without `archive/late/` | 12, in each of two runs | 37,178 and 32,971 | none |
| Two of five disks at once, in the same four ways | 20 | 46,030 | none |
| The same, wiped and rolled back, after [937](937-two-old-disks-among-five.md) | 10 | 18,418 | none |
| Power cuts of all nodes, on ext4 over drives that keep a random half of their unflushed sectors. On 22 drives a write was torn | 8 | 9,201 | none |
| All nodes killed, and each entry of an unsynced folder deleted | 3 | 2,597 | none, after [936](936-folders-that-were-not-synced.md) |
| A node wiped as soon as `remove` returns, and another disk with it | 3 | 14,685 | none |

**A full disk with no folder yet** (K37) was tried on tmpfs and on ext4. The reducer starts, says `room on its disk` at `/healthz`, and joins once there is room.

**A test failed now and then:** `test_recovering_from_two_lost_disks_still_asks_before_it_accepts_loss`. It wiped two disks as soon as its jobs were confirmed, which needs only those two. With the
third reducer paused until then, it failed with 410 for a job's reports. It now waits for the third copy, as do two tests like it, and then passes in that case too.
