# A restore mixes code with running draws

**Found by** an independent test of [6700](6700-draws-go-back-as-draws.md), run by a model. The script is `restore-beside-running-other-code`. It is not fixed.

**How it showed.** Two disks were lost, and workers with v2 had begun the job's rollouts when the restore gave it v1's scores. It ended final with half of each, and named both, though nobody had allowed that. If the workers started after the restore, the job waited for v1.

**The cause.** `Held.versions` has only the versions of scored rows. The leader reads the job again and ties it to v1, but still takes the scores of v2's open draws.

**A possible fix.** Count the versions of open draws too. Doing that in `versions_in` alone did not make the test pass.

**The test** is `test_a_job_that_is_running_other_code_is_left_alone` in `tests/known_issues/test_restores.py`.

0.16 mixes them too, and names only v2.
