# Two jobs waited for each other's memory

Left open by the model that wrote entry 3655. It had no script.

**How it showed.** Jobs whose `uri`s each fitted grew together until the memory was full, and then all waited for their deadlines.

**Cause.** Only the last quarter of the memory was kept for the oldest job, which might need more.

**Fix.** The banker's algorithm, on each job's forecast: once some jobs can only just finish in turn, the oldest that can be next goes on and the others wait. A forecast can be wrong, as when `uri`s grow longer. If waiting jobs then fill the memory, the oldest is told that it has no room, like one that never fits, and can finish without its further `uri`s.

| Other option | Why not |
|---|---|
| Let the oldest job pass the limit | It could double the memory, and a stall would become a crash |
| Reserve the oldest job's whole forecast from its start | One slow or abandoned job would hold up all others while the memory is free |

**Cost.** A large job can begin to wait earlier. It could not have finished before the other in any case.

**Test.** `tests/reducer/test_rollout_memory.py`, in virtual time. It was not run with the default limit on real nodes.
