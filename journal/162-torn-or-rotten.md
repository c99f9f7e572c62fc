# A torn block, or a rotten one

Format 1 of the log took any bad last block for a torn write, and dropped it. If that block was synced and then rotted, the replica
had confirmed reports that it no longer held, and still counted as a whole disk.

| Option | Why not |
|---|---|
| Call every bad tail damage | After a power cut on all nodes, every disk is blank, and the cluster waits for an operator. |
| Confirm a block only once the next is synced | Two fsyncs for each report. |
| Write an empty block when idle | A commit can queue behind it, and a kill under load still leaves the last block bare. |
| Look for a sector of zeros, as etcd does | Chosen. It costs nothing while running. |

Blocks are written onto zeros, and a disk tears between sectors. So a torn block has a sector of zeros, and a flipped bit makes
none. A block ends with a byte of ones, so that its last sector is never zero by itself. The tests flip every bit of a small log,
and tear a three-sector block in all seven ways. The options were weighed by reasoning.

What remains: a whole sector of the last block zeroed after its sync, and a flip in a last block whose records hold 512 aligned
zero bytes. Both pass for torn.

The header has a checksum of its own, over its version too, so a flipped version is damage and a real later one is a refusal. Format
1 noticed a missing segment only between two others. Now each block names the oldest one needed, and a segment is ended only once
the next exists.

Format 3 reuses files, and tells a missing sector by its stamp: see [291](291-writing-the-log-once.md).
