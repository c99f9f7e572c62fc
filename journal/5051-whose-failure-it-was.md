# Whose failure it was

**The problem.** Rollouts share a process, and 0.15 gave the declared score for any error or time-out. Graders that hung in threads gave the next job 0 for a truth of 1, and one blocked loop gave another job 0.69.

**The rule.** A draw is FAILED only by what is known to be its own doing, and otherwise LOST. The opposite mistake is real too: to run a failed draw again favours passes. So each way needs evidence, and not just a neighbour's presence.

| Way | What tells | Passed over |
|---|---|---|
| A blocked loop | Each callback is timed, and its context names its rollout. A rollout is excused the time for which it was ready and waited. The holder is interrupted by a signal | Excusing all of a block: a rollout that slept through it would pass a limit that it had missed |
| A regular expression that keeps the interpreter's lock | The parent sees a stale pulse, and sends a signal whose handler gives the lock up. Without that, the neighbours were lost with the process | |
| Such code in a thread | The thread that has done nearly all the computing since. The process is killed after `cleanup_s` | The one thread that is runnable: on a busy machine, those that wait for the lock are too, and a test failed |
| Hung threads | asyncio's pool has no limit. Waiting for a shared pool is excused, up to four times the limit, and is then LOST. A stopped rollout's call that outlasts `cleanup_s` retires the process | Losing every time-out in a process that has leaked: the hung graders would never get their score |
| A crash | Shared memory names the callback that was running, or the caller of `os._exit`. SIGKILL and SIGTERM are never the rollout's own | |
| `sys.exit`, `KeyboardInterrupt`, a cancellation | All are caught. Tasks note who cancelled them | Refusing another's `cancel`: anyio cancels that way |
| A signal that reaches a subprocess first | Such an end, and any failure with a declared score, is kept back for 0.5 s. A signal voids what is untold and ended within 0.5 s before it | |
| Output | It goes through the parent, which drops it past 8 MiB. `sys.stdout` cannot be closed | |
| Files, threads, memory, a full disk | The error's kind. A `MemoryError` is the rollout's own if the process is still small | |
| A spoilt process | The first draws to begin after a failure all fail alike (`streaks.py`) | Losing each second failure in a row: at an error rate of 20%, each worker would lose about a quarter of a draw for each new error, always toward passes. Three probes whatever the slots: at 50%, one worker in eight would lose a whole wave. Both were reckoned, not run |

Fifteen of these fixes were each taken out in turn, and each time a test failed or hung. One test passed at first without its fix, since its signal came before the next frame. It now waits for two frames.

## Subprocesses

Each command gets a process group, which is killed when its rollout ends. Killing all of them would end a server that the first rollout had started for all. So one is spared while it lives and the team's code holds its `Popen`.
A marker in the environment was the other choice, but needs a scan of every process. The price of groups is that a command cannot call `setsid` itself, and `setsid CMD` returns at once. `start_new_session=True` works as before.

## One version

A worker that refused changed code after a crash would stop its job, and one that reported it would split its fleet. So the parent keeps the sources of the team's own modules, and each new process loads those.
The fingerprint also follows `import` statements inside functions.

My first version kept every module that it had ever loaded. A grader that imports the `solution.py` that its agent has just written then got the first solution for ever. Now only modules found while loading are kept, and a file that changed during the importing rollout is loaded as it is, with a line in the output.

A job is not yet tied to its first worker's version. That is for the leader, which has `task_version` and `code` in the `Hello`.

## Inspect's memory

I supposed that Inspect's finished logs held the answers of ended jobs, and emptied them. Nothing changed: in 0.3.299 they are lazy. Each sample's score stays alive while the evaluation runs, and I did not find what holds it.
The rule for a growing process is meant to cover that. The largest process stopped growing at 399 to 425 MiB, after three jobs with 29 MiB of answers each.
Models did stay for good. One that has been unused for 5 s now goes before the next load.

## Still open

`tests/known_issues/test_seated_worker.py` has three: a spoilt process with no spare seat, neighbours' subprocesses that take the cores, and a subprocess in its own session after a crash.
Nor is it seen when the kernel kills a rollout's subprocess for a neighbour's memory, or when a neighbour holds the team's own lock. A subprocess's output has no label, and is in no trace.
