# A resumed job's hung draws passed for slow outcomes

**Found** by an independent test of the fix in entry 3608, run by a model (`third-draws-resume-after-hangs-biases`). It was a regression of that fix.

**How it showed.** With 12% of the draws hung whatever their outcomes, a job that was cancelled and resumed was off by 4.6 standard errors.

**Cause.** Every draw that ran at the close got its age, and a hung one is older than all that finished.

**Fix.** A draw that is over twice as old as its group's longest finished one gets no age, as before that entry. So a job that is cancelled before any slow outcome has ended still leans to quick ones. Its saved scores cannot tell those draws from hung ones.

**Test.** `tests/scheduler/test_resumed_ages.py`.
