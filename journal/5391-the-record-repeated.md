# The record under faults, repeated

After [5390](5390-a-record-of-the-rebuilt-system-under-faults.md), failing jobs came to be set aside, and generators and short lists changed. Someone who wrote none of that
repeated the record on commit 3b9905a5. The checker's rules were not changed, and each seed ran once. Each record had three nodes on three cores of a busy machine.

| Seeds | What they had |
|---|---|
| 5451, 5452, 5455 | The mix of 5390. Only 5451 had two versions of the code |
| 5453, 5456 | More generators and lists, some of them short |
| 5457 | Short lists, a lasting liar, and no other fault of workers |
| 5454, 5458 | More generators, and an error planted in the scheduler for one job at a time |

Together they had 455 jobs, 174,116 runs, 66 faults of nodes, 244 of workers and 45 bans. Of the jobs, 69 were generators and 145 were lists. Seeds 5455 and 5456 ran on drives that lose
unsynced writes. Beside them, the SDK reported 225,930 rollouts in 325 jobs, and all were exact.

## What held

No result changed. No counted score was false or counted twice, no limit was passed, and no sound worker was convicted. Of 327 intervals, 99% held the truth. The bias toward quick outcomes
was 0.12 ± 0.03 standard errors with stand-ins, where the plain mean's was 0.33. That leaves out 46 jobs that counted a liar. Two of those missed.

Four planted errors fired. Every job that was set aside ended final, and the nodes logged no other traceback. Sound jobs were set aside too, for up to 23 s.
A worker that returned short lists of zeros was convicted in 15 s. Four spells of lying by shard workers, of 23 to 34 shards each, brought no conviction.

The checker caught all 14 forgeries of seed 5453's record. They included a dropped score, one dropped in a `from_job`, a draw counted twice and an unlisted first draw.

## Open

1. **An open job's listing can show scores that are then gone.** The manual says that it lists the saved rollouts.
   - Seed 5457: just after all nodes had restarted, a listing that overlapped a cancel had 186 scores. The cancelled job has 47. The other 139 had ended during the outage or as it began.
   - Seed 5456: after a reducer's pause, one score was listed, then missing, then listed again.
   - Seed 5455: after a node was cut off, five scores of a `seeded` job under `replicate` gave way to equal ones with another worker and `uri`.

   `Rollouts.read` merges the rows of a quorum's answers (`reports_in` in `reducer/looking.py`). It neither counts a row's copies nor writes it back, so it shows a row that only one replica has.
   That fits all three, and seed 5436 of 5390. It comes from reading the code: the records do not say which replicas had those rows, or whether the workers were told that they were saved.
   A staged history has since shown that cause, with a score that was never acknowledged. It is in `tests/known_issues/test_calls.py`.
2. **A list's `shard.attempt` repeats too.** The known issue names only generators. In seed 5451, a `from_job` added a rollout to each shard. A killed call and its rerun both had attempt 1.
   `worker/child/shard_run.py` gives a call that starts past the shard's first rollout the attempt `max(draw, 1)`, so draws 0 and 1 are alike. In seed 5457, two calls of a list also had attempt 1 at the same time.
3. Seed 5451: three jobs were held to a version whose last worker was `slow`. They were still crawling 90 s after the faults, as in seed 5417.
4. Seeds 5456 and 5458: 28 draws of living workers were listed as lost, as in seed 5401. Those that were read ran during a one-way cut, or during a reducer's pause and a planted error.
5. Seed 5457: a rollout function's `rollouts_run` was 1,517 for 1,528 runs. In seed 5458, two generators' were 5 and 9 too low. These were not followed up.

In 19 lists the causes in the result and in the listing differed, as the known issues say. Fourteen flags were judged by hand to be no fault. Twelve were the lost draw of the rollout that a short list
leaves out, one was the sample of a list, and one was an `unaccounted` draw that was taken for its worker's later one.

## Not tried

The record of replicas was not repeated, and nor were five nodes, several reducers on a node or jobs of blocks. No generator hung, and all read their seeds.
Generators' jobs were set aside, but nothing recorded whether their calls were closed to free a slot.
