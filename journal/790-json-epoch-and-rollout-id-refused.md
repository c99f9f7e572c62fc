# `epoch` beside `rollout_id` was refused

Found by an independent test of this release's fixes to files, run by a model (`files-json-epoch-and-rollout-id-refused`). No
option could choose. 0.5.1 did not have it.

**Cause.** Any two keys for one column were refused.

**Fix.** Both tell rollouts apart, in CSV too. Of two keys for the worker, the first counts.

**Test.** In `tests/formats/test_rivals.py`: `test_a_rollout_may_have_an_epoch_and_an_id`.
