# A dropped question moved the later ids

Found by an independent test of the connectors, run by a model: `clients-late-question-mispairs`.

**How it showed.** A dataset with default ids lost its 131st question. Two jobs of one model were "paired on 399", and `regressed` listed 65 tasks that had not changed.

**Cause.** A job describes only its first 128 questions. If two jobs' sizes differed, the rest were taken to be the same. Two logs had the same mistake if the prompt was reworded too, since most of their pairs were alike.

**Fix.** A job also keeps a byte for each of up to 2,048 evenly spaced shards. Half of it is from the whole text, and must agree if the described questions do. The other half is from the question's least word, and outlasts a reworded prompt. There, and in logs, eight unlike pairs among ten in a row show other questions.

**Tried.** Eight unlike pairs with no gap missed a shift of twelve marks, since half a byte agrees by chance once in 16. Hashes of prefixes cannot show that a job with a `limit` is the start of a longer one, unless both have a hash at just that length.

**Cost.** Up to 2.7 kB more in `params`, and so in each assignment. A shift in fewer than about ten of the last marks can pass under a reworded prompt. Jobs of 0.13 and 0.14 have no marks, and pair as they did.

**Test.** `test_a_question_that_was_dropped_past_the_described_ones_is_noticed`.
