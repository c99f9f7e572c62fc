# Tests and measures that changed after a failure

## The problem

A check that is edited after it fails may have been wrong, or may have been right. Four were changed along with the
code that they judge, so each was reviewed apart from that work.

| Change | Verdict | Now |
|---|---|---|
| Stretch of 200 jobs | Looser for the quickest jobs, but the first measure fails with no fault | Both are printed |
| Parity's cut-off test | At least as strict | Unchanged |
| "Answers before the disk" | Too loose | Repaired |
| Two tests of the closing rule | They follow intended changes, but left both unpinned | Tightened |

## Stretch

The goal is 1.15 for a job's time from submit to final, over the same in a fault-free run with no redundancy. The
plain reading divides each job by its own fault-free time, and the first run missed it. The divisor then became the
median fault-free job. For one job, the two are the same.

| 200 jobs at once | Over its own time: median, worst | Over the median job: median, worst |
|---|---|---|
| First run, seed 355539393 | 1.008, **1.196** | 1.008 (161.3 s over 160.0 s); worst not recorded |
| Second run, seed 323237749 | not recorded; at most 1.087 (157.6 s, the slowest, over 145.0 s, the fastest) | 1.013, 1.018 |
| Control, **no fault in either run** | 1.003, **1.274** | 1.003, 1.007 |
| Control, 1% slow | 1.010, **1.157** | 1.010, 1.014 |

The first two are the runs of [the default policy](30-default-policy.md), and the dispatch code changed between
them. The controls are one run each against one baseline, at a sixth of the size: `run_once` with 333 shards of
0.1 s, 100 workers, seed 11, one reducer a node, four cores.

In the baseline, job 0 took 54 s and the median job 70 s. In the second fault-free run, no job took under 69 s. Job 0
was the worst in both controls. So the first measure shows who got the idle fleet, and can fail a system against
itself. The median is the right divisor for the gate, and it still holds the slowest job to 1.15. It cannot see a job
that loses a head start.

The honest statement has both: the goal is met over the median job, and was missed in one of two full runs over each
job's own time. `clippool simulate stragglers` now prints that figure too.

## Parity's cut-off test

Two of five workers are cut off, and every counted record must be the first attempt, under its own worker's name. A
backup of an instant shard could beat the pieces, which is a right answer but failed the test. Backups now hang, and
the assertions are the same. So only parity can complete the job: with `hedge` in its place, the test fails after
90 s. It no longer asks that pieces beat a backup. That is a timing, and the policy table's slow links measure it.

## "Answers before the disk"

The planted bug had to show as a lost saved report. The test then also accepted "needs an operator, with one disk
lost". That harm is real and is the bug's: each such seed passes without it. But the test stopped at the first
finding, so it could pass with a checker that no longer sees lost data, which is what it is there to show. In 150
schedules of power losses, 7 were stuck and 2 lost a report.

The test again demands a lost report. It steps over the stuck schedules and goes on to the next seed.

## The closing rule

- **Silence during a fault.** A fault used to restart the whole patience, so a flapping node could hold a long job
  open. The new expectation is as exact as the old one, and a new test covers flapping. But the wait after a fault
  was held only to "over 1 s". It later fell from 1.4 s to 1.2 s, and the manual kept the old figure. The test now
  holds it to its formula as well.
