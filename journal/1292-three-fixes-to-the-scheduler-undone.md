# Three fixes to the scheduler caused four bugs, and were undone

**Found by** an independent test of workers, run by a model, before the release. Its scripts were lost, so a model wrote them again from their names. Each runs real nodes and workers.

| Script, after `workers4-` | Trigger | 0.7.0 | With the fixes | Cause |
|---|---|---|---|---|
| `hedge-waits-for-slow-worker` | One worker of six turns slow, in a job of unequal shards | Final in 7 s | Final in 39 s | [1286](1286-hedge-replaced-slow-outcomes.md): long shards counted as many laggards, and one ordinary shard made a worker sound for good |
| `many-hangs-wait-past-deadline` | Every slot hangs once, at the same time | Final | Incomplete | [1290](1290-slow-outcomes-stopped-as-hung.md): hangs that came together were spared for a quarter of the deadline |
| `given-up-attempts-starve-other-task` | Two shards hang on two workers that serve two tasks | The other task's job is final in 4 s | It gets no shard run | [1280](1280-a-second-try-beside-a-silent-one.md): a scheduler sees only its own task's need for slots |
| `second-try-biases-one-worker` | On one worker, a failure is slow and its rerun passes | 0.5, which is right | 1.0 | 1280: the second try finished first, and counted |

**Fix.** All three are undone. The rules for backups and hangs are those of 0.7.0. 1280 traded an explicit `incomplete` for a wrong answer.
1286 and 1290 helped only rollouts that ignore their seeds, and made jobs that follow theirs late or incomplete.

**Why no rule mends both sides.** In each pair, every message is the same until the scheduler must choose.

| What is seen | One history | The other |
|---|---|---|
| A backup has finished, and the first attempt is silent on a worker that was sound | The worker has turned slow, and must not hold the job | The outcome is slow, and must not be replaced |
| Many attempts pass the limit together | A service hung them, and only a restart now meets the deadline | They are slow failures, and a restart draws them again |
| A second try has finished beside a silent first, on the only worker | The first hangs, and a wait for it lasts until the deadline | The first is a slow outcome, and the second must not count |

**Tried.** A patch was drafted, and dropped unmeasured. It kept a given-up attempt only beside a free slot, made a second try on the only worker wait for the first, and spared many hangs only under `none` or after rivals had differed.
By its code, a burst of hangs under `none` would still be spared, and with two workers a second try would still win by being quick. Each part was one more special case.

**Check.** 1,500 random jobs ran in virtual time on 0.7.0 and on this code. They had 1 to 12 workers, slow and hung workers, bursts of hangs, and rollouts that follow or ignore their seeds.
In all 760 under `none`, `hedge` and `parity`, the deals, the counted attempts and the time of the close were the same. [The rest](1282-replicate-and-slow-outcomes.md) were under `replicate:2`.

**Cost.** The bugs of 1280, 1286 and 1290 are open, as in 0.7.0. The tests of those fixes went with them, and `tests/known_issues/test_workers.py` has a case of each.

**Test:** the last two of `tests/scheduler/test_hangs.py`, and in `tests/scheduler/test_races.py` those of hung first attempts, a worker that turns slow, and the only worker.
