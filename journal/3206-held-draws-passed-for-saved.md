# Held draws passed for saved

**Found** by an independent test of the code's contracts, run by a model (`contract-held-draws-cleared-as-saved`).

**How it showed.** Draws with no score waited in a host's memory. After its loss, 24 of 28 reruns were not listed.

**Cause.** Clearance took any draw that was not in the outbox for saved.

**Fix.** A checkpoint has each attempt's grant: its window, and how far its draws are held. A slot is cleared only for what the saved grant allows, and a reader lists all of that. `proofs/grants.pml` is the model. The seeded faults now check at every start that the saved state would list it.

**Test.** `tests/scheduler/test_grants.py`.
