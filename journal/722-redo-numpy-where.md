# `redo(shards=np.where(mask))` voided a range

Found by an independent test of recorded requests, run by a model (`record-redo-numpy-where`). Ids 3 and 90 voided 88 shards.

**Cause.** The one array in that tuple was read as `[first, last]`.

**Fix.** That tuple, and `np.argwhere`'s column, are ids. Any other array inside a list could be either, and is refused.

**Test.** `test_arrays_of_ids_are_not_taken_for_ranges` in `tests/client/test_what_is_a_score.py`.
