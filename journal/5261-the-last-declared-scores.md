# Five more ways to a wrong declared score

[5051](5051-whose-failure-it-was.md) has the rule, and left these open.

## An end that is kept back

A worker keeps a failure back for 0.5 to 2 s, in case a signal or a probe shows that it was not the rollout's own. The draw seemed to run meanwhile, so its length and its age were up to 2 s too great, and it held a seat that the probes needed.

| Option | Why not |
|---|---|
| Call the wait part of its length | Lost draws would be matched fairly, but `seconds` would be untrue, and no wait could be long |
| Hold the frame's clock back | The times of frames would depend on the draws |
| Stop its age, and list it as unknown if the worker dies | Only failures would be rerun. Reckoned for draws of 4 s, 30% failures and a tenth lost, that is 0.003, or one standard error of 40,000 |
| **Say at once that it has ended, and by what cause. If the worker is lost, the failure stands** | Chosen |

The worker also claims one more slot for each, so a worker with no spare seat gets its probes. A wait now costs no bias, so two became longer:

- A failure waits while probes run, for up to three times its own length. Rollouts that took over 2 s to fail in a spoilt process had got the declared score.
- An end waits 5 s if a signal that its rollout did not send has ended one of its commands, and the process starts nothing for 0.5 s. To tell the sender, `os.kill` and `os.killpg` are wrapped.
  To lose every such draw would have been simpler, but agents kill their own commands through shells, and those failures are theirs.

## Cores

A neighbour's eight busy subprocesses made 0.3 s of work pass a limit of 1 s. Linux says how long each thread has waited for a core. A rollout is now excused the longest wait among its thread and its commands,
but no more than the time in which it did not fill the cores itself. It is sampled 16 times within its limit, since a command's figures go with it. A rollout that ends before a sixteenth of its limit is read once.
The machine's pressure figures were the other choice, but would excuse a rollout that only sleeps. Calls that a rollout hands to a pool of threads are not measured.

## A session of its own

The process writes down each command that may have its own session, with the time of its birth, and the worker kills those of running draws after a crash. A marker in the environment would also find `setsid`, but would kill a server that a module had started for all processes.

## Inspect's reducers

After each epoch the function tells the worker what a time-out would give, with the declared score only for the epochs that are left. A function that wraps it finds the declared scores in its context. Its time-out after a pass is a lost draw, since it might have changed the scores.

## Still open

A subprocess that the kernel kills for a neighbour's memory, and a neighbour that holds the team's own lock. The first has a test in `tests/known_issues/test_connectors.py`.
