# A ragged wave passed for crashes, and sudden killers for a wave

**Found** by a model, in a review of [3801](3801-waves-that-passed-for-crashes.md) against what 0.12 promised.

**How it showed.** Three workers or more that went within 3 s in a job's first draws, or on one host, were listed as `crashed`. So were most of 100 that went over 2.5 s, in any fleet. Yet draws that killed within one heartbeat were excused, however often they did so.

**Cause.** The verdict came 5 s after the deaths, when the two send the same messages. The evidence comes later: killers go on killing.

**Fix.** All such draws are `preempted` again. One on each machine is marked `suspect`, in format 13, and `pooling/killers.py` decides from the whole job whether it is unknown. A host's death leaves one draw unknown, where it left one for each worker.

**What failed.** At first a ragged wave was believed unless a later draw killed. In one seed of four, 11 of 60 draws killed and none of their stand-ins did, and the interval missed. Its draws are now unknown until so many stand-ins have run that three should have killed.
So a ragged wave of *k* workers with one slot each still widens the interval of a job of over *k*²/3 draws, by *k* unknown draws.

**What cannot be told apart.** Three draws kill their workers between the same two heartbeats, and no later draw does. Or those three machines are preempted then. The workers send the same messages, and their stand-ins too. Allowing for the first would widen the interval after every small wave.

**Test.** `tests/scheduler/test_waves_or_killers.py`, and `tests/known_issues/test_lost_draws.py` for what remains. Its killers' stand-ins now kill as often as first draws do, since killers that never recur are a wave by the promise.
They and `tests/scheduler/test_ages.py` now count the result's unknown draws, and not the cause `crashed`.
