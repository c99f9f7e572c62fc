# A crashing job ended other jobs' rollouts

Read by an independent test of the workers, run by a model. It has no script.

**How it showed.** One real worker ran a job that crashes its process, and two sound jobs with rollouts of 65 and 70 s. Neither had a score after 700 s.

**Cause.** A failing job gets a trial at least once a minute, in whichever process has a free slot.

**Fix.** A job that was in two crashes, with no score in between, is handed back while the process has other jobs' rollouts. The wait grows fourfold with each crash, and is random, so that a sound job does not come back together with the culprit. The two jobs were then final after 384 and 471 s.

A crash does not say whose fault it was, so no job is kept out for good. A process of its own for each trial would load the model twice.

**Cost.** A sound job that was in those crashes waits too, if another has the process. The culprit still ends others' rollouts, about five times in its first hour.

**Test.** `tests/worker/test_crashing_jobs.py`.
