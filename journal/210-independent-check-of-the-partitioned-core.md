# An independent check of the partitioned core

This check was made without a part in writing the core, the scheduler or the checker. It looked where earlier checks had
not: real power loss, seeds that nobody had run, and real workers that lie while nodes fail.

## What is promised

| Source | Promise |
|---|---|
| `docs/promises.md` | Each shard counts once, and a saved report's shard counts unless it is redone. A result and its reports are on a majority of disks first, and read the same for good. Too little coverage is incomplete, and no deadline fires early. No report moves the estimate past `clip_bound`. An accepted job is never lost, closes once a majority can vote, and overload gives a hint. |
| `docs/design.md` | A failure is one partition's alone. A listing is whole or says `partial`. Reports taken over are decided with the spec. A node says 200 only once it has its closed jobs' reports. |
| `docs/internals/storage.md` | A flipped bit is never served, and is mended. |
| `docs/reference/closing.md`, `docs/reference/python.md` | A second pass or a pause does not meet a closed job. The spool keeps what is refused. `None` is a rollout with no score. |
| `docs/guides/workers.md` | Shared failures cost no attempts. A convicted worker's reports in open jobs are redone, and verdicts outlast restarts. A worker that answers at once stays within its share, or is named. Dealing resumes within 2 s of its node's death. |

## The recorder

A separate program of 140 lines spoke plain HTTP, imported nothing of clippool, and kept each call with its answer and times. Its
rules cover the five promises; for the fourth, it ran twin jobs that differ in one absurd report. The task function logged
every shard that it ran, so each counted report was matched to a real run. The recorder is not kept, and no bug was planted to try it.

## Faults as a user meets them

These ran on loopback, with three nodes unless the row says otherwise, and real `clippool worker` processes. All ran on
`0951abc`, five of the eleven scripts again on `a3c9dac`, and all again on the frozen `6be63d0`; the figures cover both.

| Trial | Outcome |
|---|---|
| Bit flips in a stopped node, six rounds: the ledger's database (a ban, a token's name, keys, anywhere), its log, about 920 in the reducers' files, and the top-level files | Healthy again in 5 to 31 s. 70 jobs read the same from every node; the ban and the token were intact |
| Five nodes, two paused; one report for a job with no quorum | 503 with a refusal for that report alone. A healthy job on the same `Reporter` was final within 1.6 s, and the workers finished theirs. The stuck report arrived afterwards |
| A second pass after 5 s; a 3 s pause of the fleet; `close(expect=)` | Every report counted |
| A report before its submit; spooled reports refused as `unknown_job` and `closed` | Saved; kept, and `resend` saved the first |
| "429" for 5 s on 288 shards, raised plainly and as `RetryLater` | Full coverage after 8 to 12 s |
| 1% `None` from a task; `None` in `report_scores`; `max_attempts=2` | Final, with the right `unscored`; two runs |
| `replicate:6`, with all workers paused for 8 s | Full coverage |
| `from_job` with another seed, task, params, version or size; `without_*`; flags | Refused; the right shards, late ones too; kept |
| 80 racing `from_job` submits with a paused node | Each answer had all 17 reports |
| `task_version`, differing code, two `--task`, the order of dealing | As documented, but see finding 1 |
| A worker that scores zero, with each node in turn killed at its conviction | None of its reports counted, in nine jobs a run. The longest gap in dealing was 2.0 s, at the limit. In two of nine kills, six shards ran twice; the one that was traced was near a job's end |
| A worker that scores 0.7 of the truth, while each node pauses | Convicted alone; none of its reports counted in eight jobs. Once mended, it came back through probation |
| Verdicts and bans through a kill of all nodes, a wipe of each disk in turn, and a ledger with no quorum | All held. A ban at over 90% coverage, followed at once by a kill, left no report of that worker in six jobs |
| A worker that answers at once, with each node in turn killed | 12 of 60 shards each time, exactly its share |

## The merged checker

Each rule of the two old checkers was read beside its successor. All are there. Beyond the changes that
[the merge](150-one-checker.md) admits to, it was weaker in three ways:

- A result with another `estimator_version` was not pooled again, even with no older release running. This is fixed.
- `one_spec` no longer checks the default of `redundancy`.
- The load asks the cluster's own schema which features it has. A build that lost one would skip its rules, and only say so in the summary.

Of the admitted changes, the ones that cost most are that only some backups are read, and that nothing times a third copy on separate machines.

## Findings

All but the first and the last came from fresh seeds of `python -m tests.seeded`. Seeds replay only on their own commit.

