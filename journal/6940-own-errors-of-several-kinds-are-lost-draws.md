# Own errors of several kinds are lost draws

**Found by** an independent test of the fixes to trials before declared scores (journal 6400 onwards), run by a model (`worker-several-own-errors-lost`). It is open.

**How it showed.** With no fault, all 40 rollouts of a job raised one of three errors, on 64 slots. In two runs, 29 and 14 were listed as lost, and 100 and 73 rollouts ran. The first had an interval of 0 to 0.86, for 0 to 0.09. In a third, the job was open after 70 s and 94 rollouts. With one kind of error, none was lost. 0.16 ran 40, and lost none.

**Promise.** N5 and N6: an own error gets `score_on_error`, and "so do all if a new process fails alike".

**Cause, by reading.** When one kind's streak retires the process, the other kinds' streaks are not `is_spoilt`. `Streaks._await_probe` tests them only in the old process, so they get no trial and are lost.

**Fix.** A process whose rollouts fail in several ways gets trials for each. `tests/scheduler/test_spoilt_processes.py` has the test.
