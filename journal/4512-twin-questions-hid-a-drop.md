# A reworded prompt hid a drop among questions that come in twins

**Found** by an independent test of the clients, run by a model: `clients-twin-questions-mispair`.

**How it showed.** Each two questions in a row differed in one word. With another prompt and without the 141st, later questions paired with their neighbours, and `regressed` listed 16.

**Cause.** Only every other pair was unlike. Jobs needed eight unlike marks in ten, and logs were read at a stride that saw only the twins.

**Fix.** Logs are read in runs. Jobs also count as shifted if eight marks in twenty differ and are the next shard's.

**Test.** `test_a_reworded_prompt_hides_no_drop_among_questions_that_come_in_twins`, in `tests/analysis/test_asked.py`.
