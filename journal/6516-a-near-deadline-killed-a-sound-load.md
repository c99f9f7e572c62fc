# A near deadline killed a sound load

**Found by** an independent test of the worker's changes, run by a model (`worker-slow-load-killed`).

**How it showed.** A first load of 80 s was killed after a minute, and its job missed a deadline of 125 s.

**Cause.** A load was late after a quarter of its job's deadline. That was harmless until [6508](6508-a-hung-load-was-never-tried-again.md) made the worker end a late load.

**Fix.** The deadline counts only while another job waits.

**Test.** `test_a_first_load_is_not_given_up_…` in `tests/scheduler/test_loads.py`.
