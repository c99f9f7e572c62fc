# Damaged late reports, with a node away

**Scripts:** `disks-move-trusts-damaged-late`, `disks-late-doubt-outlasts-dead-node`. **Found by** an independent test of the fixes to storage, run by a model.

**How it showed.** In the first, a move dropped the last good copy of confirmed late reports. In the second, which [the earlier fix](552-late-reports-never-mended.md)
caused, one flipped bit kept a node unhealthy for good while another was dead, and `remove` hung.

**Cause.** A newcomer settled its slot though one of its donors was in doubt. And any doubt needed an answer from every holder, also a dead leaver, which
stayed a holder until the doubter had settled its own slots.

**Fix.** A broken chain still has its tag. A whole copy with the same tag has all that it had, which ends the doubt with no other answer. Doubt is now
kept by job, unless a start finds the damage. While a replica is in doubt, its heartbeat says so, and no slot beside it settles. If the tags differ and a holder
is silent, that holder may have the last copy, so `/healthz` names it, and the command that gives it up.

**Test:** `tests/reducer/test_late_reports.py`.
