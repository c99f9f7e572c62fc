# A named spool went to any cluster

No script. Found by reading, by a model, and then reproduced.

What one cluster's reporter left in a named spool counted in another cluster's job of the same id.

**Fix.** Once a node has answered, each file names the reporter's URLs and a fingerprint of its token. A reporter with other URLs and another token leaves such a file, and says so. `resend --any-cluster` sends it. The mark is an entry with no records, which 0.13 skips.

**Limit.** A reporter that no node has answered leaves no mark. Its URL and token may be mistakes, and the next reporter must be able to mend both.

**Tried.** Marking a copy with its new reporter's own URLs let a mistyped URL claim the reports. A copy keeps the old mark until a node answers.

**Test.** `tests/client/test_whose_spool.py`.
