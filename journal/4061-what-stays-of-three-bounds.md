# What stays of three bounds

All three are expected failures in `tests/known_issues/test_bounds.py`. They were read again, and no code was written for them.

**Submits get 503 while two nodes stand still (K19).** This cannot be fixed. In one history two replicas are paused and have read nothing. In the other they are cut off, and have accepted another try of the same submit. The third node hears the same in both. A 201 would be false in the first, and a 429 in the second. The slow recovery after a surge needs 32 quiet cores to study, which there were not.

**A repair after damage holds all of a job's late reports (K20).** It takes damage that parity cannot mend, in a job with very many late reports. Paging the copy is not enough: `_read`, `note_lost`, `merge` and `judge_damage` each hold a whole chain, to prove by its tags which rows were lost. A way that survives a crash is to append the pages to the broken chain, and then one record which says that the chain now ends above the hole. That needs a new kind of record, and those four proofs on hashes in place of rows. A mistake there would lose saved reports silently, so it was left.

**A result with 100,000 failures or 500,000 ranges pauses other jobs for about 0.1 s (K24).** A result is one value, which is voted on, logged and archived whole. Slicing it would change all three formats.
