# Small bugs of housekeeping, and founding a ledger again

| How it showed | Cause | Fix |
|---|---|---|
| `POST /v1/rank` gave an admin 403. [2700](2700-housekeeping-and-catching-up-under-faults.md) took it for a tester's slip | Each caller of `check_reads` had to let admins through itself, and this one did not. Its tests used a team's own token, or jobs with no owner | `check_reads` does so |
| `from_job` failed once the job's baseline was deleted | The baseline was always read again | It still is, for newer doubts. If it has gone or expired, the old job's copy of its scores serves |
| So did a repeat of a copy's submit | The SDK reads the source for the fields that are not given | It then reads them from the copy itself |
| `resume` forgot a lengthened deadline | That is in the job's notes, and not in its spec | It comes from the backup's notes. Lengthening after the submit would leave a window in which a short deadline passes |
| An empty label key was accepted | No check | New ones are refused. A stored one is inherited, or its job could not be carried on |
| `quotas()` was empty after a restore | No bug: a quota belongs to its token, which was off | A test now confirms the token, and the resumed jobs count against the quota |
| With estimator 10, `verify` failed 5 of 6 honest results of 0.10 that had preempted draws | It took any estimate with no clipping for one that every release computes alike, but the correction for preemption had changed | A corrected estimate is left to the release that made it |
| A test of hedging took 66 s | Its job did not say `seeded`, so the slow worker's first draw had to count, until the limit on a hang | It says so now, and takes about 10 s |

**Founding again.** Lists of the ledger's members were ordered by log index, which a new ledger starts afresh, so `recover` refused if anyone remembered a later list. They now have a generation.
It is the founder's time, and not a count, since a node that is silent during the founding may remember any count. It rises only as the member starts: raised earlier, it would hide a late answer that names a ledger which still runs.
The founders are the voters that were last known. The config's would include a former member, whose old log might then be resumed.

**A planted bug that was nearly missed.** `recovers_no_closed_jobs` needs a result on two disks, one of which is lost. Random faults first found that at seed 240 of 300.
Its aim now empties a disk as it announces a result that a third replica has missed, and finds it at 4 of the first 20 seeds. What counts as finding it is unchanged.
