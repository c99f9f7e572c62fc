# The keeper killed a shared daemon

**Found by** an independent test of the worker's changes, run by a model (`worker-keeper-kills-shared-daemon`).

**How it showed.** One process of six crashed, and the tmux server that all used died with it: 0.58 for a true 1.0.

**Cause.** The keeper of [6501](6501-a-server-outlived-its-checkpoint.md) killed every descendant, though a daemon belongs to whoever uses it.

**Fix.** It spares an orphan that leads a session, unless that was a command of the process or was left by a load. A switch and the worker's end still kill all that the keeper has. A daemon that has once been spared has no keeper any more, so no later switch ends it. One that forks again after `setsid` is not spared.

**Test.** `test_a_rollouts_daemon_may_serve_others_…` in `tests/worker/parts/test_stopping.py`.
