# Questions with no words of their own paired by their default ids

**Found** by an independent test of the clients, run by a model: `clients-small-vocabulary-mispairs`.

**How it showed.** Two sets of Boolean expressions that shared no question were "paired on 60 samples", and `regressed` listed 12.

**Cause.** A reworded prompt is told from another question by each sample's own words. With none, unlike texts counted as the same.

**Fix.** Two logs then compare the text that is left between the prompts. A job has only hashes, so unlike ones count as other questions, as they already did for two jobs of one size. Later marks are read in the same way.

**Cost.** Jobs of such questions with a reworded prompt no longer pair. Their logs do.

**Test.** `test_questions_with_no_words_of_their_own_are_told_apart`, in `tests/analysis/test_asked.py`.
