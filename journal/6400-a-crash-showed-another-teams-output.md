# The trace of a crash showed another team's output

**Found by** independent tests of the runner and of the operator's tools, run by a model: `runner-crash-trace-shows-other-team` and `admin-crash-trace-shows-other-teams-output`.

**How it showed.** A worker served two teams, and its process was killed. One team's `logs` had a key that the other team's rollout had printed.

**Cause.** The worker cut each draw's trace out of the process's whole output. It took the first "Fatal Python error" for the start of the crash's stack, and kept the next KiB whole.
Labels were no safer: the children of a shared pool print under the label of the rollout that forked them, and any text can hold a label.

**Fix.** Nothing is parsed out of the shared output any more. The process writes what a draw prints to its journal, under that draw's id, and a fork writes nothing there.
`faulthandler` has a file of its own, which forks do not use. Its stack goes to the worker's log, and into a trace only if one job alone can have crashed.
A task's process is also started without `CLIPPOOL_TOKEN`, so a command that prints its environment does not put the worker's token in a transcript.
That keeps out accidents only. A command that runs as the worker's user can still read the worker's `/proc/PID/environ`.

**Cost.** One more write to a pipe for each `print`, which then takes 7 to 10 µs of its thread's CPU in all, on a busy machine.

**Test:** `tests/worker/parts/test_secrets.py`.
