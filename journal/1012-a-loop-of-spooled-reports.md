# A loop of spooled reports took 80 times as long

**Found by** a model, as the cost of [1002](1002-a-spool-syncs-each-call.md). `clients-resend-leaves-unsent` took up to 317 s, and the checker's spool scenario went unrecorded.

**Cause.** Every call waited for a sync. Nothing cheaper outlasts a power loss, so no way keeps the whole promise at a small cost on every disk.

**Fix.** Each thread may wait for 5,000 syncs in a row, and earns one back for each sync's worth of time that it spends otherwise. With none left, its calls wake a thread that syncs until
it has caught up. So a loop spends at most about half of its time in syncs, past the first 5,000. The allowance is a count, so that ordinary use keeps its promise on a slow disk. It has no modes: a
pause for garbage collection would have started a new row. A caller, and so an `AsyncReporter`'s loop, never waits for the background's sync.

The checker now waits for its spool scenario. That stays slow, since its workers are killed within 6,000 reports: 109 s in one run, at a load of 230.

**Measured.** 160,000 single reports to a local cluster, as medians of three runs. The disk was virtual, and the machine's 32 cores had a load of about 200.

| Seconds | First 5,000 | The rest |
|---|---|---|
| 0.6.0 | 0.2 | 3.7 |
| Now | 5.3 | 15.8 |

The script took 56 s.

**Left open, and mended in [1202](1202-every-spooled-call-syncs.md), which removes this allowance.** In such a loop, a power loss can cost the reports of the last two syncs' time.

**Tests:** `tests/client/test_syncing.py`.
