# Draws that killed their workers passed for waves

**Found** by an independent test of the listed faults, run by a model (`listed-K10-killers-pass-for-wave`).

**How it showed.** Three draws in ten killed their worker. A true 0.7 was given as 0.87 to 1.

**Cause.** Any three deaths in 3 s were a wave, and the usual rate was learnt only from deaths that were not.

**Fix.** Unless it is a brief burst in a fleet that has worked calmly for 10 s, a wave needs ten times the deaths of the 3 s on either side. The usual rate counts every lone death, and also looks at just the last 30 s. In virtual time, over 90% of the killers were allowed for in 30 of 30 seeds on 60 workers, and in 26 of 30 on 16. In the other four, a cluster of deaths still passed for a wave. Killers that strike together and then stop send the same messages as a preemption of those workers does.

**Tried.** A contrast of three let whole clusters through on 60 workers. Asking for ten of every wave condemned two true waves in a row. Those then raised the usual rate, and a long job never finished.

**Test.** `tests/scheduler/test_ages.py`.
