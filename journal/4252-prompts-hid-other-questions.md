# Prompts hid other questions

Found by an independent test of the connectors, run by a model: `clients-long-prompt-pairs-other-questions` and `clients-reworded-logs-mispair`.

**How it showed.** Two jobs whose inputs began with the same 1,200 characters paired wholly different questions, and the gate passed a worse model. Two logs paired by shifted ids after a prompt was reworded and a question dropped.

**Cause.** The cut at 900 characters split a word, which became each sample's whole sketch. With nothing left to judge by, the answer was "the same". One majority also spoke for all pairs. Examples that only one subject's prompts share had the same effect as the long prompt.

**Fix.** A sample is judged by its own words, which are neither in most samples nor in three in a row. Three pairs among ten that share none of them show other questions. Two jobs whose hashes differ are not paired without words that show why, nor two logs with other pictures.

**Tried.** Leaving out every word of a sample's neighbours refused a log whose retrieved documents held the next question.

**Measured.** Pairs of jobs and logs of 20 to 400 questions were made from English sentences and sums, with five kinds of prompt and nine kinds of change. Of 1,620, 0.14 judged 495 wrongly, and this code 13. Seven of those pair a reworded run of 20 questions in which some were replaced. Six refuse a reworded job whose questions begin just at the cut.

**Test.** `tests/analysis/test_asked.py`.
