# What a vote still holds

## The problem, and how we knew

Five thousand seeded schedules had shown no loss. Then some 3,000 more failed three times, and 10,008 fresh seeds of the
independent check failed 36 times. Twenty-four of those were one division by zero in admission, and two a listing that ended
early. The rest had one cause. A replica that has voted for a value and has not heard the decision holds data that no other
structure knows about, and the code around the register treated that vote as nothing.

| Seeds | What was seen | Cause |
|---|---|---|
| 1 in 10,008 | **Saved reports were lost.** A job made with `from_job` had none of its 4 inherited reports | The proposer decided, and gave a restarted voter the first page of the job, which had no reports. Opening the job threw away the voter's register, with the reports in it. The proposer's disk was then rolled back, and the empty job spread to the third replica in the same way |
| 3 in 10,008 | A wiped node said that it was well with one copy of a closed job's reports | The only holder had them in its vote, so it answered that it had none, and the asker counted them as lost |
| 6 in 10,008 | A job with no entry and no vote stayed in memory for good | A donor gave a job that it had only been asked to submit. The wish is not in the register, so nobody ever proposed it |
| 1, in the first set | A job was listed on two pages | A replica listed its vote for a rival submit, which had another time of acceptance |

## Options for the loss

- **Send the inherited reports with every first page.** It needs no rule at the receiver, but a page is then unbounded, which
  is what pages were made to end.
- **Do not open a job until its last page is in.** That needs a second, half-open state in the log and in replay.
- **Take the reports from any first register that is seen: chosen.** A replica's own register gives them when the job opens,
  and a donor's gives them if the job is open already. Both orders have a staged test, and both fail on the old code.

A holder now says when it lacks a job only so far, and the asker tries again. The proposer lets go of a job that has no entry,
no vote and no wish. A listing shows a running job only at the time of acceptance that was decided.

## What the next 10,008 seeds found

- **The wait could last for ever** (seed 3003906), so the fix above made a stall. The holder was leaving the partition. It
  had no siblings to compare with, so it never learned the result, and its heir could not settle without the reports. Before,
  they would have been counted as lost. A request for a job's counted reports now makes a holder ask for the result. The
  replay is the same up to that request, and then passes.
- **Not fixed: lost assignments count against a shard** (seed 3006036). Six assignments in a row were lost on their way to live
  workers, so four shards were given up, and the job waited for its deadline. No answer was wrong. An attempt that a live
  worker never spoke of should be no loss for the shard.
- **Not fixed: a worker can be let go just before a close** (seed 2004032, in another set). A result was accepted on one
  replica only. A new scheduler saw two unconfirmed reports on the other two and released their workers, and that result then
  won. It lists both shards as missing, but the reports are not among its late ones.

## Wrong guesses

- **That 5,000 clean schedules were nearly as good as 10,000.** The one loss needed `from_job`, a lost decision, a page with no
  reports and a rolled-back disk, in that order.
- **That a replayed seed shows a fix.** Any change to the messages moves the schedule, so a failing seed may pass for no
  reason. Each fault in the table has a staged test instead.
- **That a copy with an entry is the whole job.** It was, until recovery got pages. Nobody read `merge` again then.
