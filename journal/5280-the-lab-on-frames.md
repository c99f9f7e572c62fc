# The lab on frames, and what it found

**The problem.** `simulate` had three fleets on the old worker: the lab's, and one each for `agents` and `stragglers`. The main job had a fourth. The lab's load needed 16 processes.

Every figure here is from five cores of a busy virtual machine, which the nodes and the load shared. Each is one run.

## One simulated worker

`simulate/worker.py` is the real `WorkerMachine` and `FleetLink`, and `simulate/slots.py` stands in for the task's process. It works out ends and starts only when the worker has to speak, so a rollout has no timer.
The main job's light fleet had used only `Uplink`. That is cheaper, but it has no draining and no shard functions, and the first bug below is in the draining.

The whole lab's load took 2.3 cores, and three nodes of one reducer 1.5. They held 21,300 scores a second and 405,000 running rollouts for 60 s, through the lost zone. That run had no drain, and its load was short of cores.

`agents` and `stragglers` are now a `Batch` in the lab's shape, and gain its audit and gates. Their ideal schedule is the lab's, in the order of submission. A lost worker is replaced after a pause, as in the lab, where it was replaced at once.

## What it found

| Bug | Cause | Before | After |
|---|---|---|---|
| Wide and biased results under preemption | Only a worker's last frame said that it was leaving. One that was killed while it drained seemed to crash alone, and such deaths also hid the waves | Widths 1.64 and 2.07, bias +0.14 and -0.26 | 1.07 and 1.14, +0.01 and -0.08 (seed 4) |
| List functions leaned to quick outcomes | Each rollout had the call's length, so the estimator compared it with its own shard, which was lost with it. Such a shard is now timed whole, if its job has lost a draw | Bias -0.68 ± 0.06, widths 1.54 and 1.64 | +0.03 ± 0.05, 1.23 and 1.38. 0.15 had -0.02, 1.24 and 1.38 |
| Jobs gave up their last draws late | The 99th percentile was the end of a bin, and ages moved only with frames. `cell/overdue.py` keeps the longest lengths | Latency p99 14 to 18 s | See the next row |
| The same, after a conviction | A job that is read again has a sample of 128 lengths. Its leader now keeps those that it had | The service's wait in jobs that gave up draws: p99 12 s (seed 9) | 0.33 s (seed 10, a smaller lab) |
| `closed_by` said `all_shards` with shards missing | Rollouts that are given up are complete | Four tests of the checker failed | `map_ended` |
| The demo's liar moved nothing | Its shards' other rollouts ran elsewhere | | The demo uses a generator |
| The checker's false `progress_holds_saved` | A redo took effect with no answer, and its job never closed | | It infers the redo from the progress's generation and the requests |

Taking the start of the bin would have made every such latency 0. That gives draws up before they are overdue, so it was not done.

## What jobs wait for

Seconds at p99, and at worst. The last row was counted with a line of logging in `Judge.hold`.

| | Scale 0.1, seed 10 | Scale 0.35, seed 9, with a starved load |
|---|---|---|
| A first draw that runs on | 0, 0 | 0, 0 |
| A silent worker's lease | 1.8, 2.9 | 0.2, 1.5 |
| A cross-check | 0, 0 | 0, 0 |
| The service | 2.1, 3.1 | 20, 37 |
| The same, in whole jobs that were never held | 0.32, 3.1 | 1.8, 3.6 |

**Left to do.**

- Four suspects among 1,710 workers raise the fleet's alarm, which held 125 ended jobs for up to 36 s. All false scores together made 0.003 standard errors. A floor of 1% of the fleet would end that, but would weaken the alarm in large fleets, and was not measured.
- At scale 0.35 the leader's reducer rose from 0.6 to 0.97 of a core while the rate was steady, and still took 0.44 at 770 draws a second. It was not profiled.
- After a takeover, the time at which draws are overdue still comes from the sample.
- `stragglers --shard-s 8` had a stretch of 1.19 with seed 11, and 0.99 with seed 12 and a starved load. The cause is not known.
- A `seeded` job's lists are not timed whole, which matters only if its draws turn out to differ.

## Do jobs with stand-ins lean?

[5140](5140-a-record-of-real-workers-in-cells.md) found 0.19 ± 0.05 toward quick outcomes, and the old scheduler -0.14 ± 0.11. Here both ran `agents` with 100 jobs of 50 x 4 rollouts of 1.5 s, on 12 workers of 24 slots.

| Bias toward quick outcomes, each ±0.04 or less | 0.15 | Now |
|---|---|---|
| `--preempted 0.15`, with slow passes and with slow failures | 0.08, 0.11 | 0.08, 0.07 |
| `--crashed 0.1` | 0.09, 0.03 | 0.09, 0.08 |

So the lean is real, at 0.08 ± 0.02, and the schedulers do not differ. The lab has 0.05 ± 0.01. 5140's fleet also had the first bug above.

## Old tests

All are now in `tests/simulate`.

| Old test | Now |
|---|---|
| `test_a_worlds_lengths_depend_on_its_scores` | The same name, in `test_lab_ideal.py` |
| `test_the_ideal_schedule_fills_only_the_sound_slots` | `test_a_batch_arrives_at_once_and_its_ideal_fills_only_the_sound_slots` |
| `test_a_small_fleet_finishes_through_preemption_and_says_what_it_lost` | The same name, in `test_lab_presets.py`. It also needs every gate but `load` |
| `test_a_faulty_run_gives_the_fault_free_answer` | The same, likewise |
| `test_a_worker_whose_death_is_due_between_shards_still_loses_one` | `test_a_worker_that_dies_for_good_loses_a_draw`. The load no longer puts a death off until the next rollout, since a worker holds its next grant |
| `test_a_fleet_that_cannot_run_is_refused`, `test_a_scenario_that_cannot_run_is_refused` | `test_a_lab_that_cannot_run_is_refused` |

`tests/faults/test_remote.py` no longer reads `release_lacks`. The checker has no scenario that it skips for an older release, and no rule that it relaxes for one but the estimator's.
