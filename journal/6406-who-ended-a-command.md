# Who ended a command

**Found by** independent tests of the runner and of field use, run by a model: `runner-own-kill-passes-for-lost-draw`, `field-command-ended-by-usr1-scores-zero` and `runner-killed-child-process-scores-zero`.

**How it showed.** A rollout that killed its own command from a timer, or by `timeout -s KILL`, was run again until it passed, so 0.5 came out as 1.0.
A command that got SIGUSR1 from outside, or a pool's child that got SIGKILL, earned `score_on_error`.

**Cause.** An exit status names a signal, and not its sender. The worker knew of a rollout's own kills only in that rollout's context, knew four signals, and did not follow `multiprocessing`'s children.

**Decision.** These two histories give the worker the same data, so no rule is right for both:

- The command runs `kill -KILL 0`, as its own limit.
- An operator, or a daemon that frees memory, sends SIGKILL to the command.

So the worker decides only by what it knows, and otherwise keeps both readings.

| What is known | The error is |
|---|---|
| This rollout, or a thread with no rollout, sent that very signal to the command | Its own |
| The command is `timeout`, it died by SIGKILL, and its limit has passed | Its own, since the rollout ordered that stop |
| The signal is one that a program's own faults and limits raise, as SIGSEGV or SIGXCPU | Its own |
| Nothing | In doubt |

A draw in doubt is lost, and the interval allows it any score. `unknown_draws` counts it, and its error begins with "in doubt", so the result's commonest errors say how many there are.
The kernel's count of kills for memory is not read. It could only confirm that a draw is lost, and a count that has not risen does not show that the rollout sent the signal.

**What remains.** A `timeout -s KILL` deep inside a script, or inside a container, is in doubt. The estimate then uses the reruns, and only the interval holds the truth.

**Test:** `tests/worker/parts/test_killed_commands.py`.
Its case of a pool also showed that the worker's wrappers of `os.system` and `os.kill` could not be pickled, which is fixed.
