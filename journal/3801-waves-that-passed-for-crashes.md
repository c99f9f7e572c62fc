# Waves passed for crashes, and killers for waves

**Found** by a run of `clippool simulate agents` ([3540](3540-what-the-first-fixes-of-0-13-cost.md)), and by the scripts `again-draws-waves-in-a-row-are-crashes` and `again-draws-slow-killers-pass-for-wave`, from an independent test of lost draws. A model ran each.

**How it showed.** Zones that went a few seconds apart were listed as crashes. Yet first draws that killed their workers after 11 to 14 s were excused.

**Cause.** The rule counted deaths in windows of 3 s. Each wave counted against the next, and any three deaths in a quiet time were a wave.

**Fix.** A death is dated as closely as its worker's messages allow, and the rule looks for coincidence at that scale. Only the deaths that are in no wave count against one.
A declared zone and idle workers add evidence. Deaths that are spread over 3 s need draws that are known to end well. A host with no declared zone is one death.
[3800](3800-a-crash-says-how-long-a-draw-ran.md) takes the bias out of whatever is still not excused.

**What failed.** A Poisson test of each burst against the rate of lone deaths excused over a quarter of the killers in 7 of 30 seeds, since workers that start together die in clumps.
Counting every burst with a close neighbour as lone deaths spread from wave to wave, and left most of them unexcused.

**What cannot be told apart.**

| One history | The other | Taken for |
|---|---|---|
| Eight workers start a draw each. Three draws kill their workers between the same two heartbeats, and no later draw does | Those three machines are preempted then | A wave. Nothing that outlives a worker differs: a container that runs out of memory loses all its processes at once |
| The same, over three heartbeats | A wave that takes 3 s, in a job's first draws | Crashes |
| Each draw has a small chance a second of killing its worker | Single machines go at that rate | Crashes |

Reruns' fates would tell some of these apart, but only a draw's length after the verdict is needed, and a rerun of a killer need not kill.

**Test.** `tests/scheduler/test_waves_or_killers.py`. The first test of `tests/scheduler/test_labs.py` no longer patches the rule. The first row is in `tests/known_issues/test_lost_draws.py`.
