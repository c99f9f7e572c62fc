# A differing report to a closed job was called saved

**Script:** `clients-closed-job-says-saved`. **Found by** an independent test of the clients, run by a model.

**How it showed.** Corrected scores for a closed job were "saved", with no conflict, and were on no disk.

**Cause.** Any valid row of a counted shard got the vote `COUNTED`, unread.

**Fix.** `reducer/rivals.py` compares such rows with the counted reports. A resend stays `COUNTED`. Any other is kept as late and gets `RIVAL`, which
needs a quorum, and is listed as conflicting if its values differ. A replica that cannot read the counted reports within 0.48 s keeps the row without
comparing.

**Cost:** a frame with such rows waits for a read of the archive.

**Dropped:** refusing it as `closed`, which promises that the shard is not counted.

**Test:** `tests/reducer/test_late_reports.py`.