- **The drain.** The test's reports came at 10 a second, and were raised to 50 when each came to buy 15 times less
  time. The first input does fail now: the drain of 2,000 shards goes on only from 42 a second. That is a real
  loss, made on purpose to keep slow workers from delaying a `close`. Its cost was measured: 99.999% of healthy shards
  or more were still counted in [four runs](70-closing-rule.md#on-the-cluster). The manual said "while reports keep
  landing", and now gives the rate. A second test pins the trickle's side.

## One more, changed in this review

Two runs of the same records gave plain means that differed in the last bit, because the order of the sum followed
the workers' names. The `stragglers` test caught it, and the sum was fixed. That moved the digest that pins the
estimator's bits to its version. Version 1 had not been released, so the digest changed and the version did not.

## A second opinion on two changes to `test_bound.py`

Both stand. The reviewer wrote neither.

- **The new digest.** On the pinned job, the commits before and after give the old digest and the new, and their
  results differ in one field: `plain_mean`, from 1.0355862068965518 to 1.0355862068965513. The fix is real. One job
  of 2,000 reports under 50 sets of worker names gave 18 different plain means before, and one after. The test is as
  exact as it was. Keeping version 1 is right: nothing is released, and `clippool verify` allows a relative 1e-9 anyway.
  The digest had also moved once before under version 1, in `73d54a7`. From the first release on, it may move only
  with the version. `test_the_plain_mean_does_not_depend_on_the_workers` guards the fix itself.
- **The ceiling on the tipped worker's bound.** This is a limit raised after a failure, but the limit was the faulty
  part. Nothing promises half a standard error, and one is the [published target](../docs/internals/calibration.md). The bound
  here is 0.617 standard errors, and 0.56 to 0.62 over 20 seeds, so a half fails on all of them and was no chance
  miss. The committed test never had the lower ceiling, and before this it had none. With the move held over a floor
  and under the bound, and a failure demanded once the allowance for touched workers is removed, it is stricter than
  the test it replaced. The bound could still grow by 60% on this case unnoticed.

## The wire that was cut too late

`test_a_worker_that_was_cut_off_hands_in_what_it_computed_meanwhile` failed once: the job was final before any failure
showed. `2e0631a` then changed its harness, `Wire`. The reviewer wrote neither. **The harness was at fault, and the
test is at least as strict.**

`Wire` promises to carry nothing while it is cut, but it looked only before each wait of 20 ms. The test's shard looks
for its gate every 10 ms, so its report could slip through, and a final job is then the right answer. With no
cluster at all, the old wire carried 47 of 50 bytes sent 2 ms after a cut. The new one carried none, and delivered all
50 after the repair. The failed run itself was not replayed.

No assertion or time limit changed. Parity's cut-off test gains: the same leak could let a cut-off worker report for
itself. Both tests passed, in one run at `1f8e1fd`.

## The parity test that deals again

`1c46600` changed the set-up of `test_parity_delivers_the_records_of_m_workers_that_are_cut_off` after failures, and a
reviewer who wrote neither finds it **at least as strict about parity**: the cut, the assertions and the limit on
each wait are unchanged, and a deal is thrown away only before the cut, when it includes a backup, and fails the test
if that happens five times. It no longer fails on an occasional early backup, which was not its subject, and a second
deal gives the workers longer to learn their mates, so it is no reliable guard for the stale group that `139387a`
addresses. It passed in both of two runs at `1c46600`, which were not made under added load.

## The partition that healed for a moment

`partitioned_supervisors` failed once, and `8c72556` changed its set-up. The reviewer wrote neither. **The test was at
fault, and the new one is as strict.** The old one healed every link and then cut one again. In between, the holder of
the furthest log could hear every voter, and the guard then rightly lets it start. In the failed run it resumed 0.17 s
after the other two had logged the waits that trigger the heal, and the wiped member never started.

With a sleep of 1 s in that gap, the old set-up failed the same condition (given 10 s): the holder ran, and after the
last heal the writer's check passed. The new set-up reaches the same cuts without the gap, and no assertion or limit
changed. It passed once as committed, and once with a sleep of 3 s after its partial heal, during which the holder
stayed down. None of these runs had a bug planted in the guard.

## The tests that changed between 0.2.0 and `814d08e`

The reviewer wrote none of them, and planted each bug below in a copy of the source.

| Test | Verdict | Planted bugs caught |
|---|---|---|
| `test_flight.py` | Stricter: the same seeds and model, on bitmaps, and dealing too | 5 of 5 |
| `test_lease.py` | Stricter: the same assertions, and shared hooks and `forget` too | 3 of 3 |
| `test_archive.py` | Stricter on the whole, but two cases went | 4 of 4 |
| `tests/seeded/` | As strict: the fake archive gained `keys`, and nothing else changed | |
| `spoil_old_page` in `test_backup.py` | As strict | Not reading a file set aside: in 3 of 3 runs |

- **Seed 6449** fails on `ad31cb4` with "in fewer than three archives", and passes on `cbf87cd` and `814d08e`. No seed, limit,
  fault or oracle changed. The fix is partial, though: see [finding 12](80-independent-check.md).
- **The two cases that went.** That a reader leaves a damaged file in place is no longer the design. But that test also kept a
  backup from discarding good copies, and nothing did so from `0bfb6e6` until `dcf994e`, when one could. And a file that is
  *replaced* under an idle reducer is no longer tested, only one that is deleted. The promises assume that this does not happen.
  Also, `pytest.fail` as `on_damage` fails no test, since the event loop logs what a callback raises.
- **`spoil_old_page`** failed its own set-up assertion, not one about the product. A start rewrites the newest 100 jobs and
  verifies the next 100, so of 300 it could meet the page of job 100. It now spoils the pages of jobs 0, 25 and 50. At 19
  jobs a page, those are still three different pages, and no assertion changed.
- **One test was too weak, before and after.** With `on_damage` never called, `test_meeting_a_damaged_archive_...` passed in 4 of 4
  runs on `814d08e`, and in 1 of 3 on `ad31cb4`. The likely cause is the repair that follows a start, which fills the new file
  anyway. Nothing else passed through that wiring in `server/main.py`. `test_a_node_whose_archive_has_gone_...` has since been
  added for it. With that wiring cut, it failed in the one run made.

## "Answers before the disk", a second time

At `ca85db5` the planted bug first broke another rule, "in fewer than three archives", on seed 25. `c4f9baa` steps over that
too. The reviewer wrote neither. **The test was at fault, and the new one is as strict.**

- **The plant is the cause.** The job closed 1.4 ms before all nodes lost power, with none of its records on any disk, so it
  ended in no archive. With the same schedule, but those unsynced records written at that moment, the seed passes.
- **The system is sound on these seeds.** Without the plant, seeds 0 to 149 all pass, on `ca85db5` and on `1356483`.
- **The test still demands a lost or wrong report,** and any other violation still fails it. With the plant, on both commits, 5 of
  those seeds are stuck, 2 lack archives and 4 lose a saved report, the first at seed 86. The test passed in the one run made.

## Three changes up to `adc806b`

The reviewer wrote none of them.

- **The `no_damage` fixture (`d7b4242`) is stricter, and right.** With a planted call of `on_damage` on every use of a sound archive, eight
  tests that passed before now fail. The four that count the calls fail either way. Four calls still give `pytest.fail` to `FileLog`, which
  would call it on its writer thread, where it fails no test by itself.
- **`lose_n3_and_recover` is as strict, and the first wait was wrong.** The guard names `recover` only once every member has answered, which
  n3 never does. The wait is set-up, and "n3 must answer" is the state in which the runbook calls for `recover`. With vacant slots
  ignored by a planted bug, the test with n2 restarted fails. The first version was never committed, so it is judged from its description.
- **`test_given_up.py` is right, and its pass needs the change to the system.** At seed 3882:

  | | Source of `52d9a17` | Source of `adc806b` |
  |---|---|---|
  | Old test | stuck | stuck |
  | New test, with or without `recovers_first` | stuck | passes |

  So the new operator hides nothing, but the pass needs both changes. The old operator never set `given_up`, which the real
  `accept-loss` does. The state that it left still waits: see [finding 21](80-independent-check.md#runs-31-and-32-on-adc806b-giving-up-a-node).

  **It is weaker in one way.** It sets `given_up` before it makes slots vacant, so progress no longer depends on them. With vacant slots
  ignored, the old test fails, and the new one passes all 100 seeds with `recovers_first`. The test on real nodes above still catches that bug.

## `test_given_up.py` at `69bf51e`

The reviewer did not write it. **The change is right, and ends the weakness above.** The operator now sets `given_up` only once the dead node
has a slot that is not vacant. No assertion changed. Each case ran once:

| | `recovers_first=True` | `recovers_first=False` |
|---|---|---|
| Sound source | passes | passes |
| `_vacant` returns an empty set | fails: stuck, waiting for the dead node | passes, through `given_up` |

The new test in `tests/reducer/test_catchup.py` has three nodes and so no spare, which is why it misses
[finding 23](80-independent-check.md#findings-19-to-22-again-on-69bf51e).

## `test_two_dead_nodes_that_share_open_jobs_are_removed_after_accept_loss` at `be08066`

The checker did not write it. **The change is right, and the test is otherwise as strict.** A move to a spare now ends an acceptance, which is
what answers finding 23, and the runbook says to repeat the command when a job asks. The test repeats it only then. No assertion changed.
Each case ran once:

| Source | Old test | New test |
|---|---|---|
| `be08066` | fails: `remove` asks for `accept-loss` | passes |
| An acceptance never ends the wait | not run | fails |
| The last replica never moves a slot to a spare | not run | fails |
| No replica ever waits for an operator | passes | passes |

The old test showed that one call was enough, which the system no longer offers. The new one sets no limit on the calls, except 90 s, and does
not require a spare to ask. The commit's new test in `tests/reducer/test_catchup.py` does: it fails with the last bug above, and on the source
before the commit. Neither stages [finding 24](80-independent-check.md#runs-40-and-41-on-be08066-finding-23-again).

## `test_recover_gives_up_a_dead_node_while_the_ledger_runs_and_is_safe_to_repeat`: waiting for `n4`

**The test was wrong, not the system, and it is as strict as before**, in the view of a reviewer who did not write the change: `start` returns
at once, so `cluster ledger` could run before `n4` answered, and it then refuses on purpose, as another test in the file requires.
The added wait is bounded, comes before any fault and changes no assertion; the changed test ran once on two cores and passed.

## `local.py` at `6ba23c8`: waiting for a reducer

The reviewer did not write it. **The check was wrong, not the system, and it is as strict as before.** It assumed that a node has a reducer
0.5 s after its start, which nothing promises. It now waits only where it used to crash, and then makes the same fault. No rule, limit,
workload or seed changed. Each case ran once, on real local nodes:

| `kill_reducer` on a node that is | Old check | New check |
|---|---|---|
| Healthy | kills a reducer at once | the same |
| Just started | `IndexError` | kills a reducer after 0.5 s |
| Down | `IndexError` | fails with "starts no reducer", when its patience ends (cut to 3 s for this case) |

The wait is bounded by the 240 s that a node already had to become healthy. [Run 44](80-independent-check.md#runs-44-to-46-on-6ba23c8-the-whole-check)
had the seed of the run that failed, and finished.

## `test_policies.py` and `fleet.py` at `1e88cbd`

The checker did not write them. **Two of the changes are right. The third, the 40 s case, is not as strict, and its old form was not shown
to be wrong: it caught a real slowdown.**

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `Fleet` forgets a dead worker after 5 s | Yes. A desk does so: on real nodes, a share grew from 4 to 7 at 5 s after two deaths | Yes for deaths, but see the hung case below |
| `test_a_witness_with_no_score_yet...`: 25 with a death | Yes, once the dead are forgotten: four workers are left. `44def21` gives 25 too | Yes. It is still exact |
| `test_a_dead_and_a_slow_worker...`: 81 s allowed, where it was 65 s | No. Real nodes took 58 s on `44def21`, and take 80 s now | **No** for the 40 s case. Yes for the hung one |

Each case ran once. The table names those that fail: "witness" has two cases, and "40 s" and "hung" are those of the last test.

| Source | Old tests, old fleet | Old tests, new fleet | New tests, new fleet |
|---|---|---|---|
| `ea2e0eb`, with findings 26 and 27 | All four | All four | All four |
| `44def21` | None | Witness with a death | None |
| `1e88cbd` | 40 s; hung | Witness with a death; 40 s | None |

| Bug planted | `44def21`, old tests | `44def21`, new tests | `1e88cbd`, new tests |
|---|---|---|---|
| A share is one shard too large | Both witness cases | The same | The same |
| No limit on a share | Both witness cases | The same | The same |
| A sole witness vouches for itself | Both witness cases | The same | Witness with a death |
| No backups | 40 s; hung | **Hung only** | **Hung only** |
| No backup in an attempt's first 30 s | 40 s; hung | **Hung only** | **Hung only** |
| One of a pair is taken for hung at 60 s | None | None | 40 s; hung |
| A pair's limit is 8 times | None | None | 40 s |

An eighth bug, meant to delay a job's end, missed its aim and is left out.

**The 40 s case.** It fails in its old form with either fleet, so forgetting the dead does not explain it. The new form passes with no backups
at all. Its time limit is that of a pair, run on the code under test, so a bug that slows both alike cannot break that limit. It does still
catch finding 26, and the two tests together missed no planted bug that they caught before.

The change has a defence. By the source, the 58 s came from the dead worker's vote, which was a cause of finding 29. A plain pair takes 80 s
on every source above, and the documents promise no time. But that makes it a cost that was accepted, not a wrong test
([finding 34](80-independent-check.md#runs-50-and-51-on-1e88cbd-finding-29-again)).

**The hung case** passes only with the new fleet: with the old one, `1e88cbd` takes 960 s. That is fair for a dead worker. A worker that is busy
with another job is never forgotten, and gives the same 960 s (finding 33).

## The same test at `81f93d8`

The checker did not write it. **`test_a_dead_and_a_slow_worker_do_not_hold_back_a_healthy_one` is again as it was at `44def21`, byte for byte,
with both cases and the limit of 65 s.** It passes, at 58 s and 60 s. Real nodes take 58 s for the 40 s case
([runs 52 and 53](80-independent-check.md#runs-52-and-53-on-81f93d8-findings-31-and-34-again)). Each row ran once.

| The restored test, on | Cases that fail |
|---|---|
| `81f93d8` | None |
| `1e88cbd` | 40 s |
| `81f93d8` with no backups | 40 s; hung |
| `81f93d8` with no backup in an attempt's first 30 s | 40 s; hung |
| `81f93d8` with the fleet of `44def21` | 40 s, at 78 s; hung, at 960 s |

So it again catches the two planted bugs in the 40 s case. `Fleet` keeps the change that was judged right above, and forgets a dead worker
after 5 s. Both cases now depend on that. If that worker is busy with another job instead, real nodes take 78 s for the 40 s case.

## The tests that changed with the partitioned core

Each was read beside its form at `2ec590d` by a model that wrote none of them. No bugs were planted for this reading.

### Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `test_a_ticket_holds_for_one_assignment_only`, `test_mates_come_from_other_zones_first` | They went with `test_desk.py`, but their code did not. No test called `is_genuine` or `parity_peers` directly. | `tests/scheduler/test_assigning.py`, with a redo's generation and a worker that leaves |
| `test_memory_and_batches_are_bounded` | The limit in bytes is right, but batches of one report would have passed. | All but one must be 99% full |
| `test_old_revisions_are_dropped` | Our compactor went, but the ledger must still not grow. | Back, waiting out etcd's minute of retention |
| `test_supervised.py`, `test_a_restore_says_why_an_archive_cannot_be_written` | A failed disk must not be answered as "none" or "done". | Both rules are tested on the reducer's answer. That the command prints it is still untested |
| `test_a_node_whose_archive_has_gone_is_unwell...` | It went unlisted, and was the suite's one test of `on_damage` on a running node. | Back in `test_backup.py`: the node restarts, is unwell while its peers are paused, and then serves every job alone |

### The old expectation was outdated, or the new one is as strict

| Change | Why it stands |
|---|---|
| `test_silence_during_a_disturbance...` | A fleet that stops at full speed now gets an extension. Still an equality, and two new tests pin both sides. |
| `test_http_api.py`: `close` is manual; `interval_with_missing` equals `interval` | Both are intended and documented. Equalities. |
| `test_a_resent_wait...`: four pings | Set-up only. |
| `test_a_batch_that_a_dying_node...` | An overdue batch no longer holds up the next, which a new test pins. The survivor still gets each report once. |
| `test_lying_fragments...`, `test_a_job_taken_over...` | Set-up only. |
| The seeded fleet's answered `tell` | The scheduler saves only the first attempt to finish, so the lowest attempt is no longer promised there. The shard still is. |
| Stretch over the fault-free job that finished in the same place, gated at 1.1 | With jobs finishing in turn, the median job is no yardstick: the last would fail with no fault. The gate is tighter. |
| Planted bugs in `test_chaos.py` | The three rules in `LOST_REPORT` are the three cases of the old "lost report". |
| `wrong_clock` leaves grpc's clock true | The fake shifted one of the two clocks that grpc compares, which no real clock does. Judged from its description. |
| The torn tail | Stricter: it tears whole sectors in each combination, and a new test flips every bit. |
| `test_rot.py` | The same property on opaque files, and the disk must serve alone. Its "anywhere" case does not show that a bit hit a report. |
| `test_operations.py`: a last copy blocks `remove` | Stricter: it also requires 503 meanwhile, and the same bytes afterwards. |
| The trial `an_archive_is_deleted_while...` | A node can now refill from its log. It must hold every job when it says 200, which is the reason behind the old check. |
| A trial's last step waits 25 s for a third copy | The step is new, and repair runs every 10 s. |
| Tests of leases, squeezed runs, the ledger's index and paging; `test_given_up.py` | Their mechanisms are gone. Giving up a node is now a fault of every schedule. Judged from the lists of names. |

### Looser, and left so

[1190](1190-changed-tests-of-0-7.md) has what became of each.

| Change | What is no longer held |
|---|---|
| `test_uneven_rollouts_cost_few_backups` | It changed after seed 1 gave 5.3% against a limit of 5%. The mean of 8 seeds under 4% is the better test of cost (3.35% over 12 seeds, against 3.43% before), but no single job is held to 5%. |
| `test_once_a_dead_node_is_removed...` | It checks that the stand-in has the jobs after `remove`, but no longer blocks the copy to show that `remove` waits. A `remove` that returned early could win the race. |
| The trial `the_same_page_rots_on_every_node` | A page may take under half of the jobs, where it was 30. It gains that every loss is named or accepted. |
| 100 quick schedules, from 300 | The long run has to make up for it. |
| Four behaviours of the old reducer | Pooling its own jobs first, telling peers at once of a lost archive, and two rules on when lost reports are sought and logged. They were dropped, not ported. |

### The estimator's tests

These had their own second reading.

| Change | Verdict |
|---|---|
| No coverage from `estimate` ± 1.96 `stderr`; shuffled reports keep their ids; a NaN precision is valid; `test_kernels.py`; Inspect's n | Outdated. |
| The block test's tolerance; the pinned digest; `compare`'s coverage floor | Weaker, and restored. |
| `obvious.py` runs only with random assignment and one metric; the benchmark of planted mistakes is gone | Still weaker. |

## The tests that changed between 0.4.0 and `cc6684a`

A model that wrote none of them read each changed or deleted test, checker rule and harness beside its form at `e607ba3`. It ran 0.4.0's
`test_readings.py` on the new estimator: 10 of 151 cases fail, and each is below. No checker rule or gate changed.

### Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `test_the_obvious_pooler_agrees` | It went with version 2, and nothing checked the new estimator's array code against a plain reading. | `tests/pooling/test_obvious.py` holds each report's weight and the mean, on 600 jobs. It agreed at once, and caught 6 of 6 planted slips. It is narrower than the old one: it does not read the proof step, the layout or the precision weights. |
| `test_a_worker_is_judged_across_groups` | Of 30 broken workers, 26 had to be named, and then only 20. Only the case with 2 groups needed that. | 26 again for 5 and 20 groups. **With 2 groups the estimator names 22,** which is now its floor. That is a loss of power, not a wrong test. The estimate's check is unchanged. |
| `test_the_proof_holds_when_a_later_metric...` | Its last assertion, that the odd worker is named, was dropped. So the case no longer had a cut worker. | Back, with 15 reports a worker in place of 10. **With 10, version 3 names nobody and has no doubt,** since the rank test starts at 14. |
| `test_groups_remove_the_doubt` | A group that one worker ran must now widen the interval, as intended, but nothing limited by how much. | Under 15 times. The widest is 13.9. |
| `test_every_step_of_the_proof...` | A case whose bound recorded no limits passed without a check. That is 11 of 320, all with no bound or with `own_scores`. | It asserts that. |

### Looser, and left so

[1190](1190-changed-tests-of-0-7.md) has what became of each.

| Change | What is no longer held |
|---|---|
| `test_of_two_workers_that_disagree...` | In a group far from the rest, the liar of two workers is no longer named or cut (2 of 6 cases). The interval must hold the truth instead. [220](220-four-rules-in-the-estimator.md) lists it as a cost. |
| `test_a_degraded_worker_that_outvotes...` | The honest workers' mean is met to 1e-3, not 1e-6. It is off by 2e-4. |
| `steps.py` | It checks each report's weight against its limits, but no longer each threshold or the estimate's span, which version 3 does not carry. The search still tests the bound itself. |
| Late reports in `test_archive.py` | A repeat of one now takes space until it expires. Reads, repair and digests are held as before. |
| `nodes_roll_back`, deleted; `and-back` leaves the last node out | The old forms took every node back, which no release now allows. `test_rolling.py` rolls back under load. Nothing rolls back a node that has set a file aside, or after a node was given up. |
| The slices in the test of peeks | Two slices at once, not one. The test is new in this release, and the limit still does not grow with the job. |

### Outdated, or as strict

| Change | Why it stands |
|---|---|
| Checkpoints are not magnified (`0c837d9`) | The harness was wrong: it charged a record of real size as if it stood for a larger one, so as on a disk of 50 kB a second. With the change undone, 185 of 185 such seeds under 600 pass. Of the later ones that ran in 280 s, only seed 1200 fails, as "stuck" at the limit of 45 s. Its moves never stop, and given longer it passes every check, ending at 55 s. So it hid slowness, and no broken promise. |
| The rest of `tests/seeded` | Stricter: 300 seeds for 100, work that costs time, each metric's coverage, and an oracle that hears of a decision earlier. |
| `test_admission.py` | Its mechanism is gone. A surge may now queue for 1 s, not 3, on 18 set-ups, not one. An idle reducer takes 200 jobs at once, not 2,000, which is the new design and is in the changelog. |
| The surge's target, and a starved load | Stricter: 1 s for 3, and a busy load fails as a late one does. |
| `verify` on another estimator's result | It checks the counts where it refused. Forged counts still fail. |
| The two tests of 0.3's SDK | That SDK is refused, which `test_the_old_sdk_is_told_to_upgrade` pins with the real one. |
| `test_upgrade.py`, `test_log.py`, `test_relay.py`, `damage.py` | Stricter: real old releases always run, both log formats are tested, both kinds of relay meet faults, and a reused log is torn at its true end. |
| Files that are refused; `equal_groups`; a report without the first metric; `--exist-ok`; `conflicting`; `judge`; a wild report that is `undecided`; a sole source's doubt; no bound with `own_scores` | Each is a documented change, and the new assertions are as exact as the old. |
| `test_operations.py` stops the reducer before it deletes its folder | Set-up only: the reducer could notice, and end before the kill. |
| The Spin model | It gained two planted bugs. No instance or property changed. |

## The tests that changed after `cc6684a`, up to `1787820`

The same model read them, and wrote none but the restored ones above. Changes that only rename were filtered out by a script, and not read.

| Change | Verdict |
|---|---|
| The seeded rule for explaining a late report took `skipped` too | **No longer needed, and restored.** The service now says `late`. The new demand for the report itself stays. Seeds 1,200 to 1,259 pass with `--goals`, among them the one that led to it. |
| The dashboard's paging test has 6,000 shards, not 3,000 | As strict about paging. But it was moved off **a real change:** when a job's only worker claims 1e9 in over 4% of its reports, version 3 flags none of them, where version 2 did. In that case the precision weights stayed off, so the estimate did not move. |
| The checker and the oracle let a saved report be `unused`, and hold coverage to the shards read | Needed for jobs that stop. A new rule requires the shards read to be exactly the seed's first ones. **The checker skipped it for a job with no stop, which could so have dropped a saved report as `unused`. It now holds for every job.** A conflict in an unused shard need not be flagged. |
| `test_so_far.py` seals n0 and n2 | The old one was wrong: it sealed only one replica of the three. The expectation is the same. |
| `test_stalled_clients...` has an id for each case | Set-up only. |
| An n of 1e12 is left out of a comparison; `tokens` is marked `judge`; `recompute_with`; rows found by name | Documented changes. The assertions are as exact. |
| The log's tests of compression and of a torn tail | The rule about slow disks is gone, and the new test demands a smaller file. The torn tail has the same cases. |
| `test_an_unanswered_submit...` no longer sleeps; the dashboard shows failures with no second click; a second native module runs under AddressSanitizer | Stricter. |

Running the checker for this reading found a fault: `verify` and the checker took a result's `rollouts_run` for a pooled figure, and so failed every
job with a task. Both now leave it out, as they do the scheduler's other fields.

## The tests that changed after `1787820`, up to `8c9cfbe`

Another model read them, and wrote none. It also read again the changes to `test_so_far.py`, `test_stalled_clients...`, the dashboard's paging
test, the seeded rule for explanations and the checker's `unused`, and agrees with the verdicts above.

| Change | Verdict |
|---|---|
| The seeded oracle accepts a saved report as `unused` | **Weaker, and restored.** The checker ties `unused` to the stop, but the oracle did not: a saved report could be both `missing` and `unused`, even with no goal. `skipped` and `unused` must now be exactly the shards past the stop. 60 seeds pass with `--goals`, and 20 without. With counted shards planted in `unused`, 1 of 12 fails; the old oracle was not run on that plant. |
| `test_obvious.py` starts the rank test at √k/3 reports, from 7 to 14 | The old expectation was outdated. It follows the rule in `docs/internals/estimator.md`, with the same tolerances. |
| `test_rules.py` plants its breach in `trust.proof` | As strict: the same breach in the function that replaced `trust.absurd`, and the rule must still fail. |

## A restore after every node has lost reports

`test_a_restore_mends_reports_that_every_node_has_lost` now restarts once, and waits for the old log segments to go, before it deletes the
archives. A second reader found it **as strict**. Only the set-up changed, and the test still requires all 299 jobs to lack their reports before the
restore, so it cannot pass without the loss.
