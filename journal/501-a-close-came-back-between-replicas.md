# A `close` came back after a redo

Script: `core-undone-close-returns`. Found by an independent test of the core, run by a model.

**How it showed.** A node was paused over a `close` and the `redo` after it. When it woke, the held job closed without its reruns.

**Cause.** A replica gave each note the generation that it had when it read it.

**Fix.** Every `AddNote` names its generation. The serving node tries 0, and the answers say which the job is in, so only a redone job pays a
second trip. A replica that is behind withholds its vote.

**Test.** `tests/reducer/test_generations.py`. The model's `CLOSE_IN_ANY_GENERATION` and the simulation's `closes_in_any_generation` plant the old rule.
