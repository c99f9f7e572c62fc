# A team's worker that 0.5.1 had convicted got no probation

**Found by** an independent test of the operator's tools, run by a model: `ops7-old-conviction-never-lifts`.

**How it showed.** After the upgrade and its repair, the worker was still convicted after 15 jobs.

**Cause.** Such a verdict has no team, so its probation was that of a shared worker of that name.

**Fix** (`scheduler/standing.py`). Any team's worker of that name serves it, as in 0.5.1. Those verdicts are told by their order. A shared worker's stays its own, or a namesake could free it.

**Still open.** A team's worker that is convicted while a node still runs 0.5.1 gets a verdict just like a shared worker's, and needs `clear`.

**Test:** `tests/scheduler/test_probation.py` and `tests/reducer/test_verdicts_in_an_upgrade.py`. The first has the open case too, as a namesake that must stay out.