| | Finding | Seed, commit | State |
|---|---|---|---|
| 1 | `from_job` dropped `task_code`, so a rerun mixed two versions of a task unnoticed | | Fixed, and tried again |
| 2 | **Reports taken over by `from_job` were lost.** A replica opened the job from the first slice of a donation, and threw away the rows in its own accepted proposal. The donor then came back with an old disk, and the empty table spread. The simulation's quorum check had left such reports out | 1009500, `0951abc` | Fixed, and the check with it |
| 3 | A reducer crashed by dividing by a job lifetime of zero | 1000205, `0951abc` | Fixed |
| 4 | A listing that was not `partial` skipped a job, or had one twice | 1001721, `0951abc`; 2000182, `a3c9dac` | Fixed |
| 5 | Nodes said 200 with one copy of a closed job's reports, since its holder had accepted the result but not learned it | 1000339, `0951abc` | Fixed |
| 6 | An empty entry for a job stayed in memory for good | 1000559, `0951abc` | Fixed |
| 7 | A new scheduler let workers go whose unconfirmed reports lay on a quorum, while a result without them was already half decided. The result rightly lists those shards as missing, but no late copy is kept | 2004032, `a3c9dac` with the fix for 2 | **Open** |
| 8 | After the fix for 5: the holder left its slot before it learned the result, so the others waited for its reports for good | 3003906, `d8f23b2` | Fixed |
| 9 | Assignments that were lost on their way counted as lost workers. Six gave a shard up, so the job waited for its deadline | 3006036, `d8f23b2` | **Open** |
| 10 | The checker's spool story makes a new client, which gives up after a second if every node is down. The checker takes that for a broken rule | | **Open** at `6be63d0` |

## Seeded schedules

| Commit | Seeds from | Schedules | Failed |
|---|---|---|---|
| `0951abc` | 1,000,000 | 10,008 | 36 (findings 2 to 6) |
| `a3c9dac`, with a trial fix for 2 | 2,000,000 | cut short | at least 12 (4 to 7) |
| `d8f23b2` | 1,000,000 again | 10,008 | 0 |
| `d8f23b2` | 3,000,000 | 10,008 | 2 (8 and 9) |
| `d8f23b2` | 4,000,000 | 9,174 finished | 0 |
| **`6be63d0`** | 5,000,000 and 6,000,000 | 20,016 | **0** |

Findings 2, 7, 8 and 9 each showed once in tens of thousands of schedules. So a clean 10,000 does not show that no such fault is left:
7 and 9 are in the code that passed 20,016. A change to the code draws a seed's schedule anew, so a seed that passes afterwards
proves little alone.

## Separate machines

Two clusters ran side by side, of five and of three 4-core virtual machines, with two reducers a node, TLS and etcd 3.4.16. Each had
its own machine for `clippool simulate record` and the recorder. A power loss dropped all unsynced writes.

Each run gave each cluster these faults, in four to six minutes:

- power loss of one node, and of another while it was cut off;
- power loss of all nodes, three or four times: once with a disk slowed to 20 operations a second, and once during the recovery from the last;
- a partition both ways, and one each way only;
- a pause of 7 or 8 s;
- a node with a ledger member destroyed, and replaced by an empty machine about 45 s later.

| Commit | Nodes | Jobs | Saved reports | `simulate check`, of 38 rules | The recorder's jobs | Its findings |
|---|---|---|---|---|---|---|
| `0951abc` | 5 | 27,002 | 2,774,668 | none broken | 1,965 | none |
| `0951abc` | 3 | 27,059 | 2,676,544 | none broken | 1,845 | none |
| **`6be63d0`** | 5 | 18,055 | 1,849,522 | one: finding 10 | 1,248 | none |
| **`6be63d0`** | 3 | 15,944 | 1,657,388 | one: finding 10 | 863 | none |

On the frozen commit the check exited 1, with one `answers_are_documented` for each cluster. Both were the load's own first submit from a new client, in
the seconds after all nodes had lost power. `docs/reference/python.md` says that such a client gives up. No other rule fired, and the run was not repeated. The load now repeats that submit within
the same 120 s. A second reader refused the first form, which gave each try a fresh timeout and swallowed a 429.

No node needed an operator. The nodes' logs had no traceback, though those of the destroyed machines were not read on the frozen commit. In the first five-node run, the load's
process logged 2,322 tracebacks from uvloop's TLS layer, about a closed transport. They broke no rule, did not recur, and were not traced.

Findings 2 to 9 did not show here. Real faults reached none of the windows that the simulation did.

## Not checked

- Anything after `6be63d0`.
- The upgrade from 0.3, restores, and the checks of etcd's version.
- Overload beyond the load's own floods, which drew only 16 to 54 refusals a run.
- A lying worker on separate machines, `parity` under these trials, and the scheduler's statistical targets.
