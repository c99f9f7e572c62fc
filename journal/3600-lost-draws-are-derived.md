# A rollout passed for a first draw unless some path added a loss

**Found** by an independent review of where bugs breed, made by a model.

**How it showed.** Eight earlier entries each patched one unlisted rerun. Two paths were still missing: a draw that was stopped as hung, and a copy that was stopped as needless, listed none of the further draws that their slots had been granted.

**Cause.** Eighteen statements wrote lost draws, and two took them back.

**Fix.** An attempt now holds evidence: its grant, its worker's denial, and an ending with a cause and an age. `accounting.lost_draws` derives the list whenever the attempt stops being live, and a draw with no ending is unknown. Whoever voids attempts must say which losses they leave. `proofs/draws.pml` is the model. Two kinds of loss are still carried by a shard and not derived: those of voided reports, and a doubt about which of two draws began first.

A new host also adds a slot's waits to the starts that it works out. Without them, one of 400 seeds counted a later draw after two moves.

We considered ordering starts by the workers' own clocks, and did not build it. A slow draw is told of more often, so its start would be dated more tightly, and that would decide between two copies that start together.

**Test.** `tests/scheduler/test_random_faults.py` checks after every event that a host which read the job would list each begun draw. It no longer excuses a later draw for its lower attempt number. Of 400 seeds, 27 counted a draw that began over 0.1 s after another and listed none: 25 had copies under `replicate:2`, one had a late order, and one had the fault above.
