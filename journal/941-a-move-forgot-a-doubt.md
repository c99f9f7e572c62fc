# A move forgot that late reports were in doubt

**Found by** an independent test of late reports, run by a model (`storage3-move-forgets-damaged-late`). 0.6.0 has it too.

**How it showed.** A saved late report had rotted on one holder, and the other was down. Once that one's slot had moved, a `from_job` went on without the report, and a backup exited with 0.

**Cause,** which [942](942-a-newcomer-hid-a-loss.md) to [944](944-a-restore-forgot-a-loss.md) share: reports were copied, but not what their holder could not vouch for. The newcomer took a doubted chain for a sure one.

**Fix.** A donor's probes, before and after the copy, carry its doubts. A slot that is rebuilt stores them before it votes, and ends them as the donor does: with an equal copy, or once every holder has answered.
A doubt of everything is now kept by partition, so that it spreads no further than the slot. A donor of 0.6.0 says only that it has some doubt, which puts the slot's partitions in doubt.
The new fields do not wait for format 5, since 0.6.0 ignores them and no replica needs another to read them.

**Cost:** more reducers answer 503 for these jobs while the last holder is away.

**Dropped:** making the newcomer wait. Open jobs would then lack a replica for the sake of closed ones.

**Test:** `tests/reducer/test_late_gaps.py`.
