# Two arms were pooled as one

Found by an independent test of files, run by a model: `files2-arms-merged-with-rollout-id`, `files2-arms-heading-substring` and `files2-two-models-two-spellings`.

**How it showed.** Arms that scored 0.2 and 0.8 gave 0.5, with no note: if each row had a `rollout_id`, if the heading was `candidate` or `pruning`, or if two files
headed the column `model` and `Model`.

**Cause.** The check for arms ran only with no rollout column. It passed over any heading with "date" or "run" anywhere in it, and took a column by its exact heading.
It also let a file through if one row was lost.

**Fix.** It runs for every table of scores, and a tenth of the tasks may be uneven. A heading is that of a run only if a whole word in it says so. Columns that no row has both of,
and whose headings mean the same, are one. A column that only names the epoch is no arm.

**Tests.** `test_arms_are_refused_though_each_row_has_an_id_or_a_few_are_lost`, `test_two_files_need_not_spell_a_heading_alike` and
`test_rows_of_two_models_are_refused_until_one_is_chosen` in `tests/formats/test_unlike_rows.py`.
