# A keeper kills a daemon that other processes use

**Found by** an independent test of the fixes to the keeper (journal 6500 onwards), run by a model (`worker-keeper-kills-shared-daemon`). It is open.

**How it showed.** Rollouts ran in tmux, on six processes. The one that had happened to start tmux's server was killed, and 5 of 12 rollouts got `score_on_error`: a true 1.0 was final at 0.58 [0.19, 0.86]. It showed in 2 of 2 runs, and not with a server that was there already, or on 0.16.

**Promise.** N5: only a rollout's own error gets `score_on_error`. That daemons are killed is documented, but not that others' rollouts are blamed.

**Cause, by reading.** The keeper kills each orphan, whoever uses it, and nothing puts the other processes' running draws in doubt.

**Test.** `test_one_processs_crash_earns_anothers_rollout_no_declared_score` in `tests/known_issues/test_reworked_workers.py`.

[6515](6515-the-keeper-killed-a-shared-daemon.md) mends it for a daemon that leads its session. This test has one that does not.
