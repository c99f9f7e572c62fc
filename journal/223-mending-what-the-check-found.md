# Mending what the check found

The letters are those of journal 222.

| | Cause | Change |
|---|---|---|
| B | The usual claim was the median of those made, and only liars made any | Where most reports are one rollout with no claim, 1/t² stands in, or the range if scores tie |
| C | An absurd n was capped at a power of two, up to 2.5 times an honest size, and its value counted | It is absurd like any other claim, from 8 reports on |
| D | Sole sources were compared only in groups of three or more | They are compared in groups of any size. A third of the job still moves the estimate, but the interval holds the rest |
| A | One shard cannot tell its group's level from its task's | None. The manual lists it. Charging the scatter between groups would ruin a job of five suites with one report each |
| F | Anonymous far values are held as possible lies | None: it costs only width |

On the same 900 cells, those that cover under 90% where the reference does not went from 35 to 16. Of the 22 that are under 88% and
over 4 points below it, 15 are A, 5 are E, one is G, and one is a plausible value under `weighting="shards"`, which ignores n.
A second search of 85,920 neighbours of 537 jobs broke no bound. Pooling 2,000 reports makes 7 fewer calls (780 clean, 926 with
liars), since absurd values are now looked for on the strict side first. Single rollouts take 11 more, and 114 more with liars,
which are now cut. D's cost: rare passes in groups of 2, dealt in ranges, are now 13 times too wide.

**What failed.** Measuring n against a declared cap made every report absurd in a job that declared 1 and sent 1e9; the bound's
tests found it. I also meant B to apply wherever few reports make a claim, but deterministic tasks with a little float jitter
would then be named.

**Files.** A whole run appended to itself, or equal files whose ids restart, cannot be told from further rollouts by their shape.
But rollouts are exchangeable, so a last pass that differs by over 3 deviations is refused. Passes that agree give about the same
mean either way. With 9 tasks or fewer the test cannot fire.

**Not mended: `report_scores` counts `unscored` by a dict's first key.** The reporter does not know the spec. If that key is not
the job's first metric and lacks scores, they count twice, which lowers coverage and widens the interval. Counting from the fullest
metric would hide a short first metric from a 0.4.0 node. A real fix needs the frame to carry the number of rollouts run.

## Against 0.4.0

The command in `docs/internals/calibration.md`, under both releases: 348 cells. None that covered 93% fell below it. 18 miss the aim of
1.1 times the width and error:

| Cells | Change |
|---|---|
| 9 with groups that one or a few workers ran | 3 to 14 times as wide |
| 3 more with groups, 200 shards (weak queue, long queue, stuck tasks) | 1.3, 1.2 and 2.3 times as wide |
| Sorted suites on 8 workers, no groups, both sizes | 1.2 times as wide, with a quarter of the error or less |
| Work stealing, 200 shards, 2 cells | Error 0.21 to 0.30, and 0.44 to 0.53 standard errors |
| One worker fails 90% of 200 shards, 2 cells | Error 1.15 to 7.2, and 1.0 to 3.8. Coverage and width are unchanged |

The widths with groups at 200 shards are the same before and after the changes above. `clip_bound` is under one standard error on
33 of 63 families, where 0.4.0's was on 55.

Of 240 attacked cells drawn at random, 60 jobs each, 235 cover 90% (0.4.0: 228). Three fell from 93% or more: to 92%, 90% and 78%.
The last has a tenth of the workers at +50 deviations on half their shards, in groups of 10. Two more cells of that lie cover 83%
and 28% (0.4.0: 7% and 2%), and two of anonymous reports at +4 deviations cover 0% under both. The manual lists both kinds.

With 1% of 600 workers claiming 1e9, near or far, and 1, 5 or 100 groups, the interval is 1.005 to 1.19 times a clean job's
(18 cells of 40 jobs).

On public results, version 3 down-weights a costly task or two in 2 of SWE-bench's 50 runs sent as reports, which version 2 did not.
