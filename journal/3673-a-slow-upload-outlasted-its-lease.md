# A slow upload outlasted its lease

Found by an independent test of the fix of entry 3667, run by a model: `third-calls-slow-upload-outlasts-lease`.

**How it showed.** Behind nginx, a submit of 0.9 MB on a line of 50 kB/s expired on its way, was sent again, and timed out.

**Cause.** That fix, which was never released, allowed for the upload at the usual speed.

**Fix.** A lease allows for the slowest line, as a try's time-out does.

**Cost.** If a copy of a large call hangs and another is refused, the refusal waits 1 s more for each 32 KiB.

**What is left.** The script still failed in 1 run of 3, and as often on 0.13. It seems that a ping waits behind the upload on that line, so the channel gives up the link and starts the upload again.

**Test.** `tests/faults/test_held_back_tries.py`.
