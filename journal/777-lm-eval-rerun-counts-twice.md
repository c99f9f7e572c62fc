# A partial rerun was added to the first run

Found by an independent test of files, run by a model (`files-lm-eval-rerun-counts-twice`). 0.667 on 60 for 1.0 on 40.

**Cause.** Reruns were matched by `doc_id`, and shards by id and hash.

**Fix.** A named task's document keeps the name from its first run.

**Test.** In `tests/formats/test_layouts.py`: `test_a_rerun_replaces_a_document_whose_hash_changed`.
