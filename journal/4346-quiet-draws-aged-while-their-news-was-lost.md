# Quiet draws aged while their news was lost

**Found** by a model that read the scheduler, and shown in virtual time. No real cluster was cut in this way.

**How it showed.** A busy host got no news from its workers' homes for 4 s, while both still reached the matcher. A wave then took the workers. About 130 draws that had ended were listed up to 2.3 s too old, and three jobs leaned to slow outcomes by 1.2 to 1.5 standard errors.

**Cause.** The matcher tells a host how far each worker's clock has got, and the host takes its quiet draws to have run that long. A worker that repeats lost news moves its clock on too.

**Fix.** A home tells the matcher which hosts have not answered a worker's news, and since when. For those hosts, that worker's clock stands still. No draw was then too old, and the jobs were off by 0.0 to 0.5, as with no cut.

**Rejected.** Leaving the worker out for such a host. Its draws would be given up after a lease, although most cuts heal with no loss. Stopping its clock for all hosts would take the ages of other jobs' draws.

**Cost.** A sign of life has one more field, which older nodes skip. A host that is over a second behind gets the clocks as before, since it will read the news.

**Test.** `tests/scheduler/test_ages.py`.
