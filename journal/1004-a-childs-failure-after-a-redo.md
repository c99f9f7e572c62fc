# A parent repeated a child's failure after a redo

**Found by** an independent test of the clients, run by a model, as a lead.

**Cause.** The parent learnt the job's generation for itself. If the child had recorded the failure, and a redo had followed, the parent's copy counted against the rerun.

**Fix.** Each failure has a tag. Whoever learns its generation tells the ancestors before sending it, and they use the earlier of that and their own. This news is
dropped if an ancestor's socket is full, since the client's thread never waits.

**Test:** `test_a_parent_repeats_a_childs_failure_in_the_generation_that_it_had` in `tests/client/test_lineage.py`.
