# Draws that were lost with their worker and their host had no age

**Found** by repeating the run of entry 3195 (see entry 4013).

**How it showed.** One worker was killed, and all nodes just after it, twelve times. The 75 jobs leaned to quick outcomes by 0.27 ± 0.05 standard errors, and single ones by up to 1.6. The intervals held.

**Cause.** The new host listed the running draws of a worker that had died alone as `unaccounted`, with no age. They are mostly slow outcomes, and their stand-ins counted in full.

**Fix.** They keep the age to which the last host watched them, and are marked as cut short. They stay unknown to the interval. In virtual time the lean fell from 0.038 to under 0.015, where a standard error is 0.025.

**Test.** `tests/scheduler/test_ages.py`.
