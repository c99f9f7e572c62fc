# A SIGTERM that a task's event loop handles

**Problem.** A signal to every process also ends rollouts' subprocesses, so their scores must not count. The task's process saw the signal through its
handler or its wakeup socket. asyncio's `add_signal_handler` takes both, and the scores then counted.

| Option | Against it |
|---|---|
| Block the signal, and look at the pending set | Subprocesses inherit the mask, and the team's handler never runs |
| Put our handler back before each rollout | A rollout that sets its own is missed |
| A witness child of the task's process, which dies of the signal | A task that ends all of its children would lose every draw |
| A witness beside the worker | A round trip for each score, and it misses a signal to only the task's process group |
| **In the task's process, `signal.signal` puts a team's handler behind ours** | It replaces a function of the standard library |

Only the last was built. The process is the worker's own, so no other program is changed, and a forked helper gets the plain function back.
A handler that native code installs with `sigaction` still hides the signal, as it did before. Only a witness would see that one.
