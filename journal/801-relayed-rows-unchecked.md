# Relayed rows went unchecked

**Script:** `review-relayed-rows-unchecked`. **Found by** an independent test of the code, by reading it, run by a model.

**How it showed.** On 27 reducers, 6 to 22 invalid reports were saved after a few pauses.
It is the same bug as [800](800-invalid-reports-saved.md), which has the cause, the fix and the test.
