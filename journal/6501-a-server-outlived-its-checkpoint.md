# A model's server outlived its checkpoint

**Found by** an independent test of sweeps, run by a model (`sweep-old-model-server-outlives-switch`).

**How it showed.** `load` started a server in a session of its own. After a switch it kept its port and answered for the next checkpoint, so a job whose truth was 0.9 was final with the first checkpoint's score.

**Cause.** The worker killed a process's session, and the detached commands that it had been told of. It was told only of those of running rollouts. It could never have been told of a daemon that a shell started.

**Fix.** Each task's process runs under a keeper (`worker/killing.py`), which is a subreaper. When the process ends, however it does, the keeper kills every descendant and waits for it, and only then exits with the same status. The `Detached` record is gone.

Other designs, by reading:

- The worker as the subreaper cannot tell whose an orphan is, and kills nothing if it is itself killed.
- The task's process as the subreaper would gather zombies, since it cannot tell orphans from children that the team's code will wait for.
- A mark in the environment is lost by `env -i`, and by programs that set their title.

**Cost.** One more small process for each task's process. macOS has no subreapers, so there a daemon, or a detached command of a process that crashes, is missed.

**Test.** `tests/worker/parts/test_stopping.py::test_a_daemon_ends_before_its_process_is_known_to_have`.
