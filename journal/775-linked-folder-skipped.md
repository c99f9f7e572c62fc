# A linked folder was left out in silence

Found by an independent test of files, run by a model (`files-linked-folder-skipped`). 1.0 for 0.5.

**Cause.** `rglob` follows no link.

**Fix.** Links are followed, each folder once, and a broken one gets a note.

**Test.** In `tests/formats/test_layouts.py`: `test_a_linked_folder_is_read_once_and_a_broken_link_is_named`.
