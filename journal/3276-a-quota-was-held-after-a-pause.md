# A quota was held after a pause

Found by an independent test of backups and housekeeping, run by a model: `backup-quota-held-after-pause`.

**How it showed.** A team with no open job got `over_quota` for a minute.

**Cause.** A release overtook its reservation, which was waiting for a count.

**Fix.** A release also ends a reservation that still waits.

**Test.** `tests/reducer/test_quota_tickets.py`.
