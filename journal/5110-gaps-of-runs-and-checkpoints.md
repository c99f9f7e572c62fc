# One run hid another's gaps, and checkpoints were pooled as one

**Found** by an independent test, run by a model, in NeMo Gym's folders and in verl's validation dumps. We then read every reader for both mistakes.

## Gaps

Each reader lists what a run planned and lacks. Five of them subtracted the rows of all runs, and not the run's own.

| Reader | What went wrong | Now |
|---|---|---|
| NeMo Gym | One set of ended rollouts served all files | Files with one stem are a run. Renamed inputs are matched by agent |
| Harbor | Trials of a job with no summary filled another's count. Two jobs' unstarted tasks shared names | Both are counted by job |
| tau2-bench | The first run in a folder took the loose simulations | They go to the run that holds none |
| SWE-bench | Another run's prediction filled an instance with none | Only reports with no instance in common fill each other |
| lm-eval | With `--repeats rollouts`, another run's file stood in for a task that a killed run never wrote | It is refused, and a partial file gets a note |

Inspect's reader already plans by log, and promptfoo's files have no plan.

## Checkpoints

Three signs now refuse them, and `--one-model` overrides the first two.

1. A column such as `global_step`. A bare `step` or `iteration` may count an agent's turns, so it must come in blocks, or with every value for every task.
   Adding `step` to the headings of suites would not do: that rule takes any two rollouts with unlike values for two arms, and misses steps with other prompts each.
2. Paths such as `checkpoint-500`, in every reader. A server often gives all checkpoints one name.
3. Passes, files or runs whose scores differ. Only the last pass was tested, against the mean of the others, so a middling last one passed.

For the third, these are the shares of 5,000 simulated files of one model that each test refuses.

| Tasks, passes, pass rate | The old test on each pass | Cochran's Q, which we kept |
|---|---|---|
| 100, 16, 0.05 | 39% | 0.02% |
| 20, 3, 0.5 | 0.36% | 0.02% |
| 10, 50, 0.02 | 0.08% | 0.22% |
| 500, 4, 0.5 | 0.74% | 0.04% |

The old statistic needs symmetric differences, and one pass against the mean of many is skewed. It still runs on the last pass.

**What failed.** Refusing an `epoch` column whose values score apart. A team may number rollouts in the order of their ends, and two tests' files did the like. It gets a note.

**Left.** Checkpoints that nothing names, and that score alike or share no tasks, are still pooled.

**Tests.** `tests/formats/test_gaps_of_runs.py` and `test_checkpoints.py`. One case of `test_a_file_is_no_copy_just_because_another_has_such_rows` had runs that scored 0, 1 and 0.5.
It now has 0.4, 0.6 and 0.5, and each row of the second file is still in the first.
