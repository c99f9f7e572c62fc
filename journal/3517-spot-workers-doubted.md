# The record doubted every spot machine

**Found** by an independent test of the listed bugs, run by a model: `listed-record-doubts-spot-workers`. Three sound workers of twelve that were often preempted were doubted within about 20 jobs.

**Cause.** A preemption takes a worker's slow draws, and its shards keep their fresh stand-ins. The record ranked those scores as they were.

**Fix.** Before the tally, each such stand-in is swapped for a random draw of its group that outlasted the lost one (`record/censored.py`). Leaving those reports out would not do, since the rest are the quick ones. A stand-in with no length, or whose lost draw nothing outlasted, stays.

**Cost.** In a job with preemptions, the tally reads every rollout's length. We did not time that.

**Test.** `tests/record/test_preempted.py`.
