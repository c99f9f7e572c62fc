# A majority of instant workers set the estimate

**The fix below [was undone](970-sound-workers-voided-as-hollow.md), and the bug is open.**

**Found by** a model's reading of the manual's caveats: `known-K19-instant-workers`. [The first fix](665-instant-workers-vouched-for-each-other.md) only named them.

**How it showed.** Two workers of three gave 0 at once, and the estimate was near 0 for a true 0.5.

**Cause.** They vouched for each other, and set the standard of the reputation test.

**Fix** (`scheduler/hollow.py`). Timings cannot say who is broken, but scores can. A majority that is instant and gives one score throughout keeps to
its shares while slow workers are running, for up to a minute without a score. Shards are dealt at random. So if all the other scores fall to the
slow workers, at odds under 1 in 10,000, the job voids the instant workers' reports and deals them no more. They get no verdict, since they are the majority.

**Cost.** A task that really gives one score at once waits up to a minute for a hung worker, and up to 10 s for a slow one.

**Still open.** These workers are only named if their scores vary, if the slow ones give no score for a minute, or if the job is too small for those odds.
Two histories for the first: a task takes 20 ms and passes a tenth of the time, and one machine is slow and scores too high. Or it takes 0.5 s and
passes half of the time, and two machines fail early. Timings and scores are the same.

**Test:** `tests/scheduler/test_races.py`.
