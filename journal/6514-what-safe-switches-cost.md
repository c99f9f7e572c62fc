# What safe switches and stops cost

[6501](6501-a-server-outlived-its-checkpoint.md) to [6513](6513-preemption-saw-only-its-own-task.md) make a process hold one affinity, and end with all that it started. The times are from a machine that was far overloaded.

| Change | Cost |
|---|---|
| A keeper for each process | 30 to 32 ms of CPU at its start, in three runs. 10.6 MB resident, of which 4.4 MB is its share |
| lm-eval switches in a new process | No more loads. Each switch imports the harness again, which took 1.7 and 2.0 s, and reads its task again, which was not timed |
| A worker's tasks take turns | Two tasks that want different affinities cost one load a turn, which lasts ten loads and draws. They used to load side by side |
| Others join an affinity once it has loaded | No more loads. All but two workers start one load's time later |
| A process with a model or a server drains before it is replaced | No more loads. Its free slots are idle until its last rollout ends |
| A failed or hung load | One new process for each try |
| A stopped thread or command | No load, unless it does not unwind in `cleanup_s` |

Only the first two rows were measured. The counts of loads follow from the rules.
