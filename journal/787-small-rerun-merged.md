# An appended rerun of a few tasks was merged

Found by a model's review of the journal. Nine tasks at 0 and then at 1 read 0.5.

**Cause.** The test for a second pass needs three standard deviations, which nine tasks cannot reach.

**Fix.** A change of half the scores' range that passes a paired t test is refused too, and any other second pass that
differs gets a note.

**Test.** `test_an_appended_rerun_of_a_few_tasks_is_not_merged` in `tests/formats/test_layouts.py`.
