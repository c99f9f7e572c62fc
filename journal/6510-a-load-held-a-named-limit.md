# A load held a named limit

**Found by** an independent test of sweeps, run by a model (`sweep-load-stops-rate-limit`).

**How it showed.** While one worker loaded for 40 s, another team's job under the same rate started nothing.

**Cause.** A grant that waits keeps its permit's place, so that few start together. Those that waited for a load kept all the places. They held a limit's slots in the same way.

**Fix.** A cold worker's grants under a named limit are marked `ONLY_LOADS`. The worker loads, and then denies them. They can never start, so they hold nothing, and the rollouts are granted again under the limit. Merely not counting them would have let all start at once when the load ended.

**Cost.** One more round trip after each load, for jobs that name a limit.

**Test.** `test_a_load_holds_no_named_limit_…` in `tests/scheduler/test_loads.py`.
