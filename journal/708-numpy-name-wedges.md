# A numpy string jammed the client

Found by an independent test of the clients, run by a model (`clients-numpy-name-wedges`). A worker named by an `np.str_` sent nothing, and
held up other reporters.

**Cause.** A subclass of `str` passed the checks and could not be encoded. The error ended the loop that writes requests.

**Fix.** Names become exact strings. A request that cannot be encoded fails alone, with `Invalid`.

**Test.** `test_any_kind_of_string_is_a_name` in `tests/client/test_what_is_a_score.py`, and
`test_a_call_that_cannot_be_encoded_holds_up_no_other` in `tests/client/test_every_report_ends.py`.
